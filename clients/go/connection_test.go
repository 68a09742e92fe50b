package ordercast

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"runtime"
	"strings"
	"testing"
	"time"
)

var testGroups = []string{"g"}

// waitForQueuedRequests waits until requestCount goroutines are blocked on the request slot.
func waitForQueuedRequests(t *testing.T, m *monitor, requestCount int) {
	buffer := make([]byte, 1<<20)
	waitForState(t, m, func() bool {
		blockedCount := 0
		for _, stack := range strings.Split(string(buffer[:runtime.Stack(buffer, true)]), "\n\n") {
			if strings.Contains(stack, "[select") && strings.Contains(stack, "acquireSlot") {
				blockedCount++
			}
		}
		return blockedCount == requestCount
	})
}

// blockSend fills a send window of 1 byte, and starts a second send, which waits.
func blockSend(ctx context.Context, t *testing.T, connection *Connection) <-chan error {
	requireError(t, connection.Send(ctx, Agreed, testGroups, []byte{0}), nil)
	result := startCall(func() error { return connection.Send(ctx, Agreed, testGroups, []byte{1}) })
	waitForState(t, connection.monitor, func() bool { return connection.monitor.refusal.err != nil })
	return result
}

func startIncompleteSend(ctx context.Context, t *testing.T, connection *Connection) <-chan error {
	requireError(t, connection.channel.socket.connection.SetWriteBuffer(64<<10), nil)
	result := startCall(func() error { return connection.Send(ctx, Agreed, testGroups, make([]byte, MaxPayloadBytes)) })
	waitForState(t, connection.monitor, func() bool { return connection.channel.isFrameIncomplete })
	return result
}

func TestWaitingRequestsKeepCallOrder(t *testing.T) {
	daemon := startMockDaemon(t, 1, time.Hour)
	connection, peer := daemon.connectClient()
	results := []<-chan error{blockSend(daemon.ctx, t, connection)}
	for index := 2; index < 20; index++ {
		name := []byte{byte(index)}
		results = append(results, startCall(func() error {
			if name[0]%2 == 0 {
				return connection.Join(daemon.ctx, string(name))
			}
			return connection.Send(daemon.ctx, Agreed, testGroups, name)
		}))
		waitForQueuedRequests(t, connection.monitor, index-1)
	}
	requireError(t, connection.TrySend(Agreed, testGroups, nil), ErrRefused)
	confirmedBytes := 0
	for index := 0; index < 20; index++ {
		frame := peer.readFrame()
		if lastByte := frame[len(frame)-1]; int(lastByte) != index {
			t.Fatalf("request %d is at index %d", lastByte, index)
		}
		confirmedBytes += requestOverheadBytes + len(frame) - 1
		peer.writeBytes(encodeCredit(uint64(confirmedBytes)))
	}
	for _, result := range results {
		requireError(t, <-result, nil)
	}
}

func TestCanceledSendIsNeverWritten(t *testing.T) {
	daemon := startMockDaemon(t, 1, time.Hour)
	connection, peer := daemon.connectClient()
	ctx, cancel := context.WithCancel(daemon.ctx)
	result := blockSend(ctx, t, connection)
	cancel()
	requireError(t, <-result, context.Canceled)
	peer.writeBytes(encodeCredit(1000))
	requireError(t, connection.Send(ctx, Agreed, testGroups, []byte{2}), context.Canceled)
	requireError(t, connection.Send(daemon.ctx, Agreed, testGroups, []byte{3}), nil)
	if payloads := []byte{peer.readFrame()[5], peer.readFrame()[5]}; !bytes.Equal(payloads, []byte{0, 3}) {
		t.Fatalf("the payloads are %v, expected [0 3]", payloads)
	}
}

func TestIncompleteSendOutlastsItsContextAndDoesNotBlockReceive(t *testing.T) {
	daemon := startMockDaemon(t, 1<<30, time.Hour)
	connection, peer := daemon.connectClient()
	ctx, cancel := context.WithCancel(daemon.ctx)
	sendResult := startIncompleteSend(ctx, t, connection)
	cancel()
	peer.writeBytes(encodeMessage(nil))
	_, err := connection.Receive(daemon.ctx)
	requireError(t, err, nil)
	closeResult := startCall(func() error { return connection.Close(daemon.ctx) })
	waitForState(t, connection.monitor, func() bool { return connection.monitor.isClosed })
	if frame := peer.readFrame(); len(frame) != 5+MaxPayloadBytes {
		t.Fatalf("the frame has %d bytes, expected %d", len(frame), 5+MaxPayloadBytes)
	}
	requireError(t, <-sendResult, nil)
	if frame := peer.readFrame(); len(frame) == 0 || frame[0] != flushFrame {
		t.Fatalf("the frame is %v, expected a FLUSH for the completed send", frame)
	}
	peer.connection.Close()
	requireError(t, <-closeResult, ErrDaemonLost)
}

func TestIncompleteSendFailsIfTheDaemonIsSilent(t *testing.T) {
	daemon := startMockDaemon(t, 1<<30, 200*time.Millisecond)
	connection, peer := daemon.connectClient()
	requireError(t, <-startIncompleteSend(daemon.ctx, t, connection), ErrDaemonSilent)
	if frame := peer.readFrame(); frame != nil {
		t.Fatal("the daemon has received a complete frame")
	}
}

