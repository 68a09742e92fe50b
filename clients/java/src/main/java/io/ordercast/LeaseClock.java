package io.ordercast;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.function.DoubleSupplier;

/**
 * A monotonic clock that includes the time of a system suspension, during which a lease also
 * expires.
 *
 * <p>Java has no CLOCK_BOOTTIME except in /proc/uptime, which has a resolution of 10 ms. A
 * suspension also advances the wall clock, so that file is read only when the wall clock has
 * diverged from the monotonic one. Times are in milliseconds.
 */
final class LeaseClock {
  private static final double MIN_DIVERGENCE_MS = 20;

  private final DoubleSupplier monotonicClock;
  private final DoubleSupplier wallClock;
  private final DoubleSupplier uptimeClock;
  private double wallOffset = Double.POSITIVE_INFINITY;
  private double uptimeOffset = Double.NEGATIVE_INFINITY;

  LeaseClock() {
    this(Clock::readTime, System::currentTimeMillis, LeaseClock::readUptime);
  }

  LeaseClock(DoubleSupplier monotonicClock, DoubleSupplier wallClock, DoubleSupplier uptimeClock) {
    this.monotonicClock = monotonicClock;
    this.wallClock = wallClock;
    this.uptimeClock = uptimeClock;
  }

  double readTime() {
    double monotonicTime = monotonicClock.getAsDouble();
    double newWallOffset = wallClock.getAsDouble() - monotonicTime;
    if (Math.abs(newWallOffset - wallOffset) > MIN_DIVERGENCE_MS) {
      // In this order of the reads, a preemption cannot increase the offset.
      double newUptimeOffset = uptimeClock.getAsDouble() - monotonicClock.getAsDouble();
      if (newUptimeOffset - uptimeOffset > MIN_DIVERGENCE_MS / 2) {
        uptimeOffset = newUptimeOffset;
      }
      wallOffset = newWallOffset;
    }
    return monotonicTime + uptimeOffset;
  }

  private static double readUptime() {
    try (InputStream file = new FileInputStream("/proc/uptime")) {
      String text = new String(file.readAllBytes(), StandardCharsets.US_ASCII);
      return 1000 * Double.parseDouble(text.split(" ")[0]);
    } catch (IOException error) {
      throw new UncheckedIOException("a leader election needs /proc/uptime", error);
    }
  }
}
