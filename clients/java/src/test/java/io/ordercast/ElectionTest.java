package io.ordercast;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ElectionTest {
  private static final Member OWN = new Member(1, "own@d", false);
  private static final Member RIVAL = new Member(2, "rival@d", false);
  private static final Cursor CURSOR = new Cursor(1, 1);
  private static final int LEASE_MS = 600;

  private final List<ReconnectingEvent> events = new ArrayList<>();
  private final Election election = new Election("e", LEASE_MS, events::add);

  @BeforeEach
  void receiveJoinView() {
    var view =
        new Event.View(
            CURSOR, Event.View.Cause.JOIN, "e#election", List.of(OWN), List.of(RIVAL, OWN));
    election.handleView(view, OWN.connectionId(), 0);
  }

  /** Returns the service and the token of the message that is due. */
  private List<Object> advanceTime(double now) {
    List<Object> fields = new ArrayList<>();
    election.handleTime(
        now,
        (service, payload) ->
            fields.addAll(
                List.of(
                    service, ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN).getLong())));
    return fields;
  }

  private void deliverMessage(Member sender, long token, double now) {
    byte[] payload = MockDaemon.encodeFields(token, token == 0 ? 0 : LEASE_MS);
    var message =
        new Event.Message(CURSOR, sender, Service.SAFE, List.of("e#election"), payload, false);
    election.handleMessage(message, OWN.connectionId(), now);
  }

  private OptionalLong claimBehindRival(long... rivalTokens) {
    advanceTime(600);
    Arrays.stream(rivalTokens).forEach(token -> deliverMessage(RIVAL, token, 610));
    deliverMessage(OWN, 128, 620);
    return election.getToken(620);
  }

  @Test
  void termEndsBeforeLeaseOfItsClaimAndLateRenewalDoesNotResumeIt() {
    assertEquals(List.of(), advanceTime(599));
    assertEquals(List.of(Service.SAFE, 1L), advanceTime(600));
    deliverMessage(OWN, 64, 650);
    assertEquals(List.of(Service.AGREED, 64L), advanceTime(700));
    assertEquals(OptionalLong.of(64), election.getToken(1139));
    assertEquals(OptionalLong.empty(), election.getToken(1140));
    deliverMessage(OWN, 64, 1150);
    assertEquals(OptionalLong.empty(), election.getToken(1150));
    assertEquals(
        List.of(new ReconnectingEvent.Elected("e", 64), new ReconnectingEvent.Deposed("e", 64)),
        events);
  }

  @Test
  void claimBehindRivalFailsAndIsReleased() {
    assertEquals(OptionalLong.empty(), claimBehindRival(64));
    assertEquals(List.of(Service.AGREED, 0L), advanceTime(620));
  }

  @Test
  void claimSucceedsBehindReleasedClaim() {
    assertEquals(OptionalLong.of(128), claimBehindRival(64, 0));
  }

  @Test
  void claimFailsBehindTwoMessagesDespiteRelease() {
    assertEquals(OptionalLong.empty(), claimBehindRival(64, 64, 0));
  }

  @Test
  void claimAfterLateOneIsAgreedWithReservedToken() {
    advanceTime(600);
    deliverMessage(OWN, 64, 1200);
    assertEquals(List.of(), advanceTime(1799));
    assertEquals(List.of(Service.AGREED, 65L), advanceTime(1800));
  }

  @Test
  void leaseClockCountsSystemSuspensionButNotStepOfWallClock() {
    Map<String, Double> times =
        new HashMap<>(Map.of("monotonic", 0.0, "wall", 1e6, "uptime", 5000.0));
    LeaseClock clock =
        new LeaseClock(
            () -> times.get("monotonic"), () -> times.get("wall"), () -> times.get("uptime"));
    double startTime = clock.readTime();
    times.putAll(Map.of("monotonic", 100.0, "wall", 2e6, "uptime", 5100.0));
    assertEquals(100, clock.readTime() - startTime);
    times.putAll(Map.of("wall", 2e6 + 3000, "uptime", 8100.0));
    assertEquals(3100, clock.readTime() - startTime);
  }
}
