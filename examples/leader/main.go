// Leader is a database with one writer at a time, which needs no lease and no
// clock to be safe. Start a second, and the first finds that it has been deposed.
//
//	switchyard log create ledger
//	go run ./examples/leader 127.0.0.1:7400
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/switchyard-log/switchyard/client"
)

// A leader numbers invoices from memory, which is right only while nobody else writes.
type leader struct {
	writer           *client.Writer
	term, generation uint64
	issued           int
}

var errNoInvoiceLeft = errors.New("the ledger is trimmed and has no invoice left, so the next number is unknown")

// takeOver shuts out every earlier leader, and then reads what they wrote.
func takeOver(ctx context.Context, ledger *client.Log) (*leader, error) {
	term, err := ledger.Lead(ctx, []byte("candidate")) // This fails with client.ErrFenced if another candidate has won meanwhile.
	if err != nil {
		return nil, err
	}
	l := &leader{term: term.Fence, generation: term.Generation}
	if err := l.catchUp(ctx, ledger); err != nil {
		return nil, err
	}
	l.writer = ledger.NewWriter()
	return l, nil
}

// catchUp fails with client.ErrLost if an operator has given up some entries. They may have
// been invoices, so a leader that read on could issue a number twice. A person must decide.
// So it is if a trim has left no invoice.
func (l *leader) catchUp(ctx context.Context, ledger *client.Log) error {
	whole := false
	for entry, err := range ledger.Read(ctx) {
		if err != nil {
			return err
		}
		whole = whole || entry.Position == 0
		fmt.Sscanf(string(entry.Data), "invoice %d", &l.issued)
	}
	if !whole && l.issued == 0 {
		return errNoInvoiceLeft
	}
	return nil
}

// issue fails with client.ErrFenced once there is a later leader, however long
// this one has slept. After any error, the leader must take over again.
func (l *leader) issue(ctx context.Context) (invoice int, err error) {
	l.issued++
	_, err = l.writer.Append(ctx, client.Batch{Entries: [][]byte{fmt.Append(nil, "invoice ", l.issued)}, Fence: l.term, Generation: l.generation})
	return l.issued, err
}

func main() {
	ctx := context.Background()
	cluster, err := client.Dial(os.Args[1:])
	if err != nil {
		log.Fatal(err)
	}
	l, err := takeOver(ctx, cluster.Log("ledger"))
	if err != nil {
		log.Fatal(err)
	}
	for range time.Tick(time.Second) {
		invoice, err := l.issue(ctx)
		if err != nil {
			log.Fatalf("term %d is over: %v", l.term, err)
		}
		log.Printf("term %d issued invoice %d", l.term, invoice)
	}
}
