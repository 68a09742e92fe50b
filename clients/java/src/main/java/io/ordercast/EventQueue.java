package io.ordercast;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The events that precede those of the current connection: the library's own, and those that a
 * request has read because the next connection was behind them.
 */
final class EventQueue {
  // What an event and each of its members take besides a payload.
  private static final int OVERHEAD_BYTES = 64;

  private record Entry(ReconnectingEvent event, Cursor earlierCursor) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private long totalBytes;

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** One event of any size is within the limit. */
  boolean exceedsLimit(long limitBytes) {
    return totalBytes > limitBytes && totalBytes - measureEvent(entries.getFirst()) > limitBytes;
  }

  /** Returns the last cursor before the first event, or null. */
  Cursor getEarlierCursor() {
    return entries.getFirst().earlierCursor;
  }

  /** A program that never receives keeps only a few events, however often it reconnects. */
  void addEvent(ReconnectingEvent event, Cursor earlierCursor) {
    ReconnectingEvent lastEvent = entries.isEmpty() ? null : entries.getLast().event;
    if (lastEvent instanceof ReconnectingEvent.Connected
        && event instanceof ReconnectingEvent.ConnectionLost) {
      totalBytes -= measureEvent(entries.removeLast());
      return;
    }
    if (lastEvent instanceof ReconnectingEvent.ConnectFailed
        && event instanceof ReconnectingEvent.ConnectFailed) {
      totalBytes -= measureEvent(entries.removeLast());
    }
    entries.add(new Entry(event, earlierCursor));
    totalBytes += measureEvent(entries.getLast());
  }

  /** The event stays queued if {@code observer} throws. */
  ReconnectingEvent removeEvent(Consumer<ReconnectingEvent> observer) {
    observer.accept(entries.getFirst().event);
    totalBytes -= measureEvent(entries.getFirst());
    return entries.removeFirst().event;
  }

  /** Throws the cause of a queued loss with unknown sends. */
  void throwUnreportedLoss() throws OrdercastException {
    for (Entry entry : entries) {
      if (entry.event instanceof ReconnectingEvent.ConnectionLost loss
          && !loss.unknownSends().isEmpty()) {
        throw loss.cause().withCurrentStackTrace();
      }
    }
  }

  private static long measureEvent(Entry entry) {
    if (entry.event instanceof Event.View view) {
      return OVERHEAD_BYTES * (1L + view.changed().size() + view.snapshot().size());
    }
    return OVERHEAD_BYTES
        + (entry.event instanceof Event.Message message ? message.payload().length : 0);
  }
}
