package io.ordercast;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bug 4305: a request whose call had thrown an error was delivered. */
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
        connectChannel(channel, monitor, daemon);
        channel.openConnection(new Memberships());
        submitRequest(channel, "repeated");
        channel.resetConnection();
      } finally {
        monitor.unlock();
      }
      assertEquals(List.of("repeated"), daemon.serveRequests());
    }
  }

  @Test
  void writtenRequestSucceedsDespiteLaterOutOfMemoryError(@TempDir Path directory)
      throws Exception {
    try (MockDaemon daemon = new MockDaemon(directory)) {
      Monitor monitor = new Monitor();
      Channel channel = new Channel(daemon.options, monitor);
      monitor.lock();
      try {
        connectChannel(channel, monitor, daemon);
        channel.openConnection(new FailingFrames(channel.session));
        submitRequest(channel, "written");
        assertFalse(isHeapFull);
        channel.resetConnection();
      } finally {
        monitor.unlock();
      }
      assertEquals(List.of("written"), daemon.serveRequests());
    }
  }

  /** Throws once, at the first call after the session has accepted a request. */
  private final class FailingFrames implements PendingFrames {
    private final Session session;

    FailingFrames(Session session) {
      this.session = session;
    }

    @Override
    public boolean hasPendingFrame() {
      return false;
    }

    @Override
    public byte[] getDueFrame(boolean isBeforeRequest) {
      if (isHeapFull && session.requestCount > 0) {
        isHeapFull = false;
        throw new OutOfMemoryError();
      }
      return null;
    }

    @Override
    public void markFrameWritten(long requestIndex, long endBytes) {}
  }

  /** The caller has the monitor's lock, which the I/O thread needs for the HELLO. */
  private static void connectChannel(Channel channel, Monitor monitor, MockDaemon daemon)
      throws Exception {
    channel.startConnection(MockDaemon.encodeFrame(Frames.HELLO));
    monitor.unlock();
    try {
      daemon.acceptConnection();
      daemon.writeFrame(MockDaemon.encodeWelcome(1 << 20));
    } finally {
      monitor.lock();
    }
    while (!channel.isHandshakeComplete()) {
      monitor.awaitChange(Clock.NEVER);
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
