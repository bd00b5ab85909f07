package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// Config describes a load. Only Endpoints and Log are required.
type Config struct {
	Endpoints []string
	Options   []client.Option
	// Sources are local addresses that the writers' connections take in turn.
	Sources []netip.Addr
	// Timeout bounds every wait for progress before and after the load; by default 30 s.
	Timeout time.Duration

	// Log is created with Layout if it is missing. If Logs is more than one, the
	// logs are Log-0, Log-1 and so on, and the clients are dealt over them.
	Log    string
	Logs   int
	Layout *api.Layout

	// Rate is appends a second, in all. Zero is as fast as they are answered.
	Rate float64
	// Burst makes all the appends of each such period due at its start.
	Burst time.Duration
	// Size is that of an entry, by default 1,024. With Mixed it is the median, by
	// default 500, of sizes whose tail reaches the limit.
	Size  int
	Mixed bool
	// Data, if set, takes the place of random bytes. An entry then has one line, or as many as fill it if Size or Mixed is set.
	Data    *Lines
	oneLine bool
	// Tags, if set, is how many tags the entries have, from FirstTag on. They are dealt among the readers, which each read only their own.
	Tags     int
	FirstTag uint64
	// Clients each have their own connection and writer. The nth has a share of
	// the rate in proportion to 1/n^Skew.
	Clients int
	Skew    float64
	// Named makes the writers named ones. TokenEach makes an access token for each client, which takes the cluster grant.
	Named, TokenEach bool
	// Buffer, if set, is how many bytes the writers may hold unanswered, all together. Each may hold one append in any case.
	Buffer int

	// The load runs for Warmup, which the result leaves out, and then for
	// Duration, or if that is zero until it is stopped.
	Warmup, Duration time.Duration

	// Readers follow each log, and each checks all that it reads. With none, the
	// check comes after the load, or beside it with Retain or Cursor.
	Readers int
	// Behind, if set, keeps the readers from following. They replay instead, again
	// and again, whatever is at least this old.
	Behind time.Duration
	// TailRate is tail checks a second.
	TailRate float64
	// LookupRate is reads a second of one entry each, drawn at random from what the log had
	// when the load began, or from LookupLog if that is set.
	LookupRate float64
	LookupLog  string
	// Retain, if set, trims what every reader checked at least this long ago.
	// Other loads on the same log must then keep within this of the tail, or have a Cursor.
	Retain time.Duration
	// Cursor, if set, names a cursor that keeps anyone from trimming what this load
	// has yet to check. It is deleted when the load ends.
	Cursor string

	// Substitute, if set, may give a client something other than the library to send with. It returns nil for the library.
	Substitute func(Caller) Sender
	// Begin, if set, is called once everything is connected, and returns when the load is to start.
	Begin func(context.Context) (time.Time, error)
	// Apart leaves the reading to other processes, which each take a [Census].
	Apart bool

	// Progress, if set, is given each second's figures, by one goroutine.
	Progress func(Figures)
	// EachSlot, if set, is likewise given each slot.
	EachSlot func(Slot)
}

func (c Config) withDefaults() (Config, error) {
	if c.Mixed {
		c.Size = cmp.Or(c.Size, 500)
	}
	if c.Data != nil && c.Size == 0 {
		c.Size, c.oneLine = c.Data.meanEntry(), true
	}
	c.Size = cmp.Or(c.Size, 1024)
	c.Logs = cmp.Or(c.Logs, 1)
	c.Clients = cmp.Or(c.Clients, c.Logs)
	c.Timeout = cmp.Or(c.Timeout, 30*time.Second)
	switch {
	case c.Log == "":
		return c, errors.New("name the log to load")
	case c.Size < headerBytes || c.Size > api.MaxBatchBytes:
		return c, fmt.Errorf("the size must be from %d to %d bytes", headerBytes, api.MaxBatchBytes)
	case min(c.Rate, c.TailRate, c.LookupRate, c.Skew) < 0 || min(c.Logs, c.Readers, c.Buffer, c.Tags) < 0 || min(c.Burst, c.Warmup, c.Duration, c.Behind, c.Retain, c.Timeout) < 0:
		return c, errors.New("rates, counts and durations cannot be negative")
	case c.LookupRate > 0 && c.LookupLog == "" && c.Retain > 0:
		return c, errors.New("trimming would remove what is to be looked up: name another log for the lookups")
	case c.Tags > 0 && c.Readers > 0 && (c.Tags < c.Readers || c.Tags > c.Readers*api.MaxReadTags):
		return c, fmt.Errorf("the tags are dealt among the readers, each of which must get from 1 to %d", api.MaxReadTags)
	case c.Clients < c.Logs:
		return c, fmt.Errorf("%d logs need at least as many clients", c.Logs)
	case c.Rate == 0 && (c.Burst != 0 || c.Skew != 0):
		return c, errors.New("bursts and skew need a rate")
	}
	return c, nil
}

func (c Config) logName(i int) string {
	if c.Logs == 1 {
		return c.Log
	}
	return fmt.Sprintf("%s-%d", c.Log, i)
}
