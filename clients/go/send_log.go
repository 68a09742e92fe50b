package ordercast

import "encoding/binary"

// sendLog has a client's unconfirmed sends, across its connections. The send window bounds its size. It does no I/O.
type sendLog struct {
	// Without keepsFrames, it only assigns ids.
	keepsFrames bool
	nextSendID  uint64
	entries     queue[loggedSend]
	frames      queue[byte]
	// The first so many entries are with the current connection, or with the predecessor. The others must be resent.
	submittedCount int
	submittedBytes int
	// predecessorQuery names the connection whose outcome is awaited, or is nil.
	predecessorQuery []byte
	// predecessorDenialCount of its denials are known.
	predecessorDenialCount uint64
}

// loggedSend describes a send as the last connection that has accepted it has counted it.
type loggedSend struct {
	frameBytes   int
	requestIndex uint64
	// endBytes is that connection's total request cost after the send.
	endBytes uint64
}

// queue is a first-in, first-out queue of values without pointers, which reuses its memory.
type queue[T any] struct {
	buffer     []T
	firstIndex int
}

func (q *queue[T]) getValues() []T { return q.buffer[q.firstIndex:] }

func (q *queue[T]) pushValues(values ...T) {
	if q.firstIndex > 0 && q.firstIndex >= len(q.buffer)/2 {
		q.buffer = q.buffer[:copy(q.buffer, q.getValues())]
		q.firstIndex = 0
	}
	q.buffer = append(q.buffer, values...)
}

func (l *sendLog) isEmpty() bool { return len(l.entries.getValues()) == 0 }

// getNextSubmittedID returns the id of the next message that the current connection has to accept.
func (l *sendLog) getNextSubmittedID() uint64 {
	return l.nextSendID - uint64(len(l.entries.getValues())-l.submittedCount)
}

// recordSend returns the id of the last request of s, a new send. Nothing may wait to be resent.
func (l *sendLog) recordSend(frame []byte, s *session) uint64 {
	l.discardConfirmedSends(s)
	if !l.keepsFrames {
		frame = nil
	}
	l.frames.pushValues(frame...)
	l.entries.pushValues(loggedSend{frameBytes: len(frame)})
	l.recordSubmission(s)
	l.nextSendID++
	return l.nextSendID - 1
}

// getUnsentFrame returns the next frame to resend, or nil. It is valid until the next recordSend.
func (l *sendLog) getUnsentFrame() []byte {
	if entries := l.entries.getValues(); l.submittedCount < len(entries) {
		return l.frames.getValues()[l.submittedBytes:][:entries[l.submittedCount].frameBytes]
	}
	return nil
}

// recordSubmission records that the last request of s is the first unsent frame.
func (l *sendLog) recordSubmission(s *session) {
	entry := &l.entries.getValues()[l.submittedCount]
	entry.requestIndex = s.requestCount - 1
	entry.endBytes = s.sentBytes
	l.submittedCount++
	l.submittedBytes += entry.frameBytes
}

func (l *sendLog) discardConfirmedSends(s *session) {
	for l.predecessorQuery == nil && l.submittedCount > 0 && l.entries.getValues()[0].endBytes <= s.confirmedBytes {
		l.discardFirstSend()
	}
}

// handleEnd returns the ids of the sends with an unknown outcome, which are none with keepsFrames.
func (l *sendLog) handleEnd(s *session) SendRange {
	l.discardConfirmedSends(s)
	if !l.keepsFrames {
		return l.discardAllSends()
	}
	if l.predecessorQuery == nil && l.submittedCount > 0 {
		body := binary.LittleEndian.AppendUint64(nil, s.generation)
		body = binary.LittleEndian.AppendUint64(body, s.member.ConnectionID)
		l.predecessorQuery = encodeFrame(predecessorFrame, body)
		l.predecessorDenialCount = s.reportedDenialCount
	}
	return SendRange{l.nextSendID, l.nextSendID}
}

// handleOutcome returns the sends that are not resent because their outcome is unknown, and the number of new denials.
func (l *sendLog) handleOutcome(result *outcome) (unknownSends SendRange, denialCount uint64) {
	if !result.isKnown {
		return l.discardAllSends(), 0
	}
	for l.submittedCount > 0 && l.entries.getValues()[0].requestIndex < result.requestCount {
		l.discardFirstSend()
	}
	l.predecessorQuery = nil
	l.submittedCount = 0
	l.submittedBytes = 0
	if result.deniedSendCount > l.predecessorDenialCount {
		denialCount = result.deniedSendCount - l.predecessorDenialCount
	}
	return SendRange{}, denialCount
}

func (l *sendLog) discardFirstSend() {
	frameBytes := l.entries.getValues()[0].frameBytes
	l.entries.firstIndex++
	l.frames.firstIndex += frameBytes
	l.submittedCount--
	l.submittedBytes -= frameBytes
}

func (l *sendLog) discardAllSends() SendRange {
	sendIDs := SendRange{l.nextSendID - uint64(len(l.entries.getValues())), l.nextSendID}
	*l = sendLog{keepsFrames: l.keepsFrames, nextSendID: l.nextSendID}
	return sendIDs
}