func TestCloseEndsTheWaitsOfOtherGoroutines(t *testing.T) {
	daemon := startMockDaemon(t, 1, time.Hour)
	connection, peer := daemon.connectClient()
	sendResult := blockSend(daemon.ctx, t, connection)
	receiveResult := startCall(func() error {
		_, err := connection.Receive(daemon.ctx)
		return err
	})
	closeResult := startCall(func() error { return connection.Close(daemon.ctx) })
	requireError(t, <-sendResult, ErrClosed)
	requireError(t, <-receiveResult, ErrClosed)
	peer.writeBytes(encodeCredit(1000))
	requireError(t, <-closeResult, nil)
	requireError(t, connection.Close(daemon.ctx), ErrClosed)
}

func TestFlushBehindUnreadEventsFailsUnlessTheyAreReceived(t *testing.T) {
	daemon := startMockDaemon(t, 1<<30, time.Hour)
	connection, peer := daemon.connectClient()
	requireError(t, connection.Send(daemon.ctx, Agreed, testGroups, nil), nil)
	const messageCount = 100
	go peer.writeBytes(append(bytes.Repeat(encodeMessage(make([]byte, 5000)), messageCount), encodeCredit(1000)...))
	requireError(t, connection.Flush(daemon.ctx), ErrReceiveBufferFull)
	if queuedBytes := connection.channel.queuedBytes; queuedBytes > daemon.welcome.receiveLimitBytes+readBytes {
		t.Fatalf("%d bytes are queued", queuedBytes)
	}
	flushResult := startCall(func() error { return connection.Flush(daemon.ctx) })
	for index := 0; index < messageCount; index++ {
		_, err := connection.Receive(daemon.ctx)
		requireError(t, err, nil)
	}
	requireError(t, <-flushResult, nil)
}

func TestCanceledReceiveTakesNoEvent(t *testing.T) {
	daemon := startMockDaemon(t, 1, time.Hour)
	connection, peer := daemon.connectClient()
	peer.writeBytes(append(encodeMessage(nil), encodeFrame(0x7f, nil)...))
	ctx, cancel := context.WithCancel(daemon.ctx)
	cancel()
	_, err := connection.Receive(ctx)
	requireError(t, err, context.Canceled)
	for _, expected := range []error{nil, ErrProtocol, ErrProtocol} {
		_, err := connection.Receive(daemon.ctx)
		requireError(t, err, expected)
	}
}

func TestInvalidArgumentsAreNotWritten(t *testing.T) {
	daemon := startMockDaemon(t, 1<<30, time.Hour)
	connection, peer := daemon.connectClient()
	_, nameError := Connect(daemon.ctx, WithName("\xff"))
	_, limitError := Connect(daemon.ctx, WithReceiveLimitBytes(0))
	for _, err := range []error{
		nameError,
		limitError,
		connection.Join(daemon.ctx, "\xff"),
		connection.TrySend(Agreed, []string{"\xff"}, nil),
		connection.TrySend(Service(2), testGroups, nil),
	} {
		requireError(t, err, ErrInvalidArgument)
	}
	requireError(t, connection.Close(daemon.ctx), nil)
	if frame := peer.readFrame(); frame != nil {
		t.Fatalf("the daemon has received %v", frame)
	}
}

func TestWaitingSendDoesNotMoveToTheNextConnection(t *testing.T) {
	daemon := startMockDaemon(t, 1, time.Hour)
	connection, err := NewReconnectingConnection(WithSocketPath(daemon.socketPath))
	requireError(t, err, nil)
	receiveEvent := func() Event {
		event, err := connection.Receive(daemon.ctx)
		requireError(t, err, nil)
		return event
	}
	sendMessage := func() error {
		_, err := connection.Send(daemon.ctx, Agreed, testGroups, nil)
		return err
	}
	_ = receiveEvent().(*Connected)
	requireError(t, sendMessage(), nil)
	// As if an earlier request were descheduled while it has the slot.
	connection.monitor.requestSlot <- struct{}{}
	result := startCall(sendMessage)
	waitForQueuedRequests(t, connection.monitor, 1)
	(<-daemon.peers).connection.Close()
	if loss := receiveEvent().(*ConnectionLost); loss.UnknownSends != (SendRange{0, 1}) {
		t.Fatalf("the unknown sends are %v, expected {0 1}", loss.UnknownSends)
	}
	_ = receiveEvent().(*Connected)
	<-connection.monitor.requestSlot
	requireError(t, <-result, ErrNotConnected)

	// That error does not report the end of the new connection.
	requireError(t, sendMessage(), nil)
	(<-daemon.peers).connection.Close()
	requireError(t, connection.Close(daemon.ctx), ErrDaemonLost)
}

func TestCloseReleasesGoroutinesAndTheSpareDescriptor(t *testing.T) {
	daemon := startMockDaemon(t, 1<<30, time.Hour)
	connection, _ := daemon.connectClient()
	result := startIncompleteSend(daemon.ctx, t, connection)
	ctx, cancel := context.WithCancel(daemon.ctx)
	cancel()
	requireError(t, connection.Close(ctx), context.Canceled)
	requireError(t, <-result, ErrClosed)
	buffer := make([]byte, 1<<20)
	waitForState(t, connection.monitor, func() bool {
		return !bytes.Contains(buffer[:runtime.Stack(buffer, true)], []byte("(*socket).watch"))
	})
	if spareDescriptor.file != nil {
		t.Fatal("the spare descriptor is open")
	}
}

func TestConnectErrorHasThePathAndTheCause(t *testing.T) {
	socketPath := t.TempDir() + "/missing"
	_, err := Connect(context.Background(), WithSocketPath(socketPath))
	var connectError *ConnectError
	if !errors.As(err, &connectError) || connectError.SocketPath != socketPath {
		t.Fatalf("the error is %v, expected a ConnectError for %s", err, socketPath)
	}
	requireError(t, err, fs.ErrNotExist)
}
