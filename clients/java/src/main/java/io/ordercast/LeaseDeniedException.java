package io.ordercast;

import java.time.Duration;

/**
 * The daemon has denied a claim or a renewal with a lease above the cluster's limit. The candidacy
 * continues.
 */
public final class LeaseDeniedException extends SendDeniedException {
  private final long maxLeaseMs;

  LeaseDeniedException(String group, long sendIndex, long maxLeaseMs) {
    super(
        "the lease in \"" + group + "\" exceeds the cluster's max_lease_ms = " + maxLeaseMs,
        group,
        sendIndex);
    this.maxLeaseMs = maxLeaseMs;
  }

  /** Returns the longest lease that the cluster allows. */
  public Duration getMaxLease() {
    return Duration.ofMillis(maxLeaseMs);
  }
}
