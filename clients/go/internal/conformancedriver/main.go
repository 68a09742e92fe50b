// Command conformancedriver runs one connection for the conformance suite, whose README.md specifies the commands.
package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"ordercast"
)

type command struct {
	Command            string
	SocketPath         *string `json:"socket_path"`
	Name               *string
	ReceiveOwnMessages bool `json:"receive_own_messages"`
	ReceiveLimitBytes  *int `json:"receive_limit_bytes"`
	Group              string
	Groups             []string
	Payload            string
	Service            string
	Timeout            *float64
	Lease              float64
	Resume             bool
	Start              string
	Targets            []target
	Prefix             target
}

// target is a group's name, or a prefix object.
type target struct{ ordercast.Target }

func (t *target) UnmarshalJSON(text []byte) error {
	var group ordercast.Group
	if json.Unmarshal(text, &group) == nil {
		t.Target = group
		return nil
	}
	var prefix struct {
		Prefix     string
		ShardIndex uint32 `json:"shard_index"`
		ShardCount uint32 `json:"shard_count"`
	}
	err := json.Unmarshal(text, &prefix)
	t.Target = ordercast.NewPrefix(prefix.Prefix).WithShard(prefix.ShardIndex, prefix.ShardCount)
	return err
}

// commonMethods are those that both connection types have.
type commonMethods interface {
	Join(context.Context, string) error
	Leave(context.Context, string) error
	Flush(context.Context) error
	Close(context.Context) error
	Receive(context.Context) (ordercast.Event, error)
	GetMembers(string) []ordercast.Member
	Subscribe(context.Context, ordercast.Start, ...ordercast.Target) error
	Unsubscribe(context.Context, ordercast.Prefix) error
	GetLastCursor() (ordercast.Cursor, bool)
}

type driver struct {
	connection   commonMethods
	plain        *ordercast.Connection
	reconnecting *ordercast.ReconnectingConnection
}

func convertSeconds(seconds float64) time.Duration { return time.Duration(seconds * 1e9) }

func (c *command) listOptions() []ordercast.Option {
	options := []ordercast.Option{ordercast.WithOwnMessages(c.ReceiveOwnMessages)}
	if c.SocketPath != nil {
		options = append(options, ordercast.WithSocketPath(*c.SocketPath))
	}
	if c.Name != nil {
		options = append(options, ordercast.WithName(*c.Name))
	}
	if c.ReceiveLimitBytes != nil {
		options = append(options, ordercast.WithReceiveLimitBytes(*c.ReceiveLimitBytes))
	}
	return append(options, ordercast.WithResume(c.Resume))
}

func (d *driver) sendMessage(ctx context.Context, c *command) (any, error) {
	payload, err := hex.DecodeString(c.Payload)
	service := map[string]ordercast.Service{"agreed": ordercast.Agreed, "safe": ordercast.Safe}[c.Service]
	switch {
	case err != nil:
		return nil, err
	case d.plain != nil && *c.Timeout == 0:
		return nil, d.plain.TrySend(service, c.Groups, payload)
	case d.plain != nil:
		return nil, d.plain.Send(ctx, service, c.Groups, payload)
	case *c.Timeout == 0:
		return d.reconnecting.TrySend(service, c.Groups, payload)
	default:
		return d.reconnecting.Send(ctx, service, c.Groups, payload)
	}
}

// observedContext reports that a call has begun to wait.
type observedContext struct {
	context.Context
	reportWait func()
}

func (c observedContext) Done() <-chan struct{} {
	c.reportWait()
	return c.Context.Done()
}

func (d *driver) flushBehindSend(ctx context.Context, group string) error {
	waitContext, reportWait := context.WithCancel(ctx)
	defer reportWait()
	go d.reconnecting.Send(observedContext{context.Background(), reportWait}, ordercast.Agreed, []string{group}, nil)
	<-waitContext.Done()
	return d.connection.Flush(ctx)
}

func (d *driver) subscribeToTargets(ctx context.Context, c *command) error {
	start, isKeyword := map[string]ordercast.Start{"now": ordercast.StartNow(), "oldest": ordercast.StartOldest()}[c.Start]
	if !isKeyword {
		cursor, err := ordercast.ParseCursor(c.Start)
		if err != nil {
			return err
		}
		start = ordercast.StartAfter(cursor)
	}
	var targets []ordercast.Target
	for _, target := range c.Targets {
		targets = append(targets, target.Target)
	}
	return d.connection.Subscribe(ctx, start, targets...)
}

func (d *driver) runCommand(c *command) (result any, err error) {
	ctx := context.Background()
	if c.Command == "receive" && *c.Timeout == 0 {
		// With a context that is already done, Receive does not even return a queued event.
		*c.Timeout = 0.02
	}
	if c.Timeout != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, convertSeconds(*c.Timeout))
		defer cancel()
	}
	switch c.Command {
	case "connect":
		if d.plain, err = ordercast.Connect(ctx, c.listOptions()...); err != nil {
			return nil, err
		}
		d.connection = d.plain
		return formatMember(d.plain.GetMember()), nil
	case "open":
		d.reconnecting, err = ordercast.NewReconnectingConnection(c.listOptions()...)
		d.connection = d.reconnecting
		return nil, err
	case "set_socket_variable":
		return nil, os.Setenv("ORDERCAST_SOCKET", *c.SocketPath)
	case "send":
		return d.sendMessage(ctx, c)
	case "join":
		return nil, d.connection.Join(ctx, c.Group)
	case "leave":
		return nil, d.connection.Leave(ctx, c.Group)
	case "subscribe":
		return nil, d.subscribeToTargets(ctx, c)
	case "unsubscribe":
		return nil, d.connection.Unsubscribe(ctx, c.Prefix.Target.(ordercast.Prefix))
	case "get_last_cursor":
		if cursor, hasCursor := d.connection.GetLastCursor(); hasCursor {
			return cursor.String(), nil
		}
		return nil, nil
	case "flush":
		return nil, d.connection.Flush(ctx)
	case "flush_behind_send":
		return nil, d.flushBehindSend(ctx, c.Group)
	case "close":
		return nil, d.connection.Close(ctx)
	case "receive":
		event, err := d.connection.Receive(ctx)
		return formatEvent(event), err
	case "get_members":
		if members := d.connection.GetMembers(c.Group); members != nil {
			return formatMembers(members), nil
		}
		return nil, nil
	case "join_election":
		return nil, d.reconnecting.JoinElection(ctx, *c.Name, convertSeconds(c.Lease))
	case "leave_election":
		return nil, d.reconnecting.LeaveElection(ctx, *c.Name)
	case "get_fencing_token":
		if token, isLeader := d.reconnecting.GetFencingToken(*c.Name); isLeader {
			return token, nil
		}
		return nil, nil
	}
	return nil, fmt.Errorf("the command %q is unknown", c.Command)
}

func main() {
	var d driver
	decoder, encoder := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for {
		var c command
		if err := decoder.Decode(&c); err == io.EOF {
			return
		} else if err != nil {
			log.Fatal(err)
		}
		result, err := d.runCommand(&c)
		reply := object{"result": result}
		if err != nil {
			reply = formatError(err)
		}
		if err := encoder.Encode(reply); err != nil {
			log.Fatal(err)
		}
	}
}
