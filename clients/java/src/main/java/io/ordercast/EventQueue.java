package io.ordercast;

import java.util.function.Consumer;

/**
 * The events that precede those of the current connection: the library's own, and those that a
 * request has read because the next connection was behind them.
 */
final class EventQueue {
  // What an event and each of its members take besides a payload.
  private static final int OVERHEAD_BYTES = 64;

  /** A node of a circular list. An ArrayDeque loses all its elements if it fails to grow. */
  private static final class Entry {
    ReconnectingEvent event;
    Cursor earlierCursor;
    Entry previous = this;
    Entry next = this;
  }

  private final Entry sentinel = new Entry();
  private Entry reservedEntry;
  private long totalBytes;

  boolean isEmpty() {
    return sentinel.next == sentinel;
  }

  /** One event of any size is within the limit. */
  boolean exceedsLimit(long limitBytes) {
    return totalBytes > limitBytes && totalBytes - measureEvent(sentinel.next) > limitBytes;
  }

  /** Returns the last cursor before the first event, or null. */
  Cursor getEarlierCursor() {
    return sentinel.next.earlierCursor;
  }

  /** Allocates for the next {@link #addEvent}, which then cannot fail for lack of memory. */
  void reserveEntry() {
    if (reservedEntry == null) {
      reservedEntry = new Entry();
    }
  }

  /** A program that never receives keeps only a few events, however often it reconnects. */
  void addEvent(ReconnectingEvent event, Cursor earlierCursor) {
    reserveEntry();
    ReconnectingEvent lastEvent = sentinel.previous.event;
    if (lastEvent instanceof ReconnectingEvent.Connected
        && event instanceof ReconnectingEvent.ConnectionLost) {
      removeEntry(sentinel.previous);
      return;
    }
    if (lastEvent instanceof ReconnectingEvent.ConnectFailed
        && event instanceof ReconnectingEvent.ConnectFailed) {
      removeEntry(sentinel.previous);
    }
    Entry entry = reservedEntry;
    reservedEntry = null;
    entry.event = event;
    entry.earlierCursor = earlierCursor;
    entry.previous = sentinel.previous;
    entry.next = sentinel;
    entry.previous.next = entry;
    sentinel.previous = entry;
    totalBytes += measureEvent(entry);
  }

  /** The event stays queued if {@code observer} throws. */
  ReconnectingEvent removeEvent(Consumer<ReconnectingEvent> observer) {
    Entry entry = sentinel.next;
    observer.accept(entry.event);
    removeEntry(entry);
    return entry.event;
  }

  /** Throws the cause of a queued loss with unknown sends. */
  void throwUnreportedLoss() throws OrdercastException {
    for (Entry entry = sentinel.next; entry != sentinel; entry = entry.next) {
      if (entry.event instanceof ReconnectingEvent.ConnectionLost loss
          && !loss.unknownSends().isEmpty()) {
        throw loss.cause().withCurrentStackTrace();
      }
    }
  }

  private void removeEntry(Entry entry) {
    totalBytes -= measureEvent(entry);
    entry.previous.next = entry.next;
    entry.next.previous = entry.previous;
  }

  private static long measureEvent(Entry entry) {
    if (entry.event instanceof Event.View view) {
      return OVERHEAD_BYTES * (1L + view.changed().size() + view.snapshot().size());
    }
    return OVERHEAD_BYTES
        + (entry.event instanceof Event.Message message ? message.payload().length : 0);
  }
}
