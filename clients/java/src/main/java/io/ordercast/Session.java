package io.ordercast;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The protocol state of one connection. It does no I/O and reads no clock.
 *
 * <p>Control frames take effect when they arrive. Events stay encoded until the application takes
 * them, so {@link #bufferedBytes} is their size in memory.
 */
final class Session {
  private static final int MAX_FRAME_LENGTH = 32_769;
  private static final int MAX_EVENT_LENGTH = 1 << 30;
  private static final int WINDOW_UPDATE_BYTES = 256 << 10;
  // The unreceived messages within a receive window never reach twice the receive limit plus this.
  private static final int WINDOW_BUFFER_BYTES = 5 << 20;

  /** The predecessor's first {@code requestCount} requests are ordered or refused. */
  record Outcome(long requestCount, long deniedSendCount) {
    static final Outcome UNKNOWN = new Outcome(-1, 0);
  }

  /** Null before the handshake. */
  Member member;

  long generation;

  /** The bits that the daemon has granted. */
  int capabilities;

  /** Null until it arrives. */
  Outcome outcome;

  /** That of the last taken message, view or progress event before any tail marker, or null. */
  Cursor lastCursor;

  /** Until a replay's first progress, an earlier direct message would move the cursor past it. */
  boolean awaitsReplay;

  /** Whether a progress event has arrived, which the application need not have taken. */
  boolean hasProgress;

  double silenceTimeoutMs = Clock.NEVER;
  long receiveLimitBytes = Long.MAX_VALUE;

  /** The value of {@link #bufferedBytes} at which the socket is no longer read. */
  long maxBufferedBytes = Long.MAX_VALUE;

  /** What to throw after the last event. Null while the connection is open. */
  OrdercastException endError;

  /** The total cost of the accepted requests. */
  long sentBytes;

  long confirmedBytes;
  long requestCount;

  /** The size of the events that the application has not taken. */
  long bufferedBytes;

  /** The denied sends of the client's earlier connections. */
  long earlierDenialCount;

  /** The denied sends that a call has reported, including those of earlier connections. */
  long reportedDenialCount;

  private long deniedSendCount;
  private long takenDenialCount;
  private long sendWindowBytes;

  /** The size of the complete frames after WELCOME. */
  private long streamBytes;

  /** The consumed bytes at which the next WINDOW frame is due. */
  private long nextWindowBytes = Long.MAX_VALUE;

  private boolean isDaemonFull;
  private boolean isDiscarding;
  private Decoder decoder;
  private ByteBuffer fragmentedEvent;

  /** Each has one or more complete event frames. */
  private final Queue<ByteBuffer> batches = new ArrayDeque<>();

  boolean isReceiveBufferFull() {
    return bufferedBytes >= maxBufferedBytes;
  }

  /** It covers the buffered events of an ended connection, and the rest in its socket. */
  long getMaxReadAheadBytes() {
    return Math.max(2 * receiveLimitBytes, maxBufferedBytes);
  }

  long getConsumedBytes() {
    return streamBytes - bufferedBytes;
  }

  boolean isWindowFrameDue() {
    return getConsumedBytes() >= nextWindowBytes;
  }

  /**
   * Consumes the complete frames of the little-endian {@code input}. A final or invalid one sets
   * the end error.
   */
  void handleInput(ByteBuffer input) {
    int offset = input.position();
    int batchStart = offset;
    try {
      while (offset + Frames.LENGTH_BYTES <= input.limit() && endError == null) {
        int end = offset + readFrameBytes(input, offset, MAX_FRAME_LENGTH);
        if (end > input.limit()) {
          break;
        }
        byte type = input.get(offset + Frames.LENGTH_BYTES);
        hasProgress |= type == Frames.PROGRESS;
        streamBytes += member != null ? end - offset : 0;
        boolean isEventExpected = member != null && fragmentedEvent == null;
        if (!isEventExpected || !isEventType(type)) {
          copyBatch(input, batchStart, offset);
          batchStart = end;
          int bodyStart = offset + Frames.HEADER_BYTES;
          handleControlFrame(type, input.slice(bodyStart, end - bodyStart).order(input.order()));
        }
        offset = end;
      }
    } catch (RuntimeException error) {
      endError = new InvalidFrameException(error);
    }
    copyBatch(input, batchStart, offset);
    input.position(offset);
  }

  /**
   * Returns the next buffered event or null. An invalid frame sets the end error. After an {@link
   * Error}, also one of {@code observer}, that event is still the next.
   */
  Event takeEvent(Consumer<Event> observer) throws SendDeniedException {
    ByteBuffer batch = batches.peek();
    if (batch == null) {
      return null;
    }
    int start = batch.position();
    int end = start + Frames.LENGTH_BYTES + batch.getInt();
    int nextStart = start;
    try {
      Event event = decoder.decodeEvent(batch.limit(end));
      observer.accept(event);
      advanceCursor(event);
      nextStart = end;
      return event;
    } catch (SendDeniedException denial) {
      takenDenialCount++;
      reportedDenialCount = Math.max(reportedDenialCount, earlierDenialCount + takenDenialCount);
      nextStart = end;
      throw denial;
    } catch (RuntimeException error) {
      discardEvents();
      endError = new InvalidFrameException(error);
      return null;
    } finally {
      bufferedBytes -= nextStart - start;
      if (!batch.clear().position(nextStart).hasRemaining()) {
        batches.remove();
      }
    }
  }

  /** Discards the buffered events and all later ones. */
  void discardEvents() {
    isDiscarding = true;
    batches.clear();
    bufferedBytes = 0;
  }

  /**
   * Returns an error if the daemon has denied more than {@code reportedCount} sends, which then
   * count as reported.
   */
  SendDeniedException takeDenialError(long reportedCount) {
    long denialCount = earlierDenialCount + deniedSendCount;
    if (denialCount <= reportedCount) {
      return null;
    }
    reportedDenialCount = Math.max(reportedDenialCount, denialCount);
    return new SendDeniedException();
  }

  long getOwnDenialCount() {
    return Math.max(deniedSendCount, takenDenialCount);
  }

  /** Counts a frame whose last byte is in the socket. */
  void handleWrittenFrame(byte[] frame) {
    int costBytes = Frames.getCostBytes(frame);
    sentBytes += costBytes;
    requestCount += costBytes > 0 ? 1 : 0;
    if (frame[Frames.LENGTH_BYTES] == Frames.WINDOW) {
      nextWindowBytes = getConsumedBytes() + WINDOW_UPDATE_BYTES;
    }
  }

  void throwUnreportedDenials() throws SendDeniedException {
    SendDeniedException error = takeDenialError(reportedDenialCount);
    if (error != null) {
      throw error;
    }
  }

  /** Returns why the request in {@code frame} must not be written now, or null. */
  RefusedException.Reason getRefusal(byte[] frame) {
    if (isDaemonFull && Frames.isSend(frame)) {
      return RefusedException.Reason.DAEMON_BUFFER_FULL;
    }
    boolean isWindowFull =
        sentBytes - confirmedBytes >= sendWindowBytes && Frames.getCostBytes(frame) > 0;
    return isWindowFull ? RefusedException.Reason.SEND_WINDOW_FULL : null;
  }

  private static boolean isEventType(byte type) {
    return switch (type) {
      case Frames.MESSAGE,
          Frames.VIEW,
          Frames.JOIN_REFUSED,
          Frames.SEND_DENIED,
          Frames.TAIL_MARKER,
          Frames.SUBSCRIPTION,
          Frames.SUBSCRIPTION_REFUSED,
          Frames.REPLAYED,
          Frames.PROGRESS,
          Frames.HISTORY_UNAVAILABLE,
          Frames.LEASE_DENIED ->
          true;
      default -> false;
    };
  }

  /** Returns the size of the frame at {@code offset}, with its length field. */
  private static int readFrameBytes(ByteBuffer bytes, int offset, int maxLength) {
    int length = bytes.getInt(offset);
    if (length < 1 || length > maxLength) {
      throw new IllegalArgumentException("length is " + length + ", expected 1 to " + maxLength);
    }
    return Frames.LENGTH_BYTES + length;
  }

  private void copyBatch(ByteBuffer input, int start, int end) {
    if (start < end) {
      appendBatch(ByteBuffer.allocate(end - start).put(0, input, start, end - start));
    }
  }

  private void appendBatch(ByteBuffer batch) {
    if (!isDiscarding) {
      batches.add(batch.clear().order(ByteOrder.LITTLE_ENDIAN));
      bufferedBytes += batch.capacity();
    }
  }

  private void handleControlFrame(byte type, ByteBuffer body) {
    if (member == null) {
      handleHandshake(type, body);
    } else if (type == Frames.CREDIT) {
      confirmedBytes = body.getLong();
      isDaemonFull = Decoder.readBoolean(body, "is_daemon_full");
      deniedSendCount = body.hasRemaining() ? body.getLong() : 0;
    } else if (type == Frames.FRAGMENT) {
      handleFragment(body);
    } else if (type == Frames.OUTCOME) {
      outcome = body.hasRemaining() ? new Outcome(body.getLong(), body.getLong()) : Outcome.UNKNOWN;
    } else if (type == Frames.NOTICE) {
      var reason = Decoder.readEnum(body, DisconnectedException.Reason.values(), "reason");
      endError = new DisconnectedException(reason);
    } else {
      throw new IllegalArgumentException("frame type " + type + " is unexpected");
    }
  }

  private void handleHandshake(byte type, ByteBuffer body) {
    if (type == Frames.REJECT) {
      var reason = Decoder.readEnum(body, RejectedException.Reason.values(), "reason");
      endError = new RejectedException(reason, Decoder.readRest(body));
      return;
    }
    if (type != Frames.WELCOME) {
      throw new IllegalArgumentException("frame type " + type + " is neither WELCOME nor REJECT");
    }
    long connectionId = body.getLong();
    sendWindowBytes = Decoder.readUnsignedInt(body);
    receiveLimitBytes = Decoder.readUnsignedInt(body);
    silenceTimeoutMs = Decoder.readUnsignedInt(body);
    String name = Decoder.readName(body);
    if (!body.hasRemaining()) {
      throw new IllegalArgumentException("WELCOME has no generation, which needs daemon 0.3.0");
    }
    capabilities = body.getInt();
    boolean hasWindow = (capabilities & Frames.RECEIVE_WINDOW_CAPABILITY) != 0;
    maxBufferedBytes = hasWindow ? 2 * receiveLimitBytes + WINDOW_BUFFER_BYTES : receiveLimitBytes;
    nextWindowBytes = hasWindow ? WINDOW_UPDATE_BYTES : Long.MAX_VALUE;
    generation = body.getLong();
    decoder = new Decoder(generation);
    member = new Member(connectionId, name, false);
  }

  private void handleFragment(ByteBuffer fragment) {
    if (fragmentedEvent == null) {
      fragmentedEvent = ByteBuffer.allocate(readFrameBytes(fragment, 0, MAX_EVENT_LENGTH));
    }
    if (!fragmentedEvent.put(fragment).hasRemaining()) {
      appendBatch(fragmentedEvent);
      fragmentedEvent = null;
    }
  }

  /** {@link Event.Subscribed} is no cursor, because it can precede the report of a gap. */
  private void advanceCursor(Event event) {
    if (event instanceof Event.Message message && !awaitsReplay) {
      lastCursor = message.cursor();
    } else if (event instanceof Event.View view) {
      lastCursor = view.cursor();
    } else if (event instanceof Event.Progress progress) {
      lastCursor = progress.cursor();
      awaitsReplay = false;
    }
  }
}
