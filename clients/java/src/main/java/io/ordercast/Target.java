package io.ordercast;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32;

/** What a connection can subscribe to. A request checks the limits. */
public sealed interface Target {
  /** One group, which the connection joins. */
  record Group(String name) implements Target {}

  /**
   * The groups whose names start with {@code text}, and have a CRC-32 that is {@code shardIndex}
   * modulo {@code shardCount}. A subscriber is no member, and gets no views.
   */
  record Prefix(String text, int shardIndex, int shardCount) implements Target {
    /** Selects every group whose name starts with {@code text}. */
    public Prefix(String text) {
      this(text, 0, 1);
    }

    /** No prefix matches {@code $daemons} or a direct address. */
    public boolean matchesGroup(String group) {
      if (!group.startsWith(text)
          || group.startsWith("@")
          || group.equals(Connection.DAEMON_GROUP)) {
        return false;
      }
      CRC32 checksum = new CRC32();
      checksum.update(group.getBytes(StandardCharsets.UTF_8));
      return checksum.getValue() % shardCount == shardIndex;
    }
  }
}
