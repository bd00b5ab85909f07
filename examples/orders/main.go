// Orders has a producer and a consumer, in the three ways that most programs use a log.
//
//	switchyard log create orders
//	go run ./examples/orders 127.0.0.1:7400
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/switchyard-log/switchyard/client"
)

// produce appends many entries in order, without waiting for each.
func produce(ctx context.Context, orders *client.Log, entries [][]byte) error {
	w := orders.NewWriter()
	defer w.Close()
	for _, entry := range entries {
		if err := w.Send(ctx, client.Batch{Entries: [][]byte{entry}}, nil); err != nil {
			return err
		}
	}
	return w.Flush(ctx) // It succeeds only if every entry has landed.
}

// A place is how far a consumer has come. A real one saves it together with its own state.
type place struct{ next, segmentID uint64 }

// consume hands each entry to handle, from a place on, and waits for more until one of them fails.
func consume(ctx context.Context, orders *client.Log, at place, handle func([]byte, place) error) error {
	for entry, err := range orders.Read(ctx, client.From(at.next), client.AfterSegment(at.segmentID), client.Follow()) {
		if err != nil {
			return err
		}
		if err := handle(entry.Data, place{entry.Position + 1, entry.SegmentID}); err != nil {
			return err
		}
	}
	return nil
}

// appendIfUnchanged appends only if nobody has since the caller read the log up to tail.
func appendIfUnchanged(ctx context.Context, orders *client.Log, tail uint64, entry []byte) (won bool, _ error) {
	w := orders.NewWriter()
	defer w.Close()
	_, err := w.Append(ctx, client.Batch{Entries: [][]byte{entry}, ExpectTail: &tail})
	if errors.Is(err, client.ErrWrongTail) {
		return false, nil // Read the newer entries, and decide again.
	}
	return err == nil, err
}

func run(ctx context.Context, orders *client.Log) error {
	if _, err := appendIfUnchanged(ctx, orders, 0, []byte("the shop is open")); err != nil {
		return err
	}
	if err := produce(ctx, orders, [][]byte{[]byte("apples"), []byte("pears")}); err != nil {
		return err
	}
	return consume(ctx, orders, place{}, func(order []byte, _ place) error {
		_, err := fmt.Printf("%s\n", order)
		return err
	})
}

func main() {
	cluster, err := client.Dial(os.Args[1:])
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(run(context.Background(), cluster.Log("orders")))
}
