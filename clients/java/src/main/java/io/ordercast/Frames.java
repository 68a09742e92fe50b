package io.ordercast;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * The frame types and limits of docs/client-protocol.md, and the encoders of the client's frames.
 */
final class Frames {
  static final byte HELLO = 0x01;
  static final byte SEND = 0x03;
  static final byte JOIN = 0x04;
  static final byte LEAVE = 0x05;
  static final byte FLUSH = 0x06;
  static final byte MESSAGE = 0x10;
  static final byte VIEW = 0x11;
  static final byte JOIN_REFUSED = 0x12;
  static final byte NOTICE = 0x13;
  static final byte SEND_DENIED = 0x14;
  static final byte TAIL_MARKER = 0x15;
  static final byte LEASE_DENIED = 0x1c;
  static final byte WELCOME = 0x20;
  static final byte REJECT = 0x21;
  static final byte CREDIT = 0x23;
  static final byte FRAGMENT = 0x24;

  static final int LENGTH_BYTES = 4;
  static final int HEADER_BYTES = 5;
  static final int MAX_PAYLOAD_BYTES = 1 << 20;

  private static final int MAX_GROUPS_PER_SEND = 64;
  private static final int MAX_GROUP_NAME_BYTES = 255;
  private static final int MAX_CLIENT_NAME_BYTES = 64;
  private static final int PROTOCOL_VERSION = 1;
  private static final int REQUEST_OVERHEAD_BYTES = 128;
  // denials, single_process, tail and grant. Java 17 cannot receive the descriptor of backlog_file.
  private static final int CAPABILITIES = 1 << 0 | 1 << 2 | 1 << 5 | 1 << 6;
  // claims and lease_denials.
  private static final int ELECTION_CAPABILITIES = 1 << 1 | 1 << 9;
  private static final Pattern DIRECT_ADDRESS_PREFIX = Pattern.compile("@[0-9a-f]{16}@");

  private Frames() {}

  static boolean isSend(byte[] frame) {
    return frame != null && frame[LENGTH_BYTES] == SEND;
  }

  /** Returns what {@code frame} takes of the send window. */
  static int getCostBytes(byte[] frame) {
    byte type = frame[LENGTH_BYTES];
    boolean isRequest = type == SEND || type == JOIN || type == LEAVE;
    return isRequest ? REQUEST_OVERHEAD_BYTES + frame.length - HEADER_BYTES : 0;
  }

  static byte[] encodeClientName(String name) {
    byte[] encoded = encodeName(name, "name", MAX_CLIENT_NAME_BYTES);
    if (name.contains("@")) {
      throw new IllegalArgumentException("name \"" + name + "\" contains \"@\"");
    }
    return encoded;
  }

  /** A null {@code name} makes the daemon generate one. */
  static byte[] encodeHello(ConnectOptions options, String name, boolean sendsClaims) {
    byte[] encodedName = name == null ? new byte[0] : encodeClientName(name);
    return allocateFrame(HELLO, 15 + encodedName.length)
        .putInt(PROTOCOL_VERSION)
        .put((byte) 0)
        .put((byte) (options.receivesOwnMessages ? 1 : 0))
        .putInt(options.receiveLimitBytes)
        .put((byte) encodedName.length)
        .put(encodedName)
        .putInt(CAPABILITIES | (sendsClaims ? ELECTION_CAPABILITIES : 0))
        .array();
  }

  static byte[] encodeSend(Service service, List<String> groups, byte[] payload) {
    if (groups.isEmpty() || groups.size() > MAX_GROUPS_PER_SEND) {
      throw new IllegalArgumentException(
          "groups has " + groups.size() + " names, expected 1 to " + MAX_GROUPS_PER_SEND);
    }
    if (payload.length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payload has " + payload.length + " bytes, expected at most " + MAX_PAYLOAD_BYTES);
    }
    byte[][] names = new byte[groups.size()][];
    int bodyBytes = 2 + payload.length;
    for (int index = 0; index < names.length; index++) {
      String group = groups.get(index);
      names[index] = encodeName(group, "group", MAX_GROUP_NAME_BYTES);
      bodyBytes += 1 + names[index].length;
      if (group.startsWith("@") && !DIRECT_ADDRESS_PREFIX.matcher(group).lookingAt()) {
        String expected = "@16_LOWER_CASE_HEX_DIGITS@DAEMON_NAME";
        throw new IllegalArgumentException(
            "group \"" + group + "\" is not a direct address, expected " + expected);
      }
    }
    ByteBuffer frame = allocateFrame(SEND, bodyBytes);
    frame.put((byte) service.ordinal()).put((byte) names.length);
    for (byte[] name : names) {
      frame.put((byte) name.length).put(name);
    }
    return frame.put(payload).array();
  }

  /** {@code type} is {@link #JOIN} or {@link #LEAVE}. */
  static byte[] encodeMembershipChange(byte type, String group) {
    byte[] name = encodeName(group, "group", MAX_GROUP_NAME_BYTES);
    if (group.startsWith("@")) {
      throw new IllegalArgumentException(
          "group \"" + group + "\" starts with \"@\", so it is a direct address");
    }
    return allocateFrame(type, name.length).put(name).array();
  }

  static byte[] encodeFlush(long refusedCount) {
    return allocateFrame(FLUSH, Long.BYTES).putLong(refusedCount).array();
  }

  private static ByteBuffer allocateFrame(byte type, int bodyBytes) {
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + bodyBytes);
    return frame.order(ByteOrder.LITTLE_ENDIAN).putInt(1 + bodyBytes).put(type);
  }

  private static byte[] encodeName(String name, String parameter, int maxBytes) {
    byte[] encoded = Objects.requireNonNull(name, parameter).getBytes(StandardCharsets.UTF_8);
    if (encoded.length < 1 || encoded.length > maxBytes) {
      throw new IllegalArgumentException(
          parameter + " has " + encoded.length + " bytes in UTF-8, expected 1 to " + maxBytes);
    }
    // The encoder substitutes "?", which is a different name.
    if (!new String(encoded, StandardCharsets.UTF_8).equals(name)) {
      throw new IllegalArgumentException(parameter + " \"" + name + "\" has an unpaired surrogate");
    }
    return encoded;
  }
}
