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
    assertEquals("out of memory\n" + PAYLOAD_BYTES + "\n4\n", runProgram(HeapLimitTest.class));
  }

  /** Bug 4541: an event that was read ahead at the heap limit was dropped, or the whole queue. */
  @Test
  void queuedEventsRemainAfterOutOfMemoryError() throws IOException, InterruptedException {
    assertEquals("0\n", runProgram(QueueProgram.class));
  }

  /** Fills the heap with queued events, and prints the number of those that are then missing. */
  static final class QueueProgram {
    public static void main(String[] arguments) {
      EventQueue events = new EventQueue();
      ReconnectingEvent event = new ReconnectingEvent.Deposed("dispatch", 1);
      long eventCount = 0;
      cache = new byte[3 * PAYLOAD_BYTES];
      try {
        while (true) {
          events.reserveEntry();
          eventCount++;
          events.addEvent(event, null);
        }
      } catch (OutOfMemoryError error) {
        cache = null;
      }
      for (; !events.isEmpty(); eventCount--) {
        events.removeEvent(removed -> {});
      }
      System.out.println(eventCount);
    }
  }

  private static String runProgram(Class<?> mainClass) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx48m",
                "-Xmn4m",
                "-XX:+UseSerialGC",
                "--class-path=target/classes:target/test-classes",
                mainClass.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), output);
    return output;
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
