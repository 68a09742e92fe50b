package io.ordercast;

/** A send, join, leave or flush that waits in a {@link Channel}. */
class Request {
  /** Null for a flush. */
  final byte[] frame;

  /**
   * The channel's count at the call. A flush also reports a denial that another call reports while
   * it waits.
   */
  long reportedDenialCount;

  boolean isExpired;
  boolean isSettled;
  OrdercastException error;

  Request(byte[] frame) {
    this.frame = frame;
  }

  /**
   * Called when the request is the first. If it returns true, the request succeeds without being
   * written.
   */
  boolean isRedundant() {
    return false;
  }

  /**
   * Called in request order, on any thread, with the failure or null. Returns the call's failure or
   * null.
   */
  OrdercastException complete(OrdercastException failure) {
    return failure;
  }
}
