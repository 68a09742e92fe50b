package io.ordercast;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * The frame types and limits of docs/internals/client-protocol.md, and the encoders of the client's
 * frames.
 */
final class Frames {
  static final byte HELLO = 0x01;
  static final byte SEND = 0x03;
  static final byte JOIN = 0x04;
  static final byte LEAVE = 0x05;
  static final byte FLUSH = 0x06;
  static final byte SUBSCRIBE = 0x07;
  static final byte UNSUBSCRIBE = 0x08;
  static final byte PREDECESSOR = 0x09;
  static final byte WINDOW = 0x0a;
  static final byte TRACKED_LEAVE = 0x0b;
  static final byte RESUBSCRIBE = 0x0c;
  static final byte MESSAGE = 0x10;
  static final byte VIEW = 0x11;
  static final byte JOIN_REFUSED = 0x12;
  static final byte NOTICE = 0x13;
  static final byte SEND_DENIED = 0x14;
  static final byte TAIL_MARKER = 0x15;
  static final byte SUBSCRIPTION = 0x16;
  static final byte SUBSCRIPTION_REFUSED = 0x17;
  static final byte REPLAYED = 0x18;
  static final byte PROGRESS = 0x19;
  static final byte HISTORY_UNAVAILABLE = 0x1a;
  static final byte OUTCOME = 0x1b;
  static final byte LEASE_DENIED = 0x1c;
  static final byte WELCOME = 0x20;
  static final byte REJECT = 0x21;
  static final byte CREDIT = 0x23;
  static final byte FRAGMENT = 0x24;

  static final int LENGTH_BYTES = 4;
  static final int HEADER_BYTES = 5;
  static final int MAX_PAYLOAD_BYTES = 1 << 20;
  static final int MAX_TARGET_BYTES = MAX_PAYLOAD_BYTES;

  private static final int MAX_GROUPS_PER_SEND = 64;
  private static final int MAX_GROUP_NAME_BYTES = 255;
  private static final int MAX_CLIENT_NAME_BYTES = 64;
  private static final int PROTOCOL_VERSION = 1;
  static final int RECEIVE_WINDOW_CAPABILITY = 1 << 10;
  static final int LEFT_TARGETS_CAPABILITY = 1 << 11;
  private static final int REQUEST_OVERHEAD_BYTES = 128;
  // denials, single_process, tail, grant and subscriptions. Java 17 cannot receive the descriptor
  // of backlog_file.
  private static final int CAPABILITIES = 1 << 0 | 1 << 2 | 1 << 5 | 1 << 6 | 1 << 7;
  // claims and lease_denials.
  private static final int ELECTION_CAPABILITIES = 1 << 1 | 1 << 9;
  private static final int RESENDING_CAPABILITY = 1 << 8;
  private static final Pattern DIRECT_ADDRESS_PREFIX = Pattern.compile("@[0-9a-f]{16}@");

  private Frames() {}

  static boolean isSend(byte[] frame) {
    return frame != null && frame[LENGTH_BYTES] == SEND;
  }

