package ordercast

// The client's frames and their limits, as docs/internals/client-protocol.md specifies them.

import (
	"encoding/binary"
	"strings"
	"unicode/utf8"
)

// The limits of a request.
const (
	MaxPayloadBytes    = 1 << 20
	MaxGroupsPerSend   = 64
	MaxGroupNameBytes  = 255
	MaxClientNameBytes = 64
)

const (
	helloFrame        = 0x01
	sendFrame         = 0x03
	joinFrame         = 0x04
	leaveFrame        = 0x05
	flushFrame        = 0x06
	subscribeFrame    = 0x07
	unsubscribeFrame  = 0x08
	predecessorFrame  = 0x09
	windowFrame       = 0x0a
	trackedLeaveFrame = 0x0b
	resubscribeFrame  = 0x0c

	protocolVersion      = 1
	socketTransport      = 0
	lengthBytes          = 4
	leaveIDBytes         = 8
	headerBytes          = lengthBytes + 1
	requestOverheadBytes = 128
)

const (
	capabilityDenials       = 1 << 0
	capabilityClaims        = 1 << 1
	capabilitySingleProcess = 1 << 2
	capabilityBacklog       = 1 << 3
	capabilityBacklogFile   = 1 << 4
	capabilityTail          = 1 << 5
	capabilityGrant         = 1 << 6
	capabilitySubscriptions = 1 << 7
	capabilityResending     = 1 << 8
	capabilityLeaseDenials  = 1 << 9
	capabilityReceiveWindow = 1 << 10
	capabilityLeftTargets   = 1 << 11

	plainCapabilities = capabilityDenials | capabilitySingleProcess | capabilityBacklog | capabilityBacklogFile |
		capabilityTail | capabilityGrant | capabilitySubscriptions | capabilityReceiveWindow
)

func appendHeader(output []byte, frameType byte, bodyBytes int) []byte {
	return append(binary.LittleEndian.AppendUint32(output, uint32(1+bodyBytes)), frameType)
}

func appendName(output []byte, name string) []byte {
	return append(append(output, byte(len(name))), name...)
}

func encodeFrame(frameType byte, body []byte) []byte {
	return append(appendHeader(make([]byte, 0, headerBytes+len(body)), frameType, len(body)), body...)
}

func encodeHello(o *options) []byte {
	var ownMessagesFlag byte
	if o.receivesOwnMessages {
		ownMessagesFlag = 1
	}
	body := binary.LittleEndian.AppendUint32(nil, protocolVersion)
	body = append(body, socketTransport, ownMessagesFlag)
	body = binary.LittleEndian.AppendUint32(body, o.receiveLimitBytes)
	body = appendName(body, o.name)
	return encodeFrame(helloFrame, binary.LittleEndian.AppendUint32(body, o.capabilities))
}

// appendSend requires arguments that have passed checkMessage.
func appendSend(output []byte, service Service, groups []string, payload []byte) []byte {
	bodyBytes := 2 + len(payload)
	for _, group := range groups {
		bodyBytes += 1 + len(group)
	}
	output = append(appendHeader(output, sendFrame, bodyBytes), byte(service), byte(len(groups)))
	for _, group := range groups {
		output = appendName(output, group)
	}
	return append(output, payload...)
}

func checkMessage(service Service, groups []string, payload []byte) error {
	switch {
	case service != Agreed && service != Safe:
		return newArgumentError("the service is %d, expected Agreed or Safe", service)
	case len(groups) < 1 || len(groups) > MaxGroupsPerSend:
		return newArgumentError("the number of groups is %d, expected 1 to %d", len(groups), MaxGroupsPerSend)
	case len(payload) > MaxPayloadBytes:
		return newArgumentError("the payload has %d bytes, expected at most %d", len(payload), MaxPayloadBytes)
	}
	for _, group := range groups {
		if err := checkName("the group name", group, MaxGroupNameBytes); err != nil {
			return err
		}
		// Nobody can join such a name, so a malformed address would silently reach no one.
		if group[0] == '@' && !isDirectAddress(group) {
			return newArgumentError("%q is not a direct address, expected @16_LOWER_CASE_HEX_DIGITS@DAEMON_NAME", group)
		}
	}
	return nil
}

func isDirectAddress(name string) bool {
	connectionID, _, hasDaemonName := strings.Cut(name[1:], "@")
	return hasDaemonName && len(connectionID) == 16 && strings.Trim(connectionID, "0123456789abcdef") == ""
}

func checkJoinableGroup(group string) error {
	if strings.HasPrefix(group, "@") {
		return newArgumentError("%q is no group: '@' starts a direct address", group)
	}
	return checkName("the group name", group, MaxGroupNameBytes)
}

func checkName(description, name string, maxBytes int) error {
	if len(name) < 1 || len(name) > maxBytes {
		return newArgumentError("%s has %d bytes, expected 1 to %d", description, len(name), maxBytes)
	}
	if !utf8.ValidString(name) {
		return newArgumentError("%s %q is not UTF-8", description, name)
	}
	return nil
}
