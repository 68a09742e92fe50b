package ordercast

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"syscall"
	"time"
)

// dialRetryInterval applies while the listener's backlog is full, whose end no readiness event reports.
const dialRetryInterval = 10 * time.Millisecond

// openChannel connects and registers a client.
func openChannel(ctx context.Context, o *options, notifier *notifier) (*channel, error) {
	ctx, cancel := context.WithTimeout(ctx, o.connectTimeout)
	defer cancel()
	socketPath := o.socketPath
	if o.prefersServiceSocket && hasServiceDirectory() {
		socketPath = serviceSocketPath
	}
	connection, err := dialSocket(ctx, socketPath)
	if err != nil {
		return nil, &ConnectError{socketPath, err}
	}
	var answer welcome
	exchangeResult := make(chan error, 1)
	go func() {
		var err error
		answer, err = exchangeFrames(connection, encodeHello(o))
		exchangeResult <- err
	}()
	select {
	case err = <-exchangeResult:
	case <-ctx.Done():
		err = &ConnectError{socketPath, ctx.Err()}
	}
	var socket *socket
	if err == nil {
		// Not a divisor of the timeout: the jitter of the timer would then delay the report by one interval.
		socket, err = newSocket(connection, notifier, answer.silenceTimeout*2/17+time.Millisecond)
	}
	if err != nil {
		connection.Close()
		return nil, err
	}
	return newChannel(socket, answer, o.tracksViews), nil
}

func dialSocket(ctx context.Context, socketPath string) (*net.UnixConn, error) {
	for {
		connection, err := new(net.Dialer).DialContext(ctx, "unix", socketPath)
		switch {
		case err == nil:
			return connection.(*net.UnixConn), nil
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case !errors.Is(err, syscall.EAGAIN):
			// The outer error only repeats the path.
			return nil, errors.Unwrap(err)
		}
		time.Sleep(dialRetryInterval)
	}
}

// exchangeFrames reads exactly one frame, because a descriptor can accompany later bytes.
func exchangeFrames(connection *net.UnixConn, hello []byte) (welcome, error) {
	// A daemon at its descriptor limit rejects and closes without reading. Its answer is still readable.
	_, _ = connection.Write(hello)
	var header [headerBytes]byte
	if _, err := io.ReadFull(connection, header[:]); err != nil {
		return welcome{}, ErrDaemonLost
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length < 1 || length > maxFrameLength {
		return welcome{}, newProtocolError("the answer's length is %d, expected 1 to %d", length, maxFrameLength)
	}
	body := make([]byte, length-1)
	if _, err := io.ReadFull(connection, body); err != nil {
		return welcome{}, ErrDaemonLost
	}
	return decodeAnswer(header[lengthBytes], body)
}
