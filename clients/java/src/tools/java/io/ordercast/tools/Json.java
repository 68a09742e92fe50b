package io.ordercast.tools;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The JSON of the conformance suite, whose commands nest objects only as values. The JDK has no
 * parser.
 */
final class Json {
  private static final Pattern TOKEN =
      Pattern.compile(
          "\"((?:[^\"\\\\]++|\\\\.)*+)\"|(?<!^)\\{(?:\"(?:[^\"\\\\]++|\\\\.)*+\"|[^\"}]++)*+}|[\\[\\]]|[\\w.+-]+");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:u(.{4})|.)");

  /** No valid group name starts with it. */
  static final String OBJECT_MARKER = "\ud800";

  private Json() {}

  /**
   * Returns the text of each value that is not null: one element, or those of an array. A nested
   * object stays JSON, after {@link #OBJECT_MARKER}.
   */
  static Map<String, List<String>> parseObject(String line) {
    Map<String, List<String>> fields = new HashMap<>();
    Matcher token = TOKEN.matcher(line);
    while (token.find()) {
      String key = decodeToken(token);
      List<String> values = new ArrayList<>();
      if (!token.find() || token.group().equals("null")) {
        continue;
      }
      if (token.group().equals("[")) {
        while (token.find() && !token.group().equals("]")) {
          values.add(decodeToken(token));
        }
      } else {
        values.add(decodeToken(token));
      }
      fields.put(key, values);
    }
    return fields;
  }

  /** Formats an object from alternating keys and values. */
  static String formatObject(Function<Object, String> valueFormatter, Object... fields) {
    return IntStream.range(0, fields.length / 2)
        .mapToObj(
            index -> "\"" + fields[2 * index] + "\":" + valueFormatter.apply(fields[2 * index + 1]))
        .collect(Collectors.joining(",", "{", "}"));
  }

  static String formatString(String text) {
    return text.chars()
        .mapToObj(unit -> "\\u" + HexFormat.of().toHexDigits((char) unit))
        .collect(Collectors.joining("", "\"", "\""));
  }

  private static String decodeToken(Matcher token) {
    if (token.group(1) == null) {
      return (token.group().startsWith("{") ? OBJECT_MARKER : "") + token.group();
    }
    return ESCAPE
        .matcher(token.group(1))
        .replaceAll(
            escape ->
                Matcher.quoteReplacement(
                    escape.group(1) == null
                        ? escape.group().translateEscapes()
                        : Character.toString(HexFormat.fromHexDigits(escape.group(1)))));
  }
}
