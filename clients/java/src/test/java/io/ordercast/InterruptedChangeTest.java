package io.ordercast;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Bug 4541: an OutOfMemoryError within a change of the state repeated or lost sends. */
@Timeout(60)
class InterruptedChangeTest {
  private MockDaemon daemon;
  private ReconnectingConnection connection;

  private static Field findField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  /** Makes the collection at the end of {@code path} fail once, within {@code methodName}. */
  private void injectError(String methodName, String... path) throws ReflectiveOperationException {
    Object owner = connection;
    for (int index = 0; index < path.length - 1; index++) {
      owner = findField(owner, path[index]).get(owner);
    }
    Field field = findField(owner, path[path.length - 1]);
    Object collection = field.get(owner);
    var hasFailed = new AtomicBoolean();
    field.set(
        owner,
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {field.getType()},
            (proxy, method, arguments) -> {
              boolean isWithinMethod =
                  Arrays.stream(new Throwable().getStackTrace())
                      .anyMatch(frame -> frame.getMethodName().equals(methodName));
              if (isWithinMethod && !hasFailed.getAndSet(true)) {
                throw new OutOfMemoryError("injected");
              }
              return method.invoke(collection, arguments);
            }));
  }

  private void acceptConnection() throws IOException {
    daemon.acceptConnection();
    daemon.writeFrame(MockDaemon.encodeWelcome(1 << 30));
  }

  private void assertClosedByError() {
    var error = assertThrows(ClosedException.class, () -> connection.flush(Duration.ofSeconds(2)));
    assertInstanceOf(OutOfMemoryError.class, error.getCause());
    assertThrows(ClosedException.class, () -> connection.receive(Duration.ZERO));
    assertThrows(ClosedException.class, connection::close);
  }

  @BeforeEach
  void sendFirstMessage(@TempDir Path directory) throws Exception {
    daemon = new MockDaemon(directory);
    var options = ConnectOptions.builder().socketPath(daemon.options.selectSocketPath());
    connection = new ReconnectingConnection(options.resume(true).receiveOwnMessages(false).build());
    byte[] payload = "first".getBytes(StandardCharsets.UTF_8);
    var send = BackgroundCall.startWaitingAction(() -> connection.send("g", payload));
    acceptConnection();
    send.awaitResult();
    assertInstanceOf(ReconnectingEvent.Connected.class, connection.receive());
  }

  @AfterEach
  void stopDaemon() throws IOException {
    daemon.close();
  }

  /** A successor without the predecessor's id would never learn the outcome of the send. */
  @Test
  void errorAtTheEndOfAConnectionClosesTheClientAndKeepsItsCursor() throws Exception {
    daemon.writeFrame(MockDaemon.encodeMessage(5, "last"));
    Cursor cursor = ((Event.Message) connection.receive()).cursor();
    injectError("handleEnd", "reconnector", "resumption", "formerIds");
    daemon.closeConnection();
    assertThrows(OutOfMemoryError.class, connection::receive);
    assertClosedByError();
    assertEquals(cursor, connection.getLastCursor().orElseThrow());
  }

  @Test
  void errorAfterTheWriteOfAResendRepeatsNoSend() throws Exception {
    daemon.closeConnection();
    assertInstanceOf(ReconnectingEvent.ConnectionLost.class, connection.receive());
    var flush = BackgroundCall.startWaitingAction(connection::flush);
    acceptConnection();
    assertEquals(Frames.PREDECESSOR, daemon.readFrame()[Frames.LENGTH_BYTES]);
    assertTrue(connection.getMember().isPresent());
    injectError("markFrameWritten", "reconnector", "resumption", "openingFrames");
    daemon.writeFrame(MockDaemon.encodeFrame(Frames.OUTCOME, 0L, 0L));
    assertEquals(List.of("gfirst"), daemon.serveRequests());
    assertEquals(NotConnectedException.class, flush.awaitFailureClass());
    assertClosedByError();
  }
}
