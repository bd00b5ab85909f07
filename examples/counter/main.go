// Counter is a whole replicated database. Each run adds one, and prints the total.
//
//	switchyard log create counter
//	go run ./examples/counter 127.0.0.1:7400
package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/replica"
)

type counter struct{ total uint64 }

func (c *counter) Apply(batch *replica.Batch[uint64]) error {
	for command := range batch.Commands() {
		c.total++
		command.Result = c.total
	}
	return nil
}

func (c *counter) Snapshot() (replica.Image, error) {
	total := c.total
	return replica.Image{Write: func(w io.Writer) error { return binary.Write(w, binary.BigEndian, total) }}, nil
}

func (c *counter) Restore(s *replica.Source) error { return binary.Read(s, binary.BigEndian, &c.total) }
func (c *counter) Reset() error                    { c.total = 0; return nil }
func (c *counter) Digest() replica.Digest          { return replica.Digest{Sum: c.total} }

func increment(ctx context.Context, endpoints []string) (uint64, error) {
	cluster, err := client.Dial(endpoints)
	if err != nil {
		return 0, err
	}
	defer cluster.Close()
	r, err := replica.Start(ctx, new(counter), replica.Config{Log: cluster.Log("counter")})
	if err != nil {
		return 0, err
	}
	defer r.Close()
	return r.Propose(ctx, []byte("add one"))
}

func main() {
	total, err := increment(context.Background(), os.Args[1:])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(total)
}
