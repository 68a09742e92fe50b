package ordercast

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"
)

const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
)

// connector makes attempts to connect, with exponential backoff. Each runs in a goroutine, because it outlasts the
// context of the Receive that starts it.
type connector struct {
	options    options
	notifier   *notifier
	retryDelay time.Duration
	retryAt    time.Time
	// result and cancelAttempt are nil between attempts.
	result        chan attemptResult
	cancelAttempt context.CancelFunc
}

type attemptResult struct {
	channel *channel
	err     error
}

func drawRandomID() (id uint64, err error) {
	if err = binary.Read(rand.Reader, binary.LittleEndian, &id); err != nil {
		return 0, fmt.Errorf("ordercast: cannot generate a random id: %w", err)
	}
	return id, nil
}

func newConnector(o options, notifier *notifier) (connector, error) {
	o.capabilities |= capabilityClaims | capabilityLeaseDenials
	if o.resumes {
		o.capabilities |= capabilityResending | capabilityLeftTargets
	}
	if o.name == "" {
		// The daemon orders a connection after the previous one of its name. A name that it generates differs each time.
		id, err := drawRandomID()
		if err != nil {
			return connector{}, err
		}
		o.name = fmt.Sprintf("client-%016x", id)
	}
	return connector{options: o, notifier: notifier, retryDelay: minRetryDelay}, nil
}

// pollAttempt returns the result of an attempt that has ended, or errPending.
func (c *connector) pollAttempt() (*channel, error) {
	if c.result == nil && !time.Now().Before(c.retryAt) {
		c.startAttempt()
	}
	select {
	case result := <-c.result:
		c.cancelAttempt()
		c.result = nil
		if result.err == nil {
			c.retryDelay = minRetryDelay
		} else {
			c.scheduleAttempt()
		}
		return result.channel, result.err
	default:
		return nil, errPending
	}
}

func (c *connector) startAttempt() {
	ctx, cancel := context.WithCancel(context.Background())
	c.cancelAttempt = cancel
	c.result = make(chan attemptResult, 1)
	go func(result chan<- attemptResult) {
		channel, err := openChannel(ctx, &c.options, c.notifier)
		result <- attemptResult{channel, err}
		c.notifier.notifyWaiters()
	}(c.result)
}

func (c *connector) scheduleAttempt() {
	c.retryAt = time.Now().Add(c.retryDelay)
	time.AfterFunc(c.retryDelay, c.notifier.notifyWaiters)
	if c.retryDelay *= 2; c.retryDelay > maxRetryDelay {
		c.retryDelay = maxRetryDelay
	}
}

// stopAttempt returns once the attempt has no open socket.
func (c *connector) stopAttempt() {
	if c.result == nil {
		return
	}
	c.cancelAttempt()
	if result := <-c.result; result.err == nil {
		result.channel.endConnection(ErrClosed)
	}
	c.result = nil
}
