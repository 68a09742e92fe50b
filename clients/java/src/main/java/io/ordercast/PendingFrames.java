package io.ordercast;

/** What a reconnecting connection repeats. These frames precede the application's requests. */
interface PendingFrames {
  boolean hasPendingFrame();

  /** Returns null if there is none, or if the next one waits for the daemon's answers. */
  byte[] getDueFrame(boolean isBeforeRequest);

  /** The socket has taken at least one byte of the due frame, which ends at {@code endBytes}. */
  void markFrameWritten(long requestIndex, long endBytes);
}
