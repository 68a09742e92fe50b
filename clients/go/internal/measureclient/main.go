// Command measureclient times one operation, and prints the seconds. See "Interfaces" in docs/internals/benchmark.md.
//
// Usage: measureclient SOCKET_PATH go round-trip|send|receive|join AGREED|SAFE PAYLOAD_BYTES COUNT [resume]
package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"ordercast"
)

const group = "measure"

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func requireResult[T any](result T, err error) T {
	requireSuccess(err)
	return result
}

// client has the methods of a plain connection.
type client interface {
	Send(context.Context, ordercast.Service, []string, []byte) error
	Join(context.Context, string) error
	Receive(context.Context) (ordercast.Event, error)
	Close(context.Context) error
}

type resumingClient struct {
	*ordercast.ReconnectingConnection
}

func (c resumingClient) Send(ctx context.Context, service ordercast.Service, groups []string, payload []byte) error {
	_, err := c.ReconnectingConnection.Send(ctx, service, groups, payload)
	return err
}

func connectClient(ctx context.Context) client {
	options := []ordercast.Option{ordercast.WithSocketPath(os.Args[1]), ordercast.WithReceiveLimitBytes(64 << 20)}
	if len(os.Args) == 7 {
		return requireResult(ordercast.Connect(ctx, options...))
	}
	connection := requireResult(ordercast.NewReconnectingConnection(append(options, ordercast.WithResume(true))...))
	requireResult(connection.Receive(ctx))
	return resumingClient{connection}
}

// discardEvent receives one message or view. The other libraries' programs also free each event.
func discardEvent(ctx context.Context, connection client) {
	for {
		switch event := requireResult(connection.Receive(ctx)).(type) {
		case *ordercast.Message:
			event.Release()
			return
		case *ordercast.View:
			return
		}
	}
}

func main() {
	if len(os.Args) != 7 && len(os.Args) != 8 {
		log.Fatalf("there are %d arguments, expected 6 or 7", len(os.Args)-1)
	}
	operation, groups := os.Args[3], []string{group}
	service := map[string]ordercast.Service{"AGREED": ordercast.Agreed, "SAFE": ordercast.Safe}[os.Args[4]]
	payload := bytes.Repeat([]byte("x"), requireResult(strconv.Atoi(os.Args[5])))
	count := requireResult(strconv.Atoi(os.Args[6]))
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()

	connection := connectClient(ctx)
	if operation == "round-trip" || operation == "receive" {
		requireSuccess(connection.Join(ctx, group))
		discardEvent(ctx, connection)
	}
	start := time.Now()
	if operation == "send" || operation == "receive" {
		sender := connectClient(ctx)
		for index := 0; index < count; index++ {
			requireSuccess(sender.Send(ctx, service, groups, payload))
		}
		requireSuccess(sender.Close(ctx))
	}
	if operation == "receive" {
		start = time.Now()
	}
	for index := 0; index < count && operation == "join"; index++ {
		requireSuccess(connection.Join(ctx, group+"/"+strconv.Itoa(index)))
	}
	for index := 0; index < count && operation != "send"; index++ {
		if operation == "round-trip" {
			requireSuccess(connection.Send(ctx, service, groups, payload))
		}
		discardEvent(ctx, connection)
	}
	fmt.Println(time.Since(start).Seconds())
	requireSuccess(connection.Close(ctx))
}
