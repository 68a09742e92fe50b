package ordercast

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const serviceSocketPath = "/run/ordercast/ordercast.sock"

// Option sets a parameter of a new connection.
type Option func(*options) error

type options struct {
	socketPath          string
	name                string
	receiveLimitBytes   uint32
	receivesOwnMessages bool
	tracksViews         bool
	resumes             bool
	connectTimeout      time.Duration
	capabilities        uint32
	// prefersServiceSocket is whether socketPath applies only until a daemon's first start creates the service's directory.
	prefersServiceSocket bool
}

// WithSocketPath sets the daemon's socket. The default is [GetDefaultSocketPath]. A connection reads the environment
// once, and looks for /run/ordercast at each attempt to connect.
func WithSocketPath(socketPath string) Option {
	return func(o *options) error {
		if socketPath == "" {
			return newArgumentError("the socket path is empty")
		}
		o.socketPath = socketPath
		return nil
	}
}

// WithName sets the client name: 1 to 64 bytes of UTF-8 without '@', unique among the daemon's open connections.
// By default it is generated.
func WithName(name string) Option {
	return func(o *options) error {
		if strings.Contains(name, "@") {
			return newArgumentError("the client name %q contains '@'", name)
		}
		o.name = name
		return checkName("the client name", name, MaxClientNameBytes)
	}
}

// WithReceiveLimitBytes sets the size of the unread events above which the daemon disconnects this client as a slow
// reader. The daemon chooses the default, and lowers a value above its max_receive_limit_bytes.
func WithReceiveLimitBytes(limitBytes int) Option {
	return func(o *options) error {
		if limitBytes < 1 {
			return newArgumentError("the receive limit is %d bytes, expected at least 1", limitBytes)
		}
		o.receiveLimitBytes = uint32(math.Min(float64(limitBytes), math.MaxUint32))
		return nil
	}
}

// WithOwnMessages sets whether the connection receives the messages that it sends to its own groups. The default is
// true.
func WithOwnMessages(isEnabled bool) Option {
	return func(o *options) error {
		o.receivesOwnMessages = isEnabled
		return nil
	}
}

// WithViewTracking sets whether the library maintains [Connection.GetMembers], at the cost of a map entry for each
// member of each joined group. The default is true.
func WithViewTracking(isEnabled bool) Option {
	return func(o *options) error {
		o.tracksViews = isEnabled
		return nil
	}
}

// WithResume sets whether a [ReconnectingConnection] replays the messages that it has missed, and resends exactly once
// those that were not ordered. The default is false.
//
// With it, Send, Flush and Close connect too, so a program need not receive. Nothing resends in the background: call
// Flush before a long pause. Only [HistoryUnavailable] and [OutcomeUnknown] report a loss.
func WithResume(isEnabled bool) Option {
	return func(o *options) error {
		o.resumes = isEnabled
		return nil
	}
}

// WithConnectTimeout sets how long one attempt to connect waits for the daemon. The default is 10 s.
func WithConnectTimeout(timeout time.Duration) Option {
	return func(o *options) error {
		if timeout <= 0 {
			return newArgumentError("the connect timeout is %v, expected more than 0", timeout)
		}
		o.connectTimeout = timeout
		return nil
	}
}

// GetDefaultSocketPath returns the socket that a daemon and its clients use unless they are given one. It is the first
// that applies of $ORDERCAST_SOCKET, /run/ordercast/ordercast.sock if that directory exists,
// $XDG_RUNTIME_DIR/ordercast.sock and $HOME/.ordercast.sock.
func GetDefaultSocketPath() string {
	if path := os.Getenv("ORDERCAST_SOCKET"); path != "" {
		return path
	}
	if hasServiceDirectory() {
		return serviceSocketPath
	}
	if directory := os.Getenv("XDG_RUNTIME_DIR"); directory != "" {
		return filepath.Join(directory, "ordercast.sock")
	}
	if directory := os.Getenv("HOME"); directory != "" {
		return filepath.Join(directory, ".ordercast.sock")
	}
	return serviceSocketPath
}

func hasServiceDirectory() bool {
	_, err := os.Stat(filepath.Dir(serviceSocketPath))
	return err == nil
}

func applyOptions(list []Option) (options, error) {
	result := options{
		receivesOwnMessages: true,
		tracksViews:         true,
		connectTimeout:      10 * time.Second,
		capabilities:        plainCapabilities,
	}
	for _, option := range list {
		if err := option(&result); err != nil {
			return options{}, err
		}
	}
	if result.socketPath == "" {
		result.socketPath, result.prefersServiceSocket = GetDefaultSocketPath(), os.Getenv("ORDERCAST_SOCKET") == ""
	}
	return result, nil
}
