package io.ordercast;

/** The daemon sent an invalid frame. */
public final class InvalidFrameException extends ConnectionEndedException {
  InvalidFrameException(RuntimeException cause) {
    super("the daemon sent an invalid frame: " + cause, cause);
  }
}
