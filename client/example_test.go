package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func ExampleWriter_Send() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	c, err := client.Dial([]string{"127.0.0.1:7400", "127.0.0.1:7410"})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	w := c.Log("orders").NewWriter()
	defer w.Close()
	for i := range 1000 {
		batch := client.Batch{Entries: [][]byte{fmt.Append(nil, "order ", i)}}
		err := w.Send(ctx, batch, func(position uint64, err error) { fmt.Println(i, position, err) })
		if err != nil {
			log.Fatal(err)
		}
	}
	if err := w.Flush(ctx); err != nil {
		log.Fatal(err)
	}
}

// A database appends only if it has seen all of the log.
func ExampleBatch_expectTail() {
	c, err := client.Dial([]string{"127.0.0.1:7400"})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	applied := uint64(42)
	w := c.Log("config").NewWriter()
	defer w.Close()
	_, err = w.Append(context.Background(), client.Batch{Entries: [][]byte{[]byte("x=1")}, ExpectTail: &applied})
	if e, ok := errors.AsType[*api.Error](err); ok && errors.Is(e, client.ErrWrongTail) {
		fmt.Println("catch up to", e.Value, "and try again")
	}
}
