package io.ordercast;

import java.math.BigInteger;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies an event, also after a restart of the cluster. Both numbers are unsigned.
 *
 * @param generation identifies the agreed order
 * @param position the index in that order. Positions increase, but are not consecutive
 */
public record Cursor(long generation, long position) {
  private static final Pattern TEXT_FORM = Pattern.compile("([0-9a-f]{16})-(0|[1-9][0-9]{0,19})");

  /** Parses the result of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static Cursor parse(String text) {
    Matcher matcher = TEXT_FORM.matcher(text);
    if (!matcher.matches() || new BigInteger(matcher.group(2)).bitLength() > Long.SIZE) {
      throw new IllegalArgumentException(
          "the cursor is \"" + text + "\", expected 16_LOWER_CASE_HEX_DIGITS-POSITION");
    }
    return new Cursor(
        Long.parseUnsignedLong(matcher.group(1), 16), Long.parseUnsignedLong(matcher.group(2)));
  }

  /** Returns the text form, which all libraries and the command line share. */
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(generation) + "-" + Long.toUnsignedString(position);
  }
}
