package io.ordercast;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A scripted daemon with one connection at a time. It reads only within {@link #readFrame}. */
final class MockDaemon implements AutoCloseable {
  final ConnectOptions options;
  private final ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
  private SocketChannel socket;
  private long receivedCostBytes;

  MockDaemon(Path directory) throws IOException {
    options = ConnectOptions.builder().socketPath(directory.resolve("s")).build();
    server.bind(UnixDomainSocketAddress.of(options.selectSocketPath()));
  }

  /** An integer is a u32, a long a u64, and a string has no length. */
  static byte[] encodeFields(Object... fields) {
    ByteBuffer bytes = ByteBuffer.allocate(1 << 15).order(ByteOrder.LITTLE_ENDIAN);
    for (Object field : fields) {
      if (field instanceof Integer number) {
        bytes.putInt(number);
      } else if (field instanceof Long number) {
        bytes.putLong(number);
      } else {
        bytes.put(
            field instanceof String text ? text.getBytes(StandardCharsets.UTF_8) : (byte[]) field);
      }
    }
    return Arrays.copyOf(bytes.array(), bytes.position());
  }

  static byte[] encodeFrame(byte type, Object... fields) {
    byte[] body = encodeFields(fields);
    return encodeFields(1 + body.length, new byte[] {type}, body);
  }

  static byte[] encodeWelcome(int sendWindowBytes) {
    return encodeFrame(Frames.WELCOME, 1234L, sendWindowBytes, 1 << 17, 600_000, "\5c1@d1", 0, 7L);
  }

  static byte[] encodeMessage(long position, String payload) {
    return encodeFrame(Frames.MESSAGE, position, 1234L, "\0\5c1@d1", "\0\1\1g", payload);
  }

  /** Accepts a connection, and reads its HELLO. */
  void acceptConnection() throws IOException {
    socket = server.accept();
    readFrame();
  }

  void writeFrame(byte[] frame) throws IOException {
    socket.write(ByteBuffer.wrap(frame));
  }

  /** Returns null at the end of the stream. */
  byte[] readFrame() throws IOException {
    byte[] length = readBytes(new byte[Frames.LENGTH_BYTES], 0);
    if (length == null) {
      return null;
    }
    int frameBytes =
        length.length + ByteBuffer.wrap(length).order(ByteOrder.LITTLE_ENDIAN).getInt();
    byte[] frame = readBytes(Arrays.copyOf(length, frameBytes), length.length);
    receivedCostBytes += frame == null ? 0 : Frames.getCostBytes(frame);
    return frame;
  }

  void confirmRequests() throws IOException {
    writeFrame(encodeFrame(Frames.CREDIT, receivedCostBytes, "\0"));
  }

  /**
   * Answers each FLUSH until the end of the stream, and returns each request's body without control
   * bytes.
   */
  List<String> serveRequests() throws IOException {
    List<String> bodies = new ArrayList<>();
    for (byte[] frame = readFrame(); frame != null; frame = readFrame()) {
      if (frame[Frames.LENGTH_BYTES] == Frames.FLUSH) {
        confirmRequests();
      } else {
        bodies.add(
            new String(frame, StandardCharsets.ISO_8859_1).substring(Frames.HEADER_BYTES).trim());
      }
    }
    return bodies;
  }

  void closeConnection() throws IOException {
    socket.close();
  }

  @Override
  public void close() throws IOException {
    server.close();
    closeConnection();
  }

  private byte[] readBytes(byte[] bytes, int offset) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(offset);
    while (buffer.hasRemaining()) {
      if (socket.read(buffer) < 0) {
        return null;
      }
    }
    return bytes;
  }
}
