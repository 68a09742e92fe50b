package io.ordercast;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Bug 2704: the message whose payload did not fit in the heap was dropped. */
class HeapLimitTest {
  private static final int PAYLOAD_BYTES = 12 << 20;
  private static final int FRAGMENT_BYTES = 16_384;
  private static byte[] cache;

  @Test
  void messageRemainsAfterOutOfMemoryError() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx48m",
                "-Xmn4m",
                "-XX:+UseSerialGC",
                "--class-path=target/classes:target/test-classes",
                HeapLimitTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals("out of memory\n" + PAYLOAD_BYTES + "\n4\n", output);
    assertEquals(0, process.waitFor());
  }

  /** Prints the size of each payload. The heap has no space for the first until the error. */
  public static void main(String[] arguments) throws SendDeniedException {
    Session session = new Session();
    handleFrame(session, MockDaemon.encodeWelcome(1));
    handleLargeMessage(session);
    handleFrame(session, MockDaemon.encodeMessage(2, "next"));
    cache = new byte[2 * PAYLOAD_BYTES];
    while (session.bufferedBytes > 0) {
      try {
        System.out.println(((Event.Message) session.takeEvent(event -> {})).payload().length);
      } catch (OutOfMemoryError error) {
        cache = null;
        System.out.println("out of memory");
      }
    }
  }

  private static void handleLargeMessage(Session session) {
    byte[] header = MockDaemon.encodeMessage(1, "");
    byte[] frame = Arrays.copyOf(header, header.length + PAYLOAD_BYTES);
    wrapBytes(frame).putInt(frame.length - Frames.LENGTH_BYTES);
    for (int start = 0; start < frame.length; start += FRAGMENT_BYTES) {
      byte[] part =
          Arrays.copyOfRange(frame, start, Math.min(start + FRAGMENT_BYTES, frame.length));
      handleFrame(session, MockDaemon.encodeFrame(Frames.FRAGMENT, part));
    }
  }

  private static void handleFrame(Session session, byte[] frame) {
    session.handleInput(wrapBytes(frame));
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
