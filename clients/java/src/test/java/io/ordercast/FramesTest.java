package io.ordercast;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class FramesTest {
  @Test
  void requestsMatchProtocolExample() {
    ConnectOptions options = ConnectOptions.builder().build();
    HexFormat format = HexFormat.of();
    assertEquals(
        "120000000101000000000100000000026331e5040000",
        format.formatHex(Frames.encodeHello(options, "c1", false)));
    assertEquals(
        "020000000467", format.formatHex(Frames.encodeChange(new Target.Group("g"), true)));
    byte[] send = Frames.encodeSend(Service.AGREED, List.of("g"), new byte[] {'h', 'i'});
    assertEquals("0700000003000101676869", format.formatHex(send));
  }

  @Test
  void nameWithUnpairedSurrogateIsNotReplacedWithAnotherName() {
    assertThrows(
        IllegalArgumentException.class,
        () -> Frames.encodeChange(new Target.Group("g\ud800"), true));
    assertEquals(10, Frames.encodeChange(new Target.Group("?\ud83d\ude9a"), true).length);
  }

  @Test
  void cursorsAndAddressesAreUnsigned() {
    String text = "ffffffffffffffff-18446744073709551614";
    assertEquals(text, new Cursor(-1, -2).toString());
    assertEquals(new Cursor(-1, -2), Cursor.parse(text));
    assertThrows(IllegalArgumentException.class, () -> Cursor.parse("7-10"));
    assertEquals("@ffffffffffffffff@d", new Member(-1, "c@d", false).getDirectAddress());
  }

  @Test
  void optionsOutsideTheirLimitsAreErrors() {
    assertThrows(
        IllegalArgumentException.class, () -> ConnectOptions.builder().receiveLimitBytes(0));
    assertThrows(
        IllegalArgumentException.class,
        () -> ConnectOptions.builder().timeout(Duration.ofMillis(-1)));
  }
}
