package io.ordercast;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bug 4305: a request stayed in the queue after its call had thrown an error. */
class FailedRequestTest {
  private boolean isHeapFull = true;

  @Test
  void requestIsNotWrittenAfterOutOfMemoryError(@TempDir Path directory) throws Exception {
    try (MockDaemon daemon = new MockDaemon(directory)) {
      Monitor monitor = new Monitor();
      Channel channel = new Channel(daemon.options, monitor);
      channel.enableResumption(null, this::restoreConnection);
      monitor.lock();
      try {
        assertThrows(OutOfMemoryError.class, () -> submitRequest(channel, "failed"));
        isHeapFull = false;
        channel.startConnection(MockDaemon.encodeFrame(Frames.HELLO));
      } finally {
        monitor.unlock();
      }
      daemon.acceptConnection();
      daemon.writeFrame(MockDaemon.encodeWelcome(1 << 20));
      monitor.lock();
      try {
        while (!channel.isHandshakeComplete()) {
          monitor.awaitChange(Clock.NEVER);
        }
        channel.openConnection(new Memberships());
        submitRequest(channel, "repeated");
        channel.resetConnection();
      } finally {
        monitor.unlock();
      }
      assertEquals(List.of("repeated"), daemon.serveRequests());
    }
  }

  private double restoreConnection() {
    if (isHeapFull) {
      throw new OutOfMemoryError();
    }
    return Clock.NEVER;
  }

  private static void submitRequest(Channel channel, String body)
      throws OrdercastException, InterruptedException {
    channel.submitRequest(new Request(MockDaemon.encodeFrame(Frames.SEND, body)), Clock.NO_TIMEOUT);
  }
}