  /** Returns what {@code frame} takes of the send window. */
  static int getCostBytes(byte[] frame) {
    byte type = frame[LENGTH_BYTES];
    boolean isRequest = type != HELLO && type != FLUSH && type != PREDECESSOR && type != WINDOW;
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
        .putInt(
            CAPABILITIES
                | RECEIVE_WINDOW_CAPABILITY
                | (sendsClaims ? ELECTION_CAPABILITIES : 0)
                | (options.resumes ? RESENDING_CAPABILITY | LEFT_TARGETS_CAPABILITY : 0))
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

  /** Encodes the request that starts or ends the messages of one target. */
  static byte[] encodeChange(Target target, boolean isJoin) {
    if (target instanceof Target.Group group) {
      byte[] name = encodeJoinedName(group.name(), "group");
      return allocateFrame(isJoin ? JOIN : LEAVE, name.length).put(name).array();
    }
    if (isJoin) {
      return encodeSubscribe(Start.NOW, List.of(target));
    }
    byte[] prefix = encodePrefix((Target.Prefix) target);
    return allocateFrame(UNSUBSCRIBE, prefix.length).put(prefix).array();
  }

  static byte[] encodeSubscribe(Start start, List<? extends Target> targets) {
    byte[] encodedTargets = encodeTargets(targets);
    int startBytes = 1 + (start.cursor == null ? 0 : 2 * Long.BYTES);
    ByteBuffer frame = allocateFrame(SUBSCRIBE, startBytes + encodedTargets.length);
    frame.put(start.wireValue);
    if (start.cursor != null) {
      frame.putLong(start.cursor.generation()).putLong(start.cursor.position());
    }
    return frame.put(encodedTargets).array();
  }

  /**
   * Like {@link #encodeSubscribe}. The last of {@code targets} have the unanswered leaves {@code
   * leaveIds}. It omits the ids that do not fit.
   */
  static byte[] encodeResubscribe(Start start, List<Target> targets, List<Long> leaveIds) {
    int freeBytes = MAX_TARGET_BYTES - encodeTargets(targets).length;
    int leaveCount = Math.min(leaveIds.size(), freeBytes / Long.BYTES);
    byte[] subscribeFrame = encodeSubscribe(start, targets);
    if (leaveCount == 0) {
      return subscribeFrame;
    }
    int restBytes = subscribeFrame.length - HEADER_BYTES;
    int bodyBytes = Integer.BYTES + leaveCount * Long.BYTES + restBytes;
    ByteBuffer frame = allocateFrame(RESUBSCRIBE, bodyBytes).putInt(leaveCount);
    leaveIds.subList(leaveIds.size() - leaveCount, leaveIds.size()).forEach(frame::putLong);
    return frame.put(subscribeFrame, HEADER_BYTES, restBytes).array();
  }

  static byte[] encodeTrackedLeave(Target target, long leaveId) {
    byte[] encodedTarget = encodeTargets(List.of(target));
    ByteBuffer frame = allocateFrame(TRACKED_LEAVE, Long.BYTES + encodedTarget.length);
    return frame.putLong(leaveId).put(encodedTarget).array();
  }

  static byte[] encodeTargets(Collection<? extends Target> targets) {
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    for (Target target : targets) {
      if (target instanceof Target.Group group) {
        byte[] name = encodeJoinedName(group.name(), "group");
        encoded.write(0);
        encoded.write(name.length);
        encoded.writeBytes(name);
      } else {
        encoded.write(1);
        encoded.writeBytes(encodePrefix((Target.Prefix) target));
      }
    }
    if (encoded.size() > MAX_TARGET_BYTES) {
      throw new IllegalArgumentException(
          "the groups and prefixes take "
              + encoded.size()
              + " bytes, expected at most "
              + MAX_TARGET_BYTES);
    }
    return encoded.toByteArray();
  }

  static byte[] encodePredecessor(long generation, Member member) {
    return allocateFrame(PREDECESSOR, 2 * Long.BYTES)
        .putLong(generation)
        .putLong(member.connectionId())
        .array();
  }

  static byte[] encodeFlush(long refusedCount) {
    return allocateFrame(FLUSH, Long.BYTES).putLong(refusedCount).array();
  }

  static byte[] encodeWindow(long consumedBytes) {
    return allocateFrame(WINDOW, Long.BYTES).putLong(consumedBytes).array();
  }

  private static ByteBuffer allocateFrame(byte type, int bodyBytes) {
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + bodyBytes);
    return frame.order(ByteOrder.LITTLE_ENDIAN).putInt(1 + bodyBytes).put(type);
  }

  private static byte[] encodePrefix(Target.Prefix prefix) {
    if (prefix.shardIndex() < 0 || prefix.shardIndex() >= prefix.shardCount()) {
      throw new IllegalArgumentException(
          "shardIndex is "
              + prefix.shardIndex()
              + ", expected at least 0 and below shardCount = "
              + prefix.shardCount());
    }
    byte[] text =
        "".equals(prefix.text()) ? new byte[0] : encodeJoinedName(prefix.text(), "prefix");
    return ByteBuffer.allocate(1 + text.length + 2 * Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put((byte) text.length)
        .put(text)
        .putInt(prefix.shardIndex())
        .putInt(prefix.shardCount())
        .array();
  }

  private static byte[] encodeJoinedName(String name, String parameter) {
    byte[] encoded = encodeName(name, parameter, MAX_GROUP_NAME_BYTES);
    if (name.startsWith("@")) {
      throw new IllegalArgumentException(
          parameter + " \"" + name + "\" starts with \"@\", so it is a direct address");
    }
    return encoded;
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
