package ordercast

// readAheadOverheadBytes is what an event and each of its members take besides a payload.
const readAheadOverheadBytes = 64

// readAheadQueue has the events that a request of a resuming connection has read, because the next connection was
// behind them.
type readAheadQueue struct {
	entries    []readAheadEntry
	eventBytes uint64
	// maxEventBytes is 0 before the first connection, when there is at most one event.
	maxEventBytes uint64
}

type readAheadEntry struct {
	event Event
	// continuation has the last cursor before the event.
	continuation Start
}

func (q *readAheadQueue) isFull() bool { return q.maxEventBytes > 0 && q.eventBytes > q.maxEventBytes }

// pushEvent keeps only a few events for a program that never receives, however often it reconnects.
func (q *readAheadQueue) pushEvent(event Event, continuation Start) {
	if lastIndex := len(q.entries) - 1; lastIndex >= 0 {
		switch last := &q.entries[lastIndex]; event.(type) {
		case *ConnectFailed:
			if _, isFailure := last.event.(*ConnectFailed); isFailure {
				last.event = event
				return
			}
		case *ConnectionLost:
			if _, isConnected := last.event.(*Connected); isConnected {
				q.eventBytes -= getEventBytes(last.event)
				q.entries = q.entries[:lastIndex]
				return
			}
		}
	}
	q.entries = append(q.entries, readAheadEntry{event, continuation})
	q.eventBytes += getEventBytes(event)
}

func (q *readAheadQueue) takeEvent() Event {
	event := q.entries[0].event
	q.entries[0].event = nil
	q.entries = q.entries[1:]
	q.eventBytes -= getEventBytes(event)
	return event
}

func getEventBytes(event Event) uint64 {
	switch event := event.(type) {
	case *Message:
		return uint64(readAheadOverheadBytes*len(event.Groups) + len(event.Payload))
	case *View:
		return uint64(readAheadOverheadBytes * (1 + len(event.Changed) + len(event.Snapshot)))
	}
	return readAheadOverheadBytes
}
