package io.ordercast;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Decodes the daemon's frames from little-endian buffers. A malformed frame is a {@link
 * RuntimeException}.
 */
final class Decoder {
  private static final Boolean[] BOOLEANS = {false, true};
  private static final Service[] SERVICES = Service.values();
  private static final Event.View.Cause[] CAUSES = Event.View.Cause.values();

  /** The fields of a message between its position and its payload. */
  private record Envelope(byte[] encoded, Member sender, Service service, List<String> groups) {}

  private final long generation;

  /** Consecutive messages with an equal envelope share its objects. */
  private Envelope lastEnvelope;

  Decoder(long generation) {
    this.generation = generation;
  }

  /** Each enumeration declares its constants in the order of their values on the wire. */
  static <T> T readEnum(ByteBuffer body, T[] values, String field) {
    int index = Byte.toUnsignedInt(body.get());
    if (index >= values.length) {
      throw new IllegalArgumentException(
          field + " is " + index + ", expected 0 to " + (values.length - 1));
    }
    return values[index];
  }

  static boolean readBoolean(ByteBuffer body, String field) {
    return readEnum(body, BOOLEANS, field);
  }

  static long readUnsignedInt(ByteBuffer body) {
    return Integer.toUnsignedLong(body.getInt());
  }

  static String readName(ByteBuffer body) {
    return readText(body, Byte.toUnsignedInt(body.get()));
  }

  static String readRest(ByteBuffer body) {
    return readText(body, body.remaining());
  }

  /**
   * Decodes the type and the body that fill {@code frame}, which must have an array. It throws a
   * denial.
   */
  Event decodeEvent(ByteBuffer frame) throws SendDeniedException {
    byte type = frame.get();
    return switch (type) {
      case Frames.MESSAGE, Frames.REPLAYED -> decodeMessage(frame, type == Frames.REPLAYED);
      case Frames.VIEW -> decodeView(frame);
      case Frames.JOIN_REFUSED -> {
        var reason = readEnum(frame, Event.JoinRefused.Reason.values(), "reason");
        yield new Event.JoinRefused(readRest(frame), reason);
      }
      case Frames.TAIL_MARKER -> new Event.TailMarker();
      case Frames.SUBSCRIPTION -> {
        long position = frame.getLong();
        yield readBoolean(frame, "is_subscribed")
            ? new Event.Subscribed(position, readPrefix(frame))
            : new Event.Unsubscribed(position, readPrefix(frame));
      }
      case Frames.SUBSCRIPTION_REFUSED -> {
        var reason = readEnum(frame, Event.JoinRefused.Reason.values(), "reason");
        yield new Event.SubscriptionRefused(readPrefix(frame), reason);
      }
      case Frames.PROGRESS ->
          new Event.Progress(
              new Cursor(generation, frame.getLong()), readBoolean(frame, "is_replaying"));
      case Frames.HISTORY_UNAVAILABLE ->
          new Event.HistoryUnavailable(
              readEnum(frame, Event.HistoryUnavailable.Reason.values(), "reason"));
      case Frames.SEND_DENIED -> {
        long sendIndex = frame.getLong();
        throw new SendDeniedException(readRest(frame), sendIndex);
      }
      case Frames.LEASE_DENIED -> {
        long sendIndex = frame.getLong();
        long maxLeaseMs = readUnsignedInt(frame);
        throw new LeaseDeniedException(readRest(frame), sendIndex, maxLeaseMs);
      }
      default -> throw new IllegalArgumentException("frame type " + type + " is not an event");
    };
  }

  private Event decodeMessage(ByteBuffer body, boolean isReplayed) {
    Cursor cursor = new Cursor(generation, body.getLong());
    Envelope envelope = readEnvelope(body);
    byte[] payload = Arrays.copyOfRange(body.array(), body.position(), body.limit());
    return new Event.Message(
        cursor, envelope.sender, envelope.service, envelope.groups, payload, isReplayed);
  }

  private Envelope readEnvelope(ByteBuffer body) {
    int start = body.position();
    if (lastEnvelope != null && lastEnvelope.encoded.length <= body.remaining()) {
      byte[] encoded = lastEnvelope.encoded;
      if (Arrays.equals(encoded, 0, encoded.length, body.array(), start, start + encoded.length)) {
        body.position(start + encoded.length);
        return lastEnvelope;
      }
    }
    Member sender = readMember(body);
    Service service = readEnum(body, SERVICES, "service");
    String[] groups = new String[Byte.toUnsignedInt(body.get())];
    Arrays.setAll(groups, index -> readName(body));
    byte[] encoded = Arrays.copyOfRange(body.array(), start, body.position());
    lastEnvelope = new Envelope(encoded, sender, service, List.of(groups));
    return lastEnvelope;
  }

  private static Event decodeView(ByteBuffer body) {
    long position = body.getLong();
    Cursor cursor = new Cursor(body.getLong(), position);
    Event.View.Cause cause = readEnum(body, CAUSES, "cause");
    String group = readName(body);
    List<Member> changed = readMembers(body, readUnsignedInt(body));
    return new Event.View(cursor, cause, group, changed, readMembers(body, body.remaining()));
  }

  private static List<Member> readMembers(ByteBuffer body, long byteCount) {
    long end = body.position() + byteCount;
    List<Member> members = new ArrayList<>();
    while (body.position() < end) {
      members.add(readMember(body));
    }
    if (body.position() > end) {
      throw new IllegalArgumentException("a member exceeds its list of " + byteCount + " bytes");
    }
    return Collections.unmodifiableList(members);
  }

  private static Target.Prefix readPrefix(ByteBuffer body) {
    return new Target.Prefix(readName(body), body.getInt(), body.getInt());
  }

  private static Member readMember(ByteBuffer body) {
    long connectionId = body.getLong();
    boolean isSuspended = readBoolean(body, "is_suspended");
    return new Member(connectionId, readName(body), isSuspended);
  }

  private static String readText(ByteBuffer body, int byteCount) {
    byte[] bytes = new byte[byteCount];
    body.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
