package io.ordercast;

import java.time.Duration;
import java.time.temporal.ChronoUnit;

/** The monotonic clock. Times are in milliseconds, and can be infinite. */
final class Clock {
  static final double NEVER = Double.POSITIVE_INFINITY;
  static final Duration NO_TIMEOUT = ChronoUnit.FOREVER.getDuration();
  private static final long START_NANOS = System.nanoTime();

  private Clock() {}

  static double readTime() {
    return (System.nanoTime() - START_NANOS) / 1e6;
  }

  /** Validates {@code timeout}, and returns it in milliseconds. */
  static double convertTimeout(Duration timeout) {
    if (timeout.isNegative()) {
      throw new IllegalArgumentException("timeout is " + timeout + ", expected at least 0");
    }
    return timeout.getSeconds() * 1e3 + timeout.getNano() / 1e6;
  }

  static double computeDeadline(Duration timeout) {
    return timeout == NO_TIMEOUT ? NEVER : readTime() + convertTimeout(timeout);
  }
}
