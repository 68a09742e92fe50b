package io.ordercast;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;

/** A client's unconfirmed sends, across its connections. The send window bounds their size. */
final class SendLog {
  /**
   * A send, as the connection that has accepted it counts it.
   *
   * @param frame null if it is never resent
   * @param endBytes the total cost of the requests up to this one
   */
  private record Entry(byte[] frame, long requestIndex, long endBytes) {}

  private final boolean keepsFrames;

  /** With the current connection, or with the predecessor. */
  private final Queue<Entry> submitted = new ArrayDeque<>();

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
    return submitted.isEmpty() && unsentFrames.isEmpty();
  }

  /** Records the last request that {@code session} has accepted, and returns its id. */
  long recordSend(byte[] frame, Session session) {
    removeConfirmedSends(session);
    submitted.add(
        new Entry(keepsFrames ? frame : null, session.requestCount - 1, session.sentBytes));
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
    submitted.add(new Entry(unsentFrames.remove(), requestIndex, endBytes));
  }

  /** Returns the ids of the sends with an unknown outcome, which is none if it keeps the frames. */
  List<Long> handleEnd(Session session) {
    removeConfirmedSends(session);
    if (!keepsFrames) {
      return abandonSends();
    }
    if (!submitted.isEmpty() && predecessorFrame == null) {
      predecessorFrame = Frames.encodePredecessor(session.generation, session.member);
    }
    return List.of();
  }

  /** The predecessor's first {@code requestCount} requests are ordered, and no other ever is. */
  void handleOutcome(long requestCount) {
    Queue<byte[]> frames = new ArrayDeque<>();
    for (Entry entry : submitted) {
      if (entry.requestIndex >= requestCount) {
        frames.add(entry.frame);
      }
    }
    frames.addAll(unsentFrames);
    unsentFrames = frames;
    submitted.clear();
    predecessorFrame = null;
  }

  /** Removes all sends, and returns their ids. */
  List<Long> abandonSends() {
    long firstId = getFirstUnsentId() - submitted.size();
    submitted.clear();
    unsentFrames.clear();
    predecessorFrame = null;
    return LongStream.range(firstId, nextSendId).boxed().toList();
  }

  private void removeConfirmedSends(Session session) {
    while (predecessorFrame == null
        && !submitted.isEmpty()
        && submitted.element().endBytes <= session.confirmedBytes) {
      submitted.remove();
    }
  }
}
