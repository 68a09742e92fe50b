package ordercast

// The daemon's frames, as docs/internals/client-protocol.md specifies them.

import (
	"encoding/binary"
	"hash/maphash"
	"time"
)

const (
	messageFrame             = 0x10
	viewFrame                = 0x11
	joinRefusedFrame         = 0x12
	noticeFrame              = 0x13
	sendDeniedFrame          = 0x14
	tailMarkerFrame          = 0x15
	subscriptionFrame        = 0x16
	subscriptionRefusedFrame = 0x17
	replayedFrame            = 0x18
	progressFrame            = 0x19
	historyUnavailableFrame  = 0x1a
	outcomeFrame             = 0x1b
	leaseDeniedFrame         = 0x1c
	welcomeFrame             = 0x20
	rejectFrame              = 0x21
	creditFrame              = 0x23
	fragmentFrame            = 0x24
	backlogFrame             = 0x25

	// maxFrameLength is the largest length field on the socket.
	maxFrameLength = 32769
)

// nameCache avoids an allocation for each name that recurs, as those of senders and groups do.
type nameCache [64]string

var nameSeed = maphash.MakeSeed()

func (c *nameCache) internName(name []byte) string {
	slot := &c[maphash.Bytes(nameSeed, name)%uint64(len(c))]
	if *slot != string(name) {
		*slot = string(name)
	}
	return *slot
}

// fieldReader consumes the fields of a frame's body. After a missing or invalid field, isInvalid stays true.
type fieldReader struct {
	rest      []byte
	isInvalid bool
	// names may be nil.
	names *nameCache
}

func (r *fieldReader) readBytes(byteCount uint64) []byte {
	if byteCount > uint64(len(r.rest)) {
		r.rest = nil
		r.isInvalid = true
		return nil
	}
	field := r.rest[:byteCount]
	r.rest = r.rest[byteCount:]
	return field
}

func (r *fieldReader) readUint8() uint8 {
	if field := r.readBytes(1); field != nil {
		return field[0]
	}
	return 0
}

func (r *fieldReader) readUint32() uint32 {
	if field := r.readBytes(4); field != nil {
		return binary.LittleEndian.Uint32(field)
	}
	return 0
}

func (r *fieldReader) readUint64() uint64 {
	if field := r.readBytes(8); field != nil {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}

func (r *fieldReader) readEnumeration(valueCount int) uint8 {
	value := r.readUint8()
	r.isInvalid = r.isInvalid || int(value) >= valueCount
	return value
}

func (r *fieldReader) readBool() bool { return r.readEnumeration(2) == 1 }

func (r *fieldReader) readName() string {
	name := r.readBytes(uint64(r.readUint8()))
	if r.names == nil {
		return string(name)
	}
	return r.names.internName(name)
}

func (r *fieldReader) readMember() Member {
	return Member{ConnectionID: r.readUint64(), IsSuspended: r.readBool(), Name: r.readName()}
}

func (r *fieldReader) readMembers(byteCount uint64) (members []Member) {
	list := fieldReader{rest: r.readBytes(byteCount)}
	for len(list.rest) > 0 {
		members = append(members, list.readMember())
	}
	r.isInvalid = r.isInvalid || list.isInvalid
	return members
}

func (r *fieldReader) readPrefix() Prefix {
	return Prefix{Text: r.readName(), ShardIndex: r.readUint32(), ShardCount: r.readUint32()}
}

func (r *fieldReader) checkFields(frameType byte) error {
	if r.isInvalid {
		return newProtocolError("a frame of type %#02x has a missing or invalid field", frameType)
	}
	return nil
}

// readMessage returns a message whose payload is a slice of the frame.
func (r *fieldReader) readMessage(generation uint64) *Message {
	// One allocation holds the message and the usual list of one group.
	storage := new(struct {
		message Message
		groups  [1]string
	})
	message := &storage.message
	message.Cursor = Cursor{generation, r.readUint64()}
	message.Sender = r.readMember()
	message.Service = Service(r.readEnumeration(len(serviceNames)))
	message.Groups = storage.groups[:0]
	for groupCount := r.readUint8(); groupCount > 0; groupCount-- {
		message.Groups = append(message.Groups, r.readName())
	}
	message.Payload = r.rest
	return message
}

func (r *fieldReader) readView() *View {
	view := &View{Cursor: Cursor{Position: r.readUint64(), Generation: r.readUint64()}}
	view.Cause = ViewCause(r.readEnumeration(len(viewCauseNames)))
	view.Group = r.readName()
	view.Changed = r.readMembers(uint64(r.readUint32()))
	view.Snapshot = r.readMembers(uint64(len(r.rest)))
	return view
}

// outcome tells which requests of an earlier connection have had an effect.
type outcome struct {
	isKnown         bool
	requestCount    uint64
	deniedSendCount uint64
}

type welcome struct {
	member            Member
	generation        uint64
	sendWindowBytes   uint64
	receiveLimitBytes uint64
	silenceTimeout    time.Duration
	capabilities      uint32
}

func (w *welcome) requireCapabilities(capabilities uint32) error {
	if w.capabilities&capabilities != capabilities {
		return newArgumentError("the daemon has no subscriptions and no resumption: upgrade it to 0.3.0")
	}
	return nil
}

// decodeAnswer decodes the type and the body of the daemon's first frame.
func decodeAnswer(frameType byte, body []byte) (welcome, error) {
	var answer welcome
	reader := fieldReader{rest: body}
	switch frameType {
	case welcomeFrame:
		answer.member.ConnectionID = reader.readUint64()
		answer.sendWindowBytes = uint64(reader.readUint32())
		answer.receiveLimitBytes = uint64(reader.readUint32())
		answer.silenceTimeout = time.Duration(reader.readUint32()) * time.Millisecond
		answer.member.Name = reader.readName()
		if hasGrant := len(reader.rest) > 0; hasGrant {
			answer.capabilities = reader.readUint32()
			answer.generation = reader.readUint64()
		}
	case rejectFrame:
		if reason := RejectReason(reader.readEnumeration(len(rejectReasonNames))); !reader.isInvalid {
			return answer, &RejectedError{reason, string(reader.rest)}
		}
	default:
		return answer, newProtocolError("the answer has the type %#02x, expected WELCOME or REJECT", frameType)
	}
	return answer, reader.checkFields(frameType)
}
