package io.ordercast;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Concurrent and interrupted calls with the option {@code resume}. */
@Timeout(60)
class ResumptionTest {
  private static final byte[] LARGE_PAYLOAD =
      Arrays.copyOf("large".getBytes(StandardCharsets.UTF_8), Connection.MAX_PAYLOAD_BYTES);

  private MockDaemon daemon;
  private ReconnectingConnection connection;

  private void sendText(String text) throws OrdercastException, InterruptedException {
    connection.send("g", text.getBytes(StandardCharsets.UTF_8));
  }

  private void acceptConnection() throws IOException {
    daemon.acceptConnection();
    daemon.writeFrame(MockDaemon.encodeWelcome(1 << 30));
  }

  private void acceptSuccessor(Object... outcomeFields) throws IOException {
    daemon.closeConnection();
    acceptConnection();
    assertEquals(Frames.PREDECESSOR, daemon.readFrame()[Frames.LENGTH_BYTES]);
    daemon.writeFrame(MockDaemon.encodeFrame(Frames.OUTCOME, outcomeFields));
  }

  @BeforeEach
  void sendFirstMessage(@TempDir Path directory) throws Exception {
    daemon = new MockDaemon(directory);
    connection =
        new ReconnectingConnection(
            ConnectOptions.builder()
                .socketPath(daemon.options.selectSocketPath())
                .resume(true)
                .build());
    var send = BackgroundCall.startWaitingAction(() -> sendText("first"));
    acceptConnection();
    send.awaitResult();
  }

  @AfterEach
  void stopDaemon() throws IOException {
    daemon.close();
  }

  @Test
  void waitingRequestsKeepCallOrderAcrossCrashWithinFrame() throws Exception {
    sendText("unordered");
    var calls =
        List.of(
            BackgroundCall.startWaitingAction(connection::flush),
            BackgroundCall.startWaitingAction(() -> connection.send("g", LARGE_PAYLOAD)),
            BackgroundCall.startWaitingAction(() -> sendText("last")),
            BackgroundCall.startWaitingAction(connection::close));
    acceptSuccessor(1L, 0L);
    assertEquals(List.of("gunordered", "glarge", "glast"), daemon.serveRequests());
    for (var call : calls) {
      call.awaitResult();
    }
  }

  @Test
  void interruptWithinFrameTakesEffectAtCrash() throws Exception {
    var send = BackgroundCall.startWaitingAction(() -> connection.send("g", LARGE_PAYLOAD));
    send.interruptThread();
    daemon.closeConnection();
    assertEquals(InterruptedException.class, send.awaitFailureClass());
    var close = BackgroundCall.startWaitingAction(connection::close);
    acceptSuccessor(0L, 0L);
    assertEquals(List.of("gfirst"), daemon.serveRequests());
    close.awaitResult();
  }

  @Test
  void timeoutWithinFrameTakesEffectAtCrash() throws Exception {
    var send =
        BackgroundCall.startWaitingAction(
            () -> connection.send(Service.AGREED, List.of("g"), LARGE_PAYLOAD, Duration.ZERO));
    daemon.closeConnection();
    assertEquals(RefusedException.class, send.awaitFailureClass());
  }

  @Test
  void unknownOutcomeFailsEveryWaitingFlush() throws Exception {
    var flushes =
        List.of(
            BackgroundCall.startWaitingAction(connection::flush),
            BackgroundCall.startWaitingAction(connection::flush));
    acceptSuccessor();
    for (var flush : flushes) {
      assertEquals(OutcomeUnknownException.class, flush.awaitFailureClass());
    }
    connection.flush();
    var send = BackgroundCall.startWaitingAction(() -> connection.send("g", LARGE_PAYLOAD));
    assertEquals(Frames.SEND, daemon.readFrame()[Frames.LENGTH_BYTES]);
    send.awaitResult();
  }

  @Test
  void denialInOutcomeFailsFlush() throws Exception {
    var flush = BackgroundCall.startWaitingAction(connection::flush);
    acceptSuccessor(1L, 1L);
    assertEquals(SendDeniedException.class, flush.awaitFailureClass());
    connection.flush();
  }

  @Test
  void plainConnectionRejectsOption() {
    assertThrows(
        IllegalArgumentException.class,
        () -> Connection.connect(ConnectOptions.builder().resume(true).build()));
  }

  @Test
  void shardIsCrc32OfGroup() {
    // The check value of CRC-32 is 3,421,780,262.
    assertTrue(new Target.Prefix("12", 262, 1000).matchesGroup("123456789"));
    assertFalse(new Target.Prefix("12", 263, 1000).matchesGroup("123456789"));
    assertFalse(new Target.Prefix("").matchesGroup(Connection.DAEMON_GROUP));
  }
}
