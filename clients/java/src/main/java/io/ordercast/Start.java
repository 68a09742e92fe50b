package io.ordercast;

import java.util.Objects;

/** Where the messages of a subscription begin. */
public final class Start {
  /** At the position of the request. */
  public static final Start NOW = new Start(0, null);

  /** At the oldest message that the history still has. */
  public static final Start OLDEST = new Start(2, null);

  final byte wireValue;

  /** Null unless it is the result of {@link #after}. */
  final Cursor cursor;

  private Start(int wireValue, Cursor cursor) {
    this.wireValue = (byte) wireValue;
    this.cursor = cursor;
  }

  /** At the first message after {@code cursor}. */
  public static Start after(Cursor cursor) {
    return new Start(1, Objects.requireNonNull(cursor, "cursor"));
  }

  @Override
  public String toString() {
    return cursor != null ? "after " + cursor : this == NOW ? "NOW" : "OLDEST";
  }
}
