package ordercast

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"
)

const testTimeout = time.Minute

// mockDaemon accepts connections, whose frames the test reads and writes.
type mockDaemon struct {
	t          *testing.T
	ctx        context.Context
	socketPath string
	welcome    welcome
	peers      chan *mockPeer
}

type mockPeer struct {
	t          *testing.T
	connection net.Conn
}

func startMockDaemon(t *testing.T, sendWindowBytes uint64, silenceTimeout time.Duration) *mockDaemon {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(cancel)
	answer := welcome{Member{ConnectionID: 1, Name: "c@mock"}, 7, sendWindowBytes, 4096, silenceTimeout, ^uint32(0)}
	// The mock applies no receive window.
	answer.capabilities &^= capabilityReceiveWindow
	daemon := &mockDaemon{t, ctx, filepath.Join(t.TempDir(), "s"), answer, make(chan *mockPeer, 16)}
	listener, err := net.Listen("unix", daemon.socketPath)
	requireError(t, err, nil)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			peer := &mockPeer{t, connection}
			connection.SetDeadline(time.Now().Add(testTimeout))
			peer.readFrame()
			peer.writeBytes(encodeWelcome(answer))
			daemon.peers <- peer
		}
	}()
	return daemon
}

func (d *mockDaemon) connectClient() (*Connection, *mockPeer) {
	connection, err := Connect(d.ctx, WithSocketPath(d.socketPath))
	requireError(d.t, err, nil)
	peer := <-d.peers
	d.t.Cleanup(func() {
		peer.connection.Close()
		connection.Close(d.ctx)
	})
	return connection, peer
}

// readFrame returns the type and the body, or nil at the end of the stream.
func (p *mockPeer) readFrame() []byte {
	var length uint32
	if binary.Read(p.connection, binary.LittleEndian, &length) != nil {
		return nil
	}
	frame := make([]byte, length)
	if _, err := io.ReadFull(p.connection, frame); err != nil {
		return nil
	}
	return frame
}

func (p *mockPeer) writeBytes(bytes []byte) {
	if _, err := p.connection.Write(bytes); err != nil {
		p.t.Errorf("the mock daemon cannot write: %v", err)
	}
}

func encodeWelcome(answer welcome) []byte {
	body := binary.LittleEndian.AppendUint64(nil, answer.member.ConnectionID)
	body = binary.LittleEndian.AppendUint32(body, uint32(answer.sendWindowBytes))
	body = binary.LittleEndian.AppendUint32(body, uint32(answer.receiveLimitBytes))
	body = binary.LittleEndian.AppendUint32(body, uint32(answer.silenceTimeout.Milliseconds()))
	body = binary.LittleEndian.AppendUint32(appendName(body, answer.member.Name), answer.capabilities)
	return encodeFrame(welcomeFrame, binary.LittleEndian.AppendUint64(body, answer.generation))
}

func encodeCredit(confirmedBytes uint64) []byte {
	return encodeFrame(creditFrame, append(binary.LittleEndian.AppendUint64(nil, confirmedBytes), 0))
}

func encodeMessage(payload []byte) []byte {
	body := appendName(make([]byte, 8+8+1), "s@mock")
	return encodeFrame(messageFrame, append(body, appendSend(nil, Agreed, []string{"g"}, payload)[headerBytes:]...))
}

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("the error is %v, expected %v", err, expected)
	}
}

func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

// waitForState waits until condition, which runs with the monitor's mutex, holds.
func waitForState(t *testing.T, m *monitor, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		m.mutex.Lock()
		isSatisfied := condition()
		m.mutex.Unlock()
		if isSatisfied {
			return
		}
	}
	t.Fatalf("the condition did not hold within %v", testTimeout)
}
