package io.ordercast;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The elections of one connection: their groups and their clock. */
final class Elections {
  static final String GROUP_SUFFIX = "#election";
  // A scan visits every election, so deadlines that are this close share one.
  private static final double MIN_SCAN_INTERVAL_MS = 2;

  private final Consumer<ReconnectingEvent> eventConsumer;
  private final Map<String, Election> electionsByGroup = new LinkedHashMap<>();
  private final LeaseClock clock = new LeaseClock();

  /** No election's deadline is earlier. */
  private double deadline = Clock.NEVER;

  private double scanTime = Double.NEGATIVE_INFINITY;
  private boolean hasDeferredClaim;

  Elections(Consumer<ReconnectingEvent> eventConsumer) {
    this.eventConsumer = eventConsumer;
  }

  /** Returns whether a claim waits for the end of the queued events. */
  boolean hasDeferredClaim() {
    return hasDeferredClaim;
  }

  /** Returns the lease of the candidacy, which an earlier call can have set. */
  int addElection(String name, int leaseMs) {
    return electionsByGroup.computeIfAbsent(
            name + GROUP_SUFFIX, group -> new Election(name, leaseMs, eventConsumer))
        .leaseMs;
  }

  /** {@code group} need not be that of an election. */
  void removeElection(String group) {
    Election election = electionsByGroup.remove(group);
    if (election != null) {
      election.withdrawCandidacy(clock.readTime());
    }
  }

  void withdrawCandidacies() {
    electionsByGroup.values().forEach(election -> election.withdrawCandidacy(clock.readTime()));
    deadline = Clock.NEVER;
  }

  /** For a connection that can renew no lease. Deposed then precedes its remaining events. */
  void endTerms() {
    if (deadline != Clock.NEVER) {
      withdrawCandidacies();
    }
  }

  OptionalLong getToken(String name) {
    Election election = electionsByGroup.get(name + GROUP_SUFFIX);
    return election == null ? OptionalLong.empty() : election.getToken(clock.readTime());
  }

  double getScanDelayMs() {
    if (deadline == Clock.NEVER) {
      return Clock.NEVER;
    }
    return Math.max(deadline, scanTime + MIN_SCAN_INTERVAL_MS) - clock.readTime();
  }

  /**
   * Ends the expired terms, and sends the messages that are due. {@code isDrained} means that no
   * event is unread.
   */
  void scanElections(Predicate<byte[]> frameWriter, boolean isDrained) {
    double now = clock.readTime();
    hasDeferredClaim = false;
    deadline = Clock.NEVER;
    electionsByGroup.forEach(
        (group, election) -> {
          if (!isDrained && election.deferClaim(now)) {
            hasDeferredClaim = true;
          } else {
            election.handleTime(
                now,
                (service, payload) ->
                    frameWriter.test(Frames.encodeSend(service, List.of(group), payload)));
          }
          updateDeadline(election);
        });
    scanTime = clock.readTime();
  }

  /** Handles a denied send to {@code group}, which need not be that of an election. */
  void handleDenial(String group) {
    Election election = electionsByGroup.get(group);
    if (election != null) {
      election.handleDenial(clock.readTime());
      updateDeadline(election);
    }
  }

  /**
   * Returns whether {@code view} belongs to an election, and so not to the application.
   *
   * <p>A candidacy does not start at a superseded join view, because a later candidacy could take
   * its claim for its own.
   */
  boolean handleView(Event.View view, long ownId, boolean isSuperseded) {
    Election election = electionsByGroup.get(view.group());
    if (election != null && !isSuperseded) {
      election.handleView(view, ownId, clock.readTime());
      updateDeadline(election);
    }
    return isElectionView(view);
  }

  static boolean isElectionView(Event event) {
    return event instanceof Event.View view && view.group().endsWith(GROUP_SUFFIX);
  }

  /** Returns whether {@code message} belongs to an election, and so not to the application. */
  boolean handleMessage(Event.Message message, long ownId) {
    if (message.groups().size() != 1 || !message.groups().get(0).endsWith(GROUP_SUFFIX)) {
      return false;
    }
    Election election = electionsByGroup.get(message.groups().get(0));
    if (election != null) {
      election.handleMessage(message, ownId, clock.readTime());
      updateDeadline(election);
    }
    return true;
  }

  private void updateDeadline(Election election) {
    deadline = Math.min(deadline, election.getDeadline());
  }
}
