package io.ordercast;

/**
 * The daemon is paused or stuck: it sent nothing, not even a heartbeat, for its silence timeout.
 */
public final class DaemonSilentException extends ConnectionEndedException {
  DaemonSilentException(long silenceTimeoutMs) {
    super("the daemon sent nothing for " + silenceTimeoutMs + " ms", null);
  }
}
