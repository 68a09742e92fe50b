package ordercast

import (
	"encoding/binary"
	"sync"
)

// maxFragmentReservationBytes bounds the memory that a length field alone can allocate. A longer view grows its buffer.
const maxFragmentReservationBytes = 2 << 20

// releasedFrames has the buffers of [Message.Release], as *[]byte.
var releasedFrames sync.Pool

// allocateFrame returns an empty buffer. It reuses none above twice frameBytes, which is all that the queue counts.
func allocateFrame(frameBytes int) []byte {
	frame, _ := releasedFrames.Get().(*[]byte)
	if frame != nil && cap(*frame) >= frameBytes && cap(*frame) <= 2*frameBytes {
		return (*frame)[:0]
	}
	return make([]byte, 0, frameBytes)
}

// session turns the daemon's bytes into a queue of events, and keeps the flow control state. It does no I/O.
type session struct {
	welcome

	// entries from firstIndex on are unreceived, and their frames have queuedBytes.
	entries     []entry
	firstIndex  int
	queuedBytes uint64
	// fragments is the start of an event's frame.
	fragments    []byte
	isDiscarding bool
	names        nameCache

	// continuation is after the cursor of the last received event, if there is one.
	continuation Start
	// Until a requested replay's first Progress, an earlier direct message would move the cursor past it.
	awaitsReplay bool
	// hasProgress is whether a Progress has arrived, which the application need not have received.
	hasProgress bool
	// outcome is the answer to PREDECESSOR, until it is applied. It passes the queued events.
	outcome *outcome

	requestCount   uint64
	sentBytes      uint64
	confirmedBytes uint64
	isDaemonFull   bool

	deniedSendCount uint64
	// The denials that Receive has reported, and those that any call has.
	receivedDenialCount uint64
	reportedDenialCount uint64
}

// entry is a result of Receive: an event, or the denial of a send.
type entry struct {
	event      Event
	denial     error
	frameBytes uint64
}

// handleFrames consumes the complete frames at the start of input. An error is the notice or a protocol error.
func (s *session) handleFrames(input []byte) (rest []byte, err error) {
	for len(input) >= lengthBytes && err == nil {
		length := binary.LittleEndian.Uint32(input)
		if length < 1 || length > maxFrameLength {
			return nil, newProtocolError("the length is %d, expected 1 to %d", length, maxFrameLength)
		}
		frameBytes := lengthBytes + int(length)
		if len(input) < frameBytes {
			break
		}
		err = s.handleFrame(input[lengthBytes], input[headerBytes:frameBytes])
		input = input[frameBytes:]
	}
	return input, err
}

func (s *session) handleFrame(frameType byte, body []byte) error {
	reader := fieldReader{rest: body}
	switch frameType {
	case creditFrame:
		confirmedBytes, isDaemonFull := reader.readUint64(), reader.readBool()
		if len(reader.rest) > 0 {
			s.deniedSendCount = reader.readUint64()
		}
		if !reader.isInvalid {
			s.confirmedBytes = confirmedBytes
			s.isDaemonFull = isDaemonFull
		}
	case backlogFrame:
		// Only a client that polls needs the value. Receive waits for the next bytes in any case.
		reader.readBool()
	case noticeFrame:
		if reason := NoticeReason(reader.readEnumeration(len(noticeReasonNames))); !reader.isInvalid {
			return &DisconnectedError{reason}
		}
	case outcomeFrame:
		result := outcome{isKnown: len(body) > 0}
		if result.isKnown {
			result.requestCount, result.deniedSendCount = reader.readUint64(), reader.readUint64()
		}
		if !reader.isInvalid {
			s.outcome = &result
		}
	case fragmentFrame:
		return s.handleFragment(body)
	default:
		if s.fragments != nil {
			return newProtocolError("a frame of type %#02x is between fragments", frameType)
		}
		return s.handleEvent(frameType, body, nil)
	}
	return reader.checkFields(frameType)
}

func (s *session) handleFragment(body []byte) error {
	if s.fragments == nil && len(body) >= lengthBytes {
		if length := binary.LittleEndian.Uint32(body); length <= maxFragmentReservationBytes {
			s.fragments = allocateFrame(lengthBytes + int(length))
		}
	}
	s.fragments = append(s.fragments, body...)
	frame := s.fragments
	if len(frame) < headerBytes {
		return nil
	}
	switch frameBytes := lengthBytes + uint64(binary.LittleEndian.Uint32(frame)); {
	case uint64(len(frame)) < frameBytes:
		return nil
	case uint64(len(frame)) > frameBytes:
		return newProtocolError("the fragments have %d bytes, expected %d", len(frame), frameBytes)
	}
	s.fragments = nil
	return s.handleEvent(frame[lengthBytes], frame[headerBytes:], frame)
}

