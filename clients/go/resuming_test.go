package ordercast

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func openResumingClient(daemon *mockDaemon) *ReconnectingConnection {
	connection, err := NewReconnectingConnection(WithSocketPath(daemon.socketPath), WithResume(true))
	requireError(daemon.t, err, nil)
	return connection
}

func startSend(daemon *mockDaemon, connection *ReconnectingConnection, payload []byte) <-chan error {
	return startCall(func() error {
		_, err := connection.Send(daemon.ctx, Agreed, testGroups, payload)
		return err
	})
}

func requireSend(peer *mockPeer, payload []byte) {
	peer.t.Helper()
	if frame := peer.readFrame(); !bytes.Equal(frame, appendSend(nil, Agreed, testGroups, payload)[lengthBytes:]) {
		peer.t.Fatalf("the frame starts with %.20q, expected a send of %.10q", frame, payload)
	}
}

func TestPartlyWrittenSendRestartsAfterTheResentOnes(t *testing.T) {
	daemon := startMockDaemon(t, 2<<20, testTimeout)
	connection := openResumingClient(daemon)
	for _, payload := range []string{"ordered", "resent"} {
		requireError(t, <-startSend(daemon, connection, []byte(payload)), nil)
	}
	largePayload := bytes.Repeat([]byte("x"), MaxPayloadBytes)
	sendResult := startSend(daemon, connection, largePayload)
	waitForState(t, connection.monitor, func() bool { return connection.channel.Load().isFrameIncomplete })
	(<-daemon.peers).connection.Close()

	peer := <-daemon.peers
	requireEqual(t, peer.readFrame()[0], byte(predecessorFrame))
	requestCount := binary.LittleEndian.AppendUint64(nil, 1)
	peer.writeBytes(encodeFrame(outcomeFrame, binary.LittleEndian.AppendUint64(requestCount, 0)))
	requireSend(peer, []byte("resent"))
	requireSend(peer, largePayload)
	requireError(t, <-sendResult, nil)
	peer.writeBytes(encodeCredit(1 << 30))
	requireError(t, connection.Close(daemon.ctx), nil)
}

func TestFlushFailsIfAnotherGoroutineReceivesTheUnknownOutcome(t *testing.T) {
	daemon := startMockDaemon(t, 2<<20, testTimeout)
	connection := openResumingClient(daemon)
	requireError(t, <-startSend(daemon, connection, nil), nil)
	flushResult := startCall(func() error { return connection.Flush(daemon.ctx) })
	peer := <-daemon.peers
	requireSend(peer, nil)
	requireEqual(t, peer.readFrame()[0], byte(flushFrame))
	// The flush cannot continue on the next connection until the slot is free.
	connection.monitor.requestSlot <- struct{}{}
	peer.connection.Close()
	receiveResult := startCall(func() error {
		for {
			event, err := connection.Receive(daemon.ctx)
			if _, isUnknown := event.(*OutcomeUnknown); isUnknown || err != nil {
				return err
			}
		}
	})
	(<-daemon.peers).writeBytes(encodeFrame(outcomeFrame, nil))
	requireError(t, <-receiveResult, nil)
	<-connection.monitor.requestSlot
	requireEqual(t, <-flushResult, error(&OutcomeUnknownError{SendRange{0, 1}}))
	requireError(t, connection.Close(daemon.ctx), nil)
}
