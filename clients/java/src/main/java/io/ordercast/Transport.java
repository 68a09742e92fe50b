package io.ordercast;

import java.io.Closeable;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Moves bytes between a socket and a session: the handshake, whole frames, the read-ahead and the
 * silence timeout.
 *
 * <p>States: not started, connecting (no member), open, write-closed (events are still readable),
 * and ended (the session's end error). Invariant: at most one frame is partly written, and no other
 * frame starts before its end.
 *
 * <p>Every method needs the monitor's lock, and none waits. Only the I/O thread waits for the
 * socket, so an interrupt of the application's thread cannot close it.
 */
final class Transport {
  private static final int INPUT_BYTES = 96 << 10;
  // The JDK copies all offered bytes to a direct buffer, however few the socket takes.
  private static final int MAX_WRITE_BYTES = 64 << 10;
  // While the read-ahead is paused, a sender reads this often to learn of a full or silent daemon.
  private static final double SENDER_READ_INTERVAL_MS = 1;
  // A running daemon empties the socket at once, so a full one refuses requests only after this
  // long.
  private static final double BLOCKED_WRITE_TIMEOUT_MS = 200;
  private static final long WRITE_RETRY_INTERVAL_MS = 50;

  final Session session = new Session();

  /** Infinite before the start. */
  double handshakeDeadline = Clock.NEVER;

  private final ConnectOptions options;
  private final Monitor monitor;
  private final ByteBuffer input =
      ByteBuffer.allocateDirect(INPUT_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private Path socketPath;
  private SocketChannel socket;
  private Selector selector;

  /** Null until the socket is connected. */
  private SelectionKey key;

  /** The operations for which the I/O thread waits, or is about to. */
  private int awaitedOperations;

  private boolean isWriteClosed;
  private boolean isWriteAwaited;
  private boolean isCreditAwaited;
  private byte[] partialFrame;
  private int partialOffset;
  private double writeBlockedTime = Clock.NEVER;
  private double lastReadAttemptTime;
  private double lastProgressTime = Clock.readTime();

  Transport(ConnectOptions options, Monitor monitor) {
    this.options = options;
    this.monitor = monitor;
  }

  /**
   * Starts the I/O thread, which calls {@code onChange} with the lock whenever the state can have
   * changed.
   */
  void startConnection(byte[] hello, Runnable onChange) {
    handshakeDeadline = Clock.computeDeadline(options.timeout);
    socketPath = options.selectSocketPath();
    try {
      selector = Selector.open();
      socket = SocketChannel.open(StandardProtocolFamily.UNIX);
      Thread thread = new Thread(() -> runThread(hello, onChange), "ordercast-io");
      thread.setDaemon(true);
      thread.start();
    } catch (IOException error) {
      endConnection(new ConnectFailedException(socketPath, error));
    }
  }

  /** Ends a handshake whose deadline has passed. */
  void checkHandshakeTimeout() {
    if (Clock.readTime() < handshakeDeadline) {
      return;
    }
    readSocket();
    if (session.member == null) {
      String subject = "the daemon at " + socketPath;
      endConnection(
          new OrdercastTimeoutException(
              subject + " did not answer within timeout = " + options.timeout));
    }
  }

  /** Returns whether the daemon accepts no more frames. */
  boolean isWriteClosed() {
    return isWriteClosed;
  }

  /** Returns whether the socket has taken no byte for so long that requests are refused. */
  boolean isWriteStalled() {
    return Clock.readTime() - writeBlockedTime >= BLOCKED_WRITE_TIMEOUT_MS;
  }

  /**
   * Only a call reports silence, so a connection without one outlasts any pause after which the
   * daemon continues.
   */
  double getSilenceDeadline() {
    return lastProgressTime + session.silenceTimeoutMs;
  }

  boolean isSenderReadDue() {
    double now = Clock.readTime();
    boolean isReadOverdue = now - lastReadAttemptTime > SENDER_READ_INTERVAL_MS;
    return now >= getSilenceDeadline() || isReadOverdue && !isReadingAllowed();
  }

  /**
   * Returns whether the socket took at least the first byte. {@link #finishFrame} writes the rest.
   */
  boolean startFrame(byte[] frame) {
    return partialFrame == null && writeBytes(frame, 0);
  }

  /** Returns whether every started frame is completely in the socket. */
  boolean finishFrame() {
    isWriteAwaited = false;
    if (partialFrame != null) {
      writeBytes(partialFrame, partialOffset);
    }
    return partialFrame == null;
  }

  /** Reads once, and returns whether the state changed. */
  boolean readSocket() {
    if (session.endError != null || key == null) {
      return false;
    }
    lastReadAttemptTime = Clock.readTime();
    if (!session.isReceiveBufferFull() && readBytes()) {
      return true;
    }
    // While heartbeats are not read, only a write that does not progress shows silence.
    boolean isObservable = !session.isReceiveBufferFull() || partialFrame != null;
    if (!isObservable || lastReadAttemptTime < getSilenceDeadline()) {
      return false;
    }
    endConnection(new DaemonSilentException((long) session.silenceTimeoutMs));
    return true;
  }

  void setCreditAwaited(boolean isCreditAwaited) {
    this.isCreditAwaited = isCreditAwaited;
  }

  /**
   * Moves the receive window if that is due, and wakes the I/O thread if it must wait for another
   * operation.
   */
  void updateOperations() {
    if (session.isWindowFrameDue() && !isWriteClosed) {
      startFrame(Frames.encodeWindow(session.getConsumedBytes()));
    }
    int operations = getNeededOperations();
    if ((operations & ~awaitedOperations) != 0 && session.endError == null && selector != null) {
      awaitedOperations |= operations;
      selector.wakeup();
    }
  }

  /** Closes the socket. {@code error} applies unless the session already has an end error. */
  void endConnection(OrdercastException error) {
    if (session.endError == null) {
      session.endError = error;
    }
    isWriteClosed = true;
    monitor.signalChange();
    // A socket's descriptor stays open while a selector has its key, so the selector closes first.
    for (Closeable resource : Arrays.asList(selector, socket)) {
      try {
        if (resource != null) {
          resource.close();
        }
      } catch (IOException closeError) {
        session.endError.addSuppressed(closeError);
      }
    }
  }

  /**
   * The I/O thread reads up to half of the receive limit. The rest of the buffer lets a waiting
   * call reach its credit.
   */
  private boolean isReadingAllowed() {
    return isCreditAwaited
        ? !session.isReceiveBufferFull()
        : 2 * session.bufferedBytes < session.receiveLimitBytes;
  }

  private int getNeededOperations() {
    int readOperation = isReadingAllowed() ? SelectionKey.OP_READ : 0;
    return readOperation | (isWriteAwaited && !isWriteClosed ? SelectionKey.OP_WRITE : 0);
  }

  private void runThread(byte[] hello, Runnable onChange) {
    OrdercastException endError = new ClosedException(null);
    try {
      connectSocket(hello);
      for (long timeoutMs = handleReadiness(onChange);
          timeoutMs > 0;
          timeoutMs = handleReadiness(onChange)) {
        selector.select(readyKey -> {}, timeoutMs);
      }
    } catch (IOException error) {
      endError = new ConnectFailedException(socketPath, error);
    } catch (RuntimeException | Error error) {
      // A ClosedSelectorException follows endConnection, whose error remains.
      endError = new ClosedException(error);
    } finally {
      monitor.lock();
      try {
        endConnection(endError);
        onChange.run();
      } finally {
        monitor.unlock();
      }
    }
  }

  private void connectSocket(byte[] hello) throws IOException {
    // It waits while the listener's backlog is full, until endConnection closes the socket.
    socket.connect(UnixDomainSocketAddress.of(socketPath));
    monitor.lock();
    try {
      key = socket.configureBlocking(false).register(selector, 0);
      // A failed write is not an error yet, because a REJECT can be readable.
      startFrame(hello);
    } finally {
      monitor.unlock();
    }
  }

  /** Returns the timeout of the next wait, or 0 at the connection's end. */
  private long handleReadiness(Runnable onChange) {
    monitor.lock();
    try {
      awaitedOperations = SelectionKey.OP_READ | SelectionKey.OP_WRITE;
      if (session.endError == null && isReadingAllowed()) {
        readBytes();
      }
      onChange.run();
      if (session.endError != null) {
        return 0;
      }
      awaitedOperations = getNeededOperations();
      key.interestOps(awaitedOperations);
      // The kernel reports writability only once most of the buffer is free, so a blocked write is
      // also retried.
      return isWriteAwaited && !isWriteClosed ? WRITE_RETRY_INTERVAL_MS : Long.MAX_VALUE;
    } finally {
      monitor.unlock();
    }
  }

  /** Returns whether bytes or the end of the stream were read. */
  private boolean readBytes() {
    try {
      int byteCount = socket.read(input);
      if (byteCount == 0) {
        return false;
      }
      lastProgressTime = Clock.readTime();
      session.handleInput(input.flip());
      input.compact();
      monitor.signalChange();
      if (byteCount < 0 || session.endError != null) {
        endConnection(new DaemonLostException(null));
      }
    } catch (IOException error) {
      endConnection(new DaemonLostException(error));
    } catch (Error error) {
      // The input is partly consumed, so the stream cannot continue.
      endConnection(new ClosedException(error));
    }
    return true;
  }

  /** Returns whether the socket took a byte. */
  private boolean writeBytes(byte[] frame, int start) {
    int offset = start;
    boolean isFull = isWriteClosed;
    try {
      while (offset < frame.length && !isFull) {
        int offeredBytes = Math.min(frame.length - offset, MAX_WRITE_BYTES);
        int writtenBytes = socket.write(ByteBuffer.wrap(frame, offset, offeredBytes));
        offset += writtenBytes;
        isFull = writtenBytes < offeredBytes;
      }
    } catch (IOException error) {
      // The remaining events and the notice are still readable.
      isWriteClosed = true;
    } catch (OutOfMemoryError error) {
      // The written part must be recorded, and the next write retries the rest.
      if (offset == start) {
        throw error;
      }
    }
    if (offset == frame.length) {
      partialFrame = null;
      writeBlockedTime = Clock.NEVER;
      session.handleWrittenFrame(frame);
      return true;
    }
    isWriteAwaited = true;
    if (offset == start) {
      writeBlockedTime = Math.min(writeBlockedTime, Clock.readTime());
      return false;
    }
    partialFrame = frame;
    partialOffset = offset;
    writeBlockedTime = Clock.readTime();
    // A paused daemon's socket takes the first bytes too, so they count only while no heartbeat is
    // read.
    if (start > 0 || session.isReceiveBufferFull()) {
      lastProgressTime = writeBlockedTime;
    }
    return true;
  }
}
