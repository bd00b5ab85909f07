// Bank moves money between accounts on different shards, atomically and without two-phase commit.
// The shards share one log, and each reads only the entries with its tag. Kill any node as it runs,
// or start a second bank: no money is made or lost, and no account is overdrawn.
//
//	switchyard log create bank
//	go run ./examples/bank 127.0.0.1:7400 127.0.0.1:7410 127.0.0.1:7420
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"

	"github.com/switchyard-log/switchyard/client"
)

const shards, accounts, openingBalance = 4, 100, 50

func tagOf(account int) uint64 { return uint64(1 + account%shards) }

// A shard has the balances of its own accounts, as of a position of the log. In a real database each is a process.
type shard struct {
	tag             uint64
	gained          map[int]int
	next, segmentID uint64
}

// reach applies the shard's entries up to a tail, which is never inside a transfer.
// It reads even if it is there already, which fails if the ledger has been restored or replaced.
func (s *shard) reach(ctx context.Context, ledger *client.Log, tail uint64) error {
	for chunk, err := range ledger.ReadChunks(ctx, client.WithTags(s.tag), client.From(s.next), client.AfterSegment(s.segmentID), client.To(tail)) {
		if err != nil {
			return err
		}
		for entry := range chunk.All() {
			var account, amount int
			if _, err := fmt.Sscan(string(entry.Data), &account, &amount); err != nil {
				return fmt.Errorf("position %d: %w", entry.Position, err)
			}
			s.gained[account] += amount
		}
		s.next, s.segmentID = chunk.Next(), chunk.SegmentID // A chunk without entries still says how far the shard has got.
	}
	return nil
}

type bank struct {
	ledger *client.Log
	shards map[uint64]*shard
}

func newBank(ledger *client.Log) *bank {
	b := &bank{ledger, map[uint64]*shard{}}
	for account := range shards {
		b.shards[tagOf(account)] = &shard{tag: tagOf(account), gained: map[int]int{}}
	}
	return b
}

func (b *bank) balance(ctx context.Context, account int, tail uint64) (int, error) {
	s := b.shards[tagOf(account)]
	err := s.reach(ctx, b.ledger, tail)
	return openingBalance + s.gained[account], err
}

// transfer reports whether the payer had the money. The debit and the credit are one batch, so both land or neither.
// It lands only at the tail at which the balance was read, and only once, however often a failover has it sent.
func (b *bank) transfer(ctx context.Context, payer, payee, amount int) (paid bool, _ error) {
	for {
		tail, err := b.ledger.Tail(ctx)
		if err != nil {
			return false, err
		}
		if balance, err := b.balance(ctx, payer, tail); err != nil || balance < amount {
			return false, err
		}
		_, err = b.ledger.AppendBatch(ctx, client.Batch{
			Entries:    [][]byte{fmt.Append(nil, payer, -amount), fmt.Append(nil, payee, amount)},
			Tags:       []uint64{tagOf(payer), tagOf(payee)},
			ExpectTail: &tail,
		})
		if !errors.Is(err, client.ErrWrongTail) {
			return err == nil, err
		}
	}
}

// audit adds up every account at one tail, which is a consistent snapshot of all the shards.
func (b *bank) audit(ctx context.Context) (total int, _ error) {
	tail, err := b.ledger.Tail(ctx)
	for account := 0; account < accounts && err == nil; account++ {
		var balance int
		if balance, err = b.balance(ctx, account, tail); err == nil && balance < 0 {
			err = fmt.Errorf("account %d is overdrawn at position %d", account, tail)
		}
		total += balance
	}
	return total, err
}

func main() {
	cluster, err := client.Dial(os.Args[1:])
	if err != nil {
		log.Fatal(err)
	}
	ctx, b := context.Background(), newBank(cluster.Log("bank"))
	for n := 1; err == nil; n++ {
		if _, err = b.transfer(ctx, rand.N(accounts), rand.N(accounts), 1+rand.N(openingBalance)); err == nil && n%200 == 0 {
			var total int
			if total, err = b.audit(ctx); err == nil {
				fmt.Println("the accounts hold", total)
			}
		}
	}
	log.Fatal(err)
}
