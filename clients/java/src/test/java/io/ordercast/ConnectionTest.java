package io.ordercast;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ConnectionTest {
  private static final int UNLIMITED_WINDOW_BYTES = 1 << 30;
  private static final byte[] LARGE_PAYLOAD =
      Arrays.copyOf(encodeText("large"), Connection.MAX_PAYLOAD_BYTES);

  private MockDaemon daemon;

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private static String receivePayload(Connection connection)
      throws OrdercastException, InterruptedException {
    return new String(((Event.Message) connection.receive()).payload(), StandardCharsets.UTF_8);
  }

  @BeforeEach
  void startDaemon(@TempDir Path directory) throws IOException {
    daemon = new MockDaemon(directory);
  }

  @AfterEach
  void stopDaemon() throws IOException {
    daemon.close();
  }

  private <T> T serveHandshake(Callable<T> call, int sendWindowBytes) throws Exception {
    BackgroundCall<T> handshake = new BackgroundCall<>(call);
    daemon.acceptConnection();
    daemon.writeFrame(MockDaemon.encodeWelcome(sendWindowBytes));
    return handshake.awaitResult();
  }

  private Connection connectToMock(int sendWindowBytes) throws Exception {
    return serveHandshake(() -> Connection.connect(daemon.options), sendWindowBytes);
  }

  @Test
  void requestsOfThreadsKeepCallOrderBehindFullSocketAndPrecedeClose() throws Exception {
    Connection connection = connectToMock(UNLIMITED_WINDOW_BYTES);
    var calls =
        List.of(
            BackgroundCall.startWaitingAction(() -> connection.send("g", LARGE_PAYLOAD)),
            BackgroundCall.startWaitingAction(() -> connection.join("joined")),
            BackgroundCall.startWaitingAction(() -> connection.send("g", encodeText("small"))),
            BackgroundCall.startWaitingAction(connection::close));
    assertThrows(ClosedException.class, () -> connection.send("g", encodeText("late")));
    assertEquals(List.of("glarge", "joined", "gsmall"), daemon.serveRequests());
    for (var call : calls) {
      assertFalse(call.awaitResult());
    }
  }

  @Test
  void interruptedOrRefusedSendIsNotWrittenButPartlyWrittenOneIsFinished() throws Exception {
    Connection connection = connectToMock(UNLIMITED_WINDOW_BYTES);
    var partialSend =
        BackgroundCall.startWaitingAction(
            () -> connection.send(Service.AGREED, List.of("g"), LARGE_PAYLOAD, Duration.ZERO));
    var interruptedSend =
        BackgroundCall.startWaitingAction(() -> connection.send("g", encodeText("interrupted")));
    partialSend.interruptThread();
    interruptedSend.interruptThread();
    assertEquals(InterruptedException.class, interruptedSend.awaitFailureClass());
    assertThrows(RefusedException.class, () -> connection.join("refused", Duration.ZERO));
    var close = BackgroundCall.startWaitingAction(connection::close);
    assertEquals(List.of("glarge"), daemon.serveRequests());
    assertTrue(partialSend.awaitResult());
    close.awaitResult();
  }

  @Test
  void flushWaitsBehindSendThatWaitsForWindow() throws Exception {
    Connection connection = connectToMock(1);
    connection.send("g", encodeText("first"));
    var send = BackgroundCall.startWaitingAction(() -> connection.send("g", encodeText("second")));
    var flush = BackgroundCall.startWaitingAction(connection::flush);
    daemon.readFrame();
    daemon.confirmRequests();
    send.awaitResult();
    daemon.closeConnection();
    assertEquals(DaemonLostException.class, flush.awaitFailureClass());
  }

  @Test
  void failedWriteKeepsRemainingEventsAndNotice() throws Exception {
    try (Connection connection = connectToMock(UNLIMITED_WINDOW_BYTES)) {
      var send = BackgroundCall.startWaitingAction(() -> connection.send("g", LARGE_PAYLOAD));
      daemon.writeFrame(MockDaemon.encodeMessage(1, "last"));
      daemon.writeFrame(MockDaemon.encodeFrame(Frames.NOTICE, "\2"));
      daemon.closeConnection();
      assertEquals(ClosingException.class, send.awaitFailureClass());
      assertEquals("last", receivePayload(connection));
      assertThrows(DisconnectedException.class, connection::receive);
    }
  }

  @Test
  void interruptedReceiveLosesNoEventAndKeepsSocketOpen() throws Exception {
    try (Connection connection = connectToMock(1)) {
      var receive = BackgroundCall.startWaitingAction(connection::receive);
      receive.interruptThread();
      assertEquals(InterruptedException.class, receive.awaitFailureClass());
      daemon.writeFrame(MockDaemon.encodeMessage(1, "kept"));
      Thread.currentThread().interrupt();
      assertThrows(InterruptedException.class, connection::receive);
      assertEquals("kept", receivePayload(connection));
    }
  }

  @Test
  void interruptedCloseReportsUnconfirmedSendAndEndsReceive() throws Exception {
    Connection connection = connectToMock(1);
    connection.send("g", encodeText("unconfirmed"));
    var receive = BackgroundCall.startWaitingAction(connection::receive);
    Thread.currentThread().interrupt();
    assertThrows(OrdercastTimeoutException.class, connection::close);
    assertTrue(Thread.interrupted());
    assertEquals(ClosedException.class, receive.awaitFailureClass());
    connection.close();
  }

  @Test
  void flushFailsAtReceiveLimitWhichLosesNoEvent() throws Exception {
    Connection connection = connectToMock(1);
    List<String> payloads =
        IntStream.range(0, 100).mapToObj(index -> index + ".".repeat(20_000)).toList();
    connection.send("g", new byte[0]);
    var writer =
        new BackgroundCall<>(
            () -> {
              for (String payload : payloads) {
                daemon.writeFrame(MockDaemon.encodeMessage(1, payload));
              }
              return null;
            });
    assertThrows(ReceiveBufferFullException.class, connection::flush);
    for (String payload : payloads) {
      assertEquals(payload, receivePayload(connection));
    }
    writer.awaitResult();
  }

  @Test
  void handshakeThatIsInterruptedOrTimesOutClosesItsSocket() throws Exception {
    var handshake = new BackgroundCall<>(() -> Connection.connect(daemon.options));
    daemon.acceptConnection();
    handshake.interruptThread();
    assertEquals(InterruptedException.class, handshake.awaitFailureClass());
    assertNull(daemon.readFrame());

    var builder =
        ConnectOptions.builder()
            .socketPath(daemon.options.selectSocketPath())
            .timeout(Duration.ofSeconds(1));
    assertThrows(OrdercastTimeoutException.class, () -> Connection.connect(builder.build()));
    daemon.acceptConnection();
    assertNull(daemon.readFrame());
  }

  @Test
  void changesThatWaitWhenConnectionEndsKeepTheirOrderOnNextOne() throws Exception {
    ReconnectingConnection connection = new ReconnectingConnection(daemon.options);
    serveHandshake(connection::receive, 1);
    connection.send("g", new byte[0]);
    var changes =
        List.of(
            BackgroundCall.startWaitingAction(() -> connection.join("a")),
            BackgroundCall.startWaitingAction(() -> connection.join("b")),
            BackgroundCall.startWaitingAction(() -> connection.leave("a")),
            BackgroundCall.startWaitingAction(() -> connection.join("c")));
    var send = BackgroundCall.startWaitingAction(() -> connection.send("g", new byte[0]));
    daemon.closeConnection();
    for (var change : changes) {
      change.awaitResult();
    }
    assertEquals(NotConnectedException.class, send.awaitFailureClass());
    assertEquals(
        List.of(0L), ((ReconnectingEvent.ConnectionLost) connection.receive()).unknownSends());
    serveHandshake(connection::receive, UNLIMITED_WINDOW_BYTES);
    connection.close();
    assertEquals(List.of("b", "c"), daemon.serveRequests());
  }
}
