package io.ordercast;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;

/** A client's unconfirmed sends, across its connections. The send window bounds their size. */
final class SendLog {
  /**
   * A send, as the connection that has accepted it counts it. The caller allocates it before the
   * write, so that a full heap cannot fail a send that the daemon has.
   */
  static final class Entry {
    /** Null if it is never resent. */
    private byte[] frame;

    private long requestIndex;

    /** The total cost of the requests up to this one. */
    private long endBytes;

    private Entry next;
  }

  private final boolean keepsFrames;

  /** The list of the sends with the current connection or the predecessor. Null if it is empty. */
  private Entry firstSubmitted;

  private Entry lastSubmitted;
  private int submittedCount;

  /** The later sends, which have to be resent. */
  private Queue<byte[]> unsentFrames = new ArrayDeque<>();

  long nextSendId;

  /** Names the connection whose outcome is awaited, or is null. */
  byte[] predecessorFrame;

  SendLog(boolean keepsFrames) {
    this.keepsFrames = keepsFrames;
  }

  /** Returns whether every send is known to be ordered, or was discarded. */
  boolean isConfirmed(Session session) {
    removeConfirmedSends(session);
    return submittedCount == 0 && unsentFrames.isEmpty();
  }

  /**
   * Records the last request that {@code session} has accepted in {@code entry}, and returns its
   * id.
   */
  long recordSend(Entry entry, byte[] frame, Session session) {
    removeConfirmedSends(session);
    appendEntry(entry, keepsFrames ? frame : null, session.requestCount - 1, session.sentBytes);
    return nextSendId++;
  }

  /** Returns null if no send has to be resent. */
  byte[] getUnsentFrame() {
    return unsentFrames.peek();
  }

  long getFirstUnsentId() {
    return nextSendId - unsentFrames.size();
  }

  void recordResend(long requestIndex, long endBytes) {
    appendEntry(new Entry(), unsentFrames.remove(), requestIndex, endBytes);
  }

  /** Returns the ids of the sends with an unknown outcome, which is none if it keeps the frames. */
  List<Long> handleEnd(Session session) {
    removeConfirmedSends(session);
    if (!keepsFrames) {
      return abandonSends();
    }
    if (submittedCount > 0 && predecessorFrame == null) {
      predecessorFrame = Frames.encodePredecessor(session.generation, session.member);
    }
    return List.of();
  }

  /** The predecessor's first {@code requestCount} requests are ordered, and no other ever is. */
  void handleOutcome(long requestCount) {
    Queue<byte[]> frames = new ArrayDeque<>();
    for (Entry entry = firstSubmitted; entry != null; entry = entry.next) {
      if (entry.requestIndex >= requestCount) {
        frames.add(entry.frame);
      }
    }
    frames.addAll(unsentFrames);
    unsentFrames = frames;
    clearEntries();
    predecessorFrame = null;
  }

  /** Removes all sends, and returns their ids. */
  List<Long> abandonSends() {
    long firstId = getFirstUnsentId() - submittedCount;
    clearEntries();
    unsentFrames.clear();
    predecessorFrame = null;
    return LongStream.range(firstId, nextSendId).boxed().toList();
  }

  private void removeConfirmedSends(Session session) {
    while (predecessorFrame == null
        && submittedCount > 0
        && firstSubmitted.endBytes <= session.confirmedBytes) {
      firstSubmitted = firstSubmitted.next;
      if (--submittedCount == 0) {
        clearEntries();
      }
    }
  }

  private void appendEntry(Entry entry, byte[] frame, long requestIndex, long endBytes) {
    entry.frame = frame;
    entry.requestIndex = requestIndex;
    entry.endBytes = endBytes;
    if (submittedCount++ == 0) {
      firstSubmitted = entry;
    } else {
      lastSubmitted.next = entry;
    }
    lastSubmitted = entry;
  }

  private void clearEntries() {
    firstSubmitted = null;
    lastSubmitted = null;
    submittedCount = 0;
  }
}