// handleEvent queues an event. body is a slice of ownedFrame, or if that is nil, the next read overwrites it.
func (s *session) handleEvent(frameType byte, body []byte, ownedFrame []byte) error {
	reader := fieldReader{rest: body, names: &s.names}
	next := entry{frameBytes: uint64(headerBytes + len(body))}
	switch frameType {
	case messageFrame, replayedFrame:
		message := reader.readMessage(s.generation)
		message.IsReplayed = frameType == replayedFrame
		message.frame = ownedFrame
		if ownedFrame == nil {
			payload := make([]byte, len(reader.rest))
			copy(payload, reader.rest)
			message.Payload = payload
		}
		next.event = message
	case viewFrame:
		next.event = reader.readView()
	case joinRefusedFrame:
		reason := JoinRefusal(reader.readEnumeration(len(joinRefusalNames)))
		next.event = &JoinRefused{string(reader.rest), reason}
	case tailMarkerFrame:
		next.event = &TailMarker{}
	case subscriptionFrame:
		if position, isSubscribed := reader.readUint64(), reader.readBool(); isSubscribed {
			next.event = &Subscribed{position, reader.readPrefix()}
		} else {
			next.event = &Unsubscribed{position, reader.readPrefix()}
		}
	case subscriptionRefusedFrame:
		reason := JoinRefusal(reader.readEnumeration(len(joinRefusalNames)))
		next.event = &SubscriptionRefused{reader.readPrefix(), reason}
	case progressFrame:
		s.hasProgress = true
		next.event = &Progress{Cursor{s.generation, reader.readUint64()}, reader.readBool()}
	case historyUnavailableFrame:
		next.event = &HistoryUnavailable{HistoryGap(reader.readEnumeration(len(historyGapNames)))}
	case sendDeniedFrame:
		sendIndex := reader.readUint64()
		next.denial = &SendDeniedError{sendIndex, string(reader.rest)}
	case leaseDeniedFrame:
		reader.readUint64()
		maxLeaseMs := reader.readUint32()
		next.denial = &leaseDeniedError{string(reader.rest), maxLeaseMs}
	default:
		return newProtocolError("the type %#02x is unknown", frameType)
	}
	if !reader.isInvalid && !s.isDiscarding {
		s.pushEntry(next)
	}
	return reader.checkFields(frameType)
}

func (s *session) pushEntry(next entry) {
	if len(s.entries) == cap(s.entries) && s.firstIndex > len(s.entries)/2 {
		s.entries = append([]entry(nil), s.entries[s.firstIndex:]...)
		s.firstIndex = 0
	}
	s.entries = append(s.entries, next)
	s.queuedBytes += next.frameBytes
}

func (s *session) hasEntry() bool { return s.firstIndex < len(s.entries) }

func (s *session) takeEntry() entry {
	const maxIdleCapacity = 4096
	first := s.entries[s.firstIndex]
	s.entries[s.firstIndex] = entry{}
	s.firstIndex++
	s.queuedBytes -= first.frameBytes
	if !s.hasEntry() {
		s.firstIndex = 0
		s.entries = s.entries[:0]
		if cap(s.entries) > maxIdleCapacity {
			s.entries = nil
		}
	}
	if first.denial != nil {
		s.receivedDenialCount++
		if s.reportedDenialCount < s.receivedDenialCount {
			s.reportedDenialCount = s.receivedDenialCount
		}
	}
	s.advanceCursor(first.event)
	return first
}

// advanceCursor ignores Subscribed, whose position can precede the report of a gap.
func (s *session) advanceCursor(event Event) {
	switch event := event.(type) {
	case *Message:
		if !s.awaitsReplay {
			s.continuation = StartAfter(event.Cursor)
		}
	case *View:
		s.continuation = StartAfter(event.Cursor)
	case *Progress:
		s.continuation, s.awaitsReplay = StartAfter(event.Cursor), false
	}
}

// discardEntries discards the queued and all later entries. Their denials stay unreported.
func (s *session) discardEntries() {
	s.entries = nil
	s.firstIndex = 0
	s.queuedBytes = 0
	s.isDiscarding = true
}

func (s *session) hasWindow() bool { return s.capabilities&capabilityReceiveWindow != 0 }

// getMaxReadAheadBytes covers the queued events and the rest in the socket. The messages within a receive window
// never reach it.
func (s *session) getMaxReadAheadBytes() uint64 {
	if s.hasWindow() {
		return 2*s.receiveLimitBytes + 5<<20
	}
	return 2 * s.receiveLimitBytes
}

// exceedsReceiveLimit ends a wait for an event. Unlike a credit, that can be beyond the receive window.
func (s *session) exceedsReceiveLimit() bool { return s.queuedBytes > s.receiveLimitBytes }

// isQueueFull ends the reads, and thus a wait for a credit.
func (s *session) isQueueFull() bool {
	return s.exceedsReceiveLimit() && (!s.hasWindow() || s.queuedBytes > s.getMaxReadAheadBytes())
}

var (
	errSendWindowFull   = &RefusedError{RefusalSendWindowFull}
	errDaemonBufferFull = &RefusedError{RefusalDaemonBufferFull}
)

// findRefusal returns why the last credit does not allow a request, or nil.
func (s *session) findRefusal(frameType byte) *RefusedError {
	if s.sentBytes >= s.confirmedBytes+s.sendWindowBytes {
		return errSendWindowFull
	}
	if frameType == sendFrame && s.isDaemonFull {
		return errDaemonBufferFull
	}
	return nil
}

// checkDenials reports the denials after the first knownCount.
func (s *session) checkDenials(knownCount uint64) error {
	if s.deniedSendCount <= knownCount {
		return nil
	}
	if s.reportedDenialCount < s.deniedSendCount {
		s.reportedDenialCount = s.deniedSendCount
	}
	return &SendsDeniedError{s.deniedSendCount - knownCount}
}
