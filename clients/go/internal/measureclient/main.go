// Command measureclient times one operation, and prints the seconds. See "Interfaces" in docs/benchmark.md.
//
// Usage: measureclient SOCKET_PATH go round-trip|send|receive|join AGREED|SAFE PAYLOAD_BYTES COUNT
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

func main() {
	if len(os.Args) != 7 {
		log.Fatalf("there are %d arguments, expected 6", len(os.Args)-1)
	}
	socketOption, operation, groups := ordercast.WithSocketPath(os.Args[1]), os.Args[3], []string{group}
	service := map[string]ordercast.Service{"AGREED": ordercast.Agreed, "SAFE": ordercast.Safe}[os.Args[4]]
	payload := bytes.Repeat([]byte("x"), requireResult(strconv.Atoi(os.Args[5])))
	count := requireResult(strconv.Atoi(os.Args[6]))
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()

	connection := requireResult(ordercast.Connect(ctx, socketOption, ordercast.WithReceiveLimitBytes(64<<20)))
	if operation == "round-trip" || operation == "receive" {
		requireSuccess(connection.Join(ctx, group))
		requireResult(connection.Receive(ctx))
	}
	start := time.Now()
	if operation == "send" || operation == "receive" {
		sender := requireResult(ordercast.Connect(ctx, socketOption))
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
		// The other libraries' programs also free each event.
		if message, isMessage := requireResult(connection.Receive(ctx)).(*ordercast.Message); isMessage {
			message.Release()
		}
	}
	fmt.Println(time.Since(start).Seconds())
	requireSuccess(connection.Close(ctx))
}
