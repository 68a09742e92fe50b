package ordercast

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"strings"
	"testing"
)

// The example of docs/internals/client-protocol.md.
const (
	exampleRequests = "0e000000 01 01000000 00 01 00000000 02 6331 02000000 04 67 07000000 03 00 01 01 67 6869"
	exampleView     = "36000000 11 0800000000000000 0700000000000000 00 01 67 0f000000 " +
		"d204000000000000 00 05 6331406431 d204000000000000 00 05 6331406431"
	exampleMessage = "1e000000 10 0a00000000000000 d204000000000000 00 05 6331406431 00 01 01 67 6869"
	exampleCredit  = "0a000000 23 0701000000000000 00"
)

func decodeHex(text string) []byte {
	decoded, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		panic(err)
	}
	return decoded
}

func requireEqual(t *testing.T, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the value is %+v, expected %+v", actual, expected)
	}
}

func TestRequestsMatchTheSpecification(t *testing.T) {
	hello := encodeHello(&options{name: "c1", receivesOwnMessages: true})
	// The example omits the optional capabilities.
	frames := encodeFrame(helloFrame, hello[headerBytes:len(hello)-4])
	frames = appendSend(append(frames, encodeFrame(joinFrame, []byte("g"))...), Agreed, testGroups, []byte("hi"))
	requireEqual(t, frames, decodeHex(exampleRequests))
}

func TestEventsMatchTheSpecificationAtEverySplit(t *testing.T) {
	input := decodeHex(exampleView + exampleMessage + exampleCredit)
	members := []Member{{ConnectionID: 1234, Name: "c1@d1"}}
	for splitIndex := range input {
		s := session{welcome: welcome{generation: 7}}
		buffer := append([]byte(nil), input...)
		rest, err := s.handleFrames(buffer[:splitIndex])
		requireError(t, err, nil)
		_, err = s.handleFrames(buffer[splitIndex-len(rest):])
		requireError(t, err, nil)
		copy(buffer, make([]byte, len(buffer)))
		requireEqual(t, s.takeEntry().event, &View{Cursor{7, 8}, CauseJoin, "g", members, members})
		requireEqual(t, s.takeEntry().event, &Message{Cursor{7, 10}, members[0], Agreed, false, testGroups, []byte("hi"), nil})
		requireEqual(t, []uint64{s.confirmedBytes, s.queuedBytes}, []uint64{263, 0})
	}
}

func TestFragmentsOfAnySizeAreJoinedAcrossCredits(t *testing.T) {
	payload := bytes.Repeat([]byte("payload"), 10)
	frame := encodeMessage(payload)
	for splitIndex := 1; splitIndex < len(frame); splitIndex++ {
		var s session
		input := append(encodeFrame(fragmentFrame, frame[:splitIndex]), encodeCredit(1)...)
		_, err := s.handleFrames(append(input, encodeFrame(fragmentFrame, frame[splitIndex:])...))
		requireError(t, err, nil)
		requireEqual(t, s.takeEntry().event.(*Message).Payload, payload)
	}
}

func TestReleaseChangesNoOtherMessage(t *testing.T) {
	var s session
	var keptMessages []*Message
	for index := 0; index < 100; index++ {
		payload := bytes.Repeat([]byte{byte(index)}, 200-index)
		_, err := s.handleFrames(encodeFrame(fragmentFrame, encodeMessage(payload)))
		requireError(t, err, nil)
		message := s.takeEntry().event.(*Message)
		if index%3 == 0 {
			keptMessages = append(keptMessages, message)
		} else {
			message.Release()
			message.Release()
		}
	}
	for index, message := range keptMessages {
		requireEqual(t, message.Payload, bytes.Repeat([]byte{byte(3 * index)}, 200-3*index))
	}
}

func TestInvalidFramesAreProtocolErrors(t *testing.T) {
	for _, text := range []string{
		"00000000",
		"02800000",
		"01000000 7f",
		"02000000 13 05",
		"02000000 25 02",
		"05000000 10 00000000",
		"0b000000 23 0000000000000000 00 01",
		"07000000 24 01000000 15 00",
		"06000000 24 02000000 12 01000000 15",
		strings.Replace(exampleView, "0f000000", "0e000000", 1),
		strings.Replace(exampleView, "0f000000", "ffffffff", 1),
	} {
		var s session
		if _, err := s.handleFrames(decodeHex(text)); !errors.Is(err, ErrProtocol) || s.hasEntry() {
			t.Errorf("%s gives the error %v and %d entries", text, err, len(s.entries))
		}
	}
}

func TestCursorHasOneTextForm(t *testing.T) {
	cursor, err := ParseCursor("000000000000b791-42")
	requireError(t, err, nil)
	requireEqual(t, cursor, Cursor{0xb791, 42})
	for _, text := range []string{"", "b791-42", "000000000000B791-42", "000000000000b791-042", "000000000000b791-"} {
		_, err := ParseCursor(text)
		requireError(t, err, ErrInvalidArgument)
	}
}

func FuzzSession(f *testing.F) {
	f.Add(decodeHex(exampleView + exampleMessage + exampleCredit))
	f.Add(encodeFrame(fragmentFrame, decodeHex(exampleMessage)))
	f.Fuzz(func(t *testing.T, input []byte) {
		var s session
		s.handleFrames(input)
		if s.queuedBytes > uint64(len(input)) {
			t.Fatalf("%d bytes are queued after %d bytes of input", s.queuedBytes, len(input))
		}
	})
}
