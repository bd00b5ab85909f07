// Command hello appends an entry to the cluster of "switchyard dev", and prints the whole log.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/switchyard-log/switchyard/client"
)

func main() {
	if err := hello("127.0.0.1:7400", "127.0.0.1:7410", "127.0.0.1:7420"); err != nil {
		log.Fatal(err)
	}
}

func hello(endpoints ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	c, err := client.Dial(endpoints)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.CreateLog(ctx, "greetings", nil); err != nil && !errors.Is(err, client.ErrLogExists) {
		return err
	}

	// Once this returns, the entry is synced on a majority. It lands once, whatever fails meanwhile.
	greetings := c.Log("greetings")
	if _, err := greetings.Append(ctx, []byte("hello")); err != nil {
		return err
	}
	for entry, err := range greetings.Read(ctx) {
		if err != nil {
			return err
		}
		fmt.Printf("%d %s\n", entry.Position, entry.Data)
	}
	return nil
}
