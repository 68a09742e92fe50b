package io.ordercast;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SessionTest {
  private static final byte[] WELCOME = MockDaemon.encodeWelcome(1);

  /** Returns the cursor and the payload of each message, or the class of another event. */
  private static List<String> takeEvents(Session session) throws SendDeniedException {
    List<String> events = new ArrayList<>();
    for (Event event = session.takeEvent(taken -> {});
        event != null;
        event = session.takeEvent(taken -> {})) {
      events.add(
          event instanceof Event.Message message
              ? message.cursor() + " " + new String(message.payload(), StandardCharsets.UTF_8)
              : event.getClass().getSimpleName());
    }
    return events;
  }

  private static Session readStream(byte[] stream, int readBytes) {
    Session session = new Session();
    ByteBuffer input = ByteBuffer.allocate(stream.length).order(ByteOrder.LITTLE_ENDIAN);
    for (int offset = 0; offset < stream.length; offset += readBytes) {
      session.handleInput(
          input.put(stream, offset, Math.min(readBytes, stream.length - offset)).flip());
      input.compact();
    }
    return session;
  }

  @Test
  void everySizeOfReadsGivesSameEvents() throws SendDeniedException {
    byte[] fragmented = MockDaemon.encodeMessage(11, "fragmented");
    byte[] stream =
        MockDaemon.encodeFields(
            WELCOME,
            MockDaemon.encodeMessage(10, "hi"),
            MockDaemon.encodeFrame(Frames.FRAGMENT, Arrays.copyOf(fragmented, 20)),
            MockDaemon.encodeFrame(Frames.CREDIT, 263L, "\0"),
            MockDaemon.encodeFrame(
                Frames.FRAGMENT, Arrays.copyOfRange(fragmented, 20, fragmented.length)),
            MockDaemon.encodeFrame(Frames.TAIL_MARKER),
            MockDaemon.encodeMessage(12, ""),
            MockDaemon.encodeFrame(Frames.NOTICE, "\4"));
    List<String> expected =
        List.of(
            "0000000000000007-10 hi",
            "0000000000000007-11 fragmented",
            "TailMarker",
            "0000000000000007-12 ");
    for (int readBytes = 1; readBytes <= stream.length; readBytes++) {
      Session session = readStream(stream, readBytes);
      assertEquals(expected, takeEvents(session), "readBytes = " + readBytes);
      assertEquals(List.of(263L, 0L), List.of(session.confirmedBytes, session.bufferedBytes));
      assertEquals(
          DisconnectedException.Reason.NO_QUORUM,
          ((DisconnectedException) session.endError).getReason());
    }
  }

  @Test
  void invalidFrameEndsStreamAfterEarlierEvents() throws SendDeniedException {
    byte[] fragment =
        MockDaemon.encodeFrame(
            Frames.FRAGMENT, Arrays.copyOf(MockDaemon.encodeMessage(2, "x"), 20));
    Map<String, byte[]> frames =
        Map.of(
            "an empty frame", MockDaemon.encodeFields(0),
            "an oversized frame", MockDaemon.encodeFields(32_770),
            "an unknown type", MockDaemon.encodeFrame((byte) 0x7f),
            "an unknown reason", MockDaemon.encodeFrame(Frames.NOTICE, "\5"),
            "a truncated credit", MockDaemon.encodeFrame(Frames.CREDIT, 1),
            "a truncated message", MockDaemon.encodeFrame(Frames.MESSAGE, 2L),
            "an event between fragments", fragment,
            "an excess fragment", MockDaemon.encodeFields(fragment, fragment));
    for (var entry : frames.entrySet()) {
      byte[] stream =
          MockDaemon.encodeFields(
              WELCOME,
              MockDaemon.encodeMessage(1, "valid"),
              entry.getValue(),
              MockDaemon.encodeMessage(3, "late"));
      Session session = readStream(stream, stream.length);
      assertEquals(List.of("0000000000000007-1 valid"), takeEvents(session), entry.getKey());
      assertInstanceOf(InvalidFrameException.class, session.endError, entry.getKey());
    }
  }
}
