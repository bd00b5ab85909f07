// Command hello appends an entry to the cluster of "switchyard dev", and reads it back.
package main

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func main() {
	c, err := client.Dial([]string{"127.0.0.1:7400", "127.0.0.1:7410", "127.0.0.1:7420"})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	if err := hello(ctx, c); err != nil {
		log.Fatal(err)
	}
}

func hello(ctx context.Context, c *client.Client) error {
	if err := c.CreateLog(ctx, "orders", &api.Layout{Protocol: "quorum"}); err != nil {
		return err
	}
	orders := c.Log("orders")
	position, err := orders.Append(ctx, []byte("hello")) // durable, and exactly once through any failure
	if err != nil {
		return err
	}
	for entry, err := range orders.Read(ctx, client.From(position)) {
		if err != nil {
			return err
		}
		fmt.Printf("%d %s\n", entry.Position, entry.Data)
	}
	return nil
}
