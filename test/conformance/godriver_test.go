package conformance

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// goDriver drives the Go client in the test's own process, where the race detector sees it.
func goDriver(options ...client.Option) driver {
	return func(t *testing.T) (io.Writer, io.Reader) {
		in, commands := io.Pipe()
		answers, out := io.Pipe()
		t.Cleanup(func() { commands.Close() })
		go func() {
			defer out.Close()
			d := &goClient{options: slices.Clone(options), stopReading: func() {}}
			defer d.close()
			lines := bufio.NewScanner(in)
			for lines.Buffer(nil, 2<<20); lines.Scan(); {
				verb, args := parse(lines.Text())
				values, err := d.obey(t.Context(), verb, args)
				switch {
				case err == io.EOF:
					fmt.Fprintln(out, "end")
				case err != nil:
					e := api.AsError(err)
					fmt.Fprintln(out, "error", e.Code, e.Value, strings.ReplaceAll(e.Message, "\n", " "))
				default:
					fmt.Fprintln(out, append([]any{"ok"}, values...)...)
				}
			}
		}()
		return commands, answers
	}
}

type goClient struct {
	options     []client.Option
	client      *client.Client
	log         *client.Log
	writer      *client.Writer
	former      *client.Writer
	sends       []chan outcome
	next        func() (client.Chunk, error, bool)
	chunk       client.Chunk
	entries     []client.Entry // what is left of the chunk
	stopReading func()
}

type outcome struct {
	position uint64
	err      error
}

type arguments map[string]string

func parse(line string) (verb string, args arguments) {
	words, args := strings.Fields(line), arguments{}
	for _, word := range words[1:] {
		name, value, _ := strings.Cut(word, "=")
		args[name] = value
	}
	return words[0], args
}

// number is zero for an argument that is left out.
func (a arguments) number(name string) uint64 {
	n, _ := strconv.ParseUint(a[name], 10, 64)
	return n
}

func (a arguments) tags() (tags []uint64) {
	for tag := range strings.FieldsFuncSeq(a["tags"], func(r rune) bool { return r == ',' }) {
		n, _ := strconv.ParseUint(tag, 10, 64)
		tags = append(tags, n)
	}
	return tags
}

func (a arguments) batch() client.Batch {
	b := client.Batch{Tags: a.tags(), Fence: a.number("fence"), Generation: a.number("generation")}
	if a["entries"] != "" {
		b.Entries = toBytes(strings.Split(a["entries"], ","))
	}
	if a["expect_tail"] != "" {
		b.ExpectTail = new(a.number("expect_tail"))
	}
	return b
}

func (d *goClient) obey(ctx context.Context, verb string, a arguments) ([]any, error) {
	writer := d.writer
	if a["former"] != "" {
		writer = d.former
	}
	switch verb {
	case "connect":
		return nil, d.connect(a)
	case "append":
		return one(d.log.Append(ctx, a.batch().Entries...))
	case "writer":
		var options []client.WriterOption
		if a["name"] != "" {
			options = append(options, client.Named(a["name"], a.number("sequence")))
		}
		if a["epoch"] != "" {
			options = append(options, client.WithEpoch(a.number("epoch")))
		}
		if a["independent"] != "" {
			options = append(options, client.Independent())
		}
		if d.writer != nil {
			d.writer.Close()
		}
		d.writer = d.log.NewWriter(options...)
		return nil, nil
	case "send":
		answer := make(chan outcome, 1)
		d.sends = append(d.sends, answer)
		if err := writer.Send(ctx, a.batch(), func(position uint64, err error) { answer <- outcome{position, err} }); err != nil {
			answer <- outcome{err: err}
		}
		return nil, nil
	case "answer":
		select {
		case answer := <-d.sends[0]:
			d.sends = d.sends[1:]
			return one(answer.position, answer.err)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	case "abandon":
		for err := client.ErrRefused; errors.Is(err, client.ErrRefused); { // The time may run out before the batch is queued.
			brief, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
			_, err = writer.Append(brief, a.batch())
			if cancel(); ctx.Err() != nil {
				return nil, ctx.Err()
			}
		}
		return nil, nil
	case "flush":
		return nil, writer.Flush(ctx)
	case "resume":
		d.former, d.writer = writer, writer.Resume()
		return nil, nil
	case "read":
		d.read(ctx, a)
		return nil, nil
	case "next":
		if err := d.readTo(math.MaxUint64); err != nil {
			return nil, err
		}
		e := d.entries[0]
		d.entries = d.entries[1:]
		return []any{e.Position, string(e.Data), e.Fence, e.Generation, e.BatchStart, e.BatchEnd, e.SegmentID, e.Tag}, nil
	case "progress":
		if err := d.readTo(a.number("to")); err != nil || len(d.entries) > 0 {
			return []any{"entry"}, err
		}
		return []any{d.chunk.Next(), d.chunk.SegmentID}, nil
	case "lead":
		term, err := d.log.Lead(ctx, []byte(a["entries"]))
		return []any{term.Fence, term.Generation, term.Start}, err
	case "bounds":
		b, err := d.log.Bounds(ctx)
		return []any{b.GetTail(), b.GetFence(), b.GetGeneration()}, err
	case "trim":
		return one(d.log.Trim(ctx, a.number("before")))
	}
	return nil, errors.New("no such command")
}

func one(value uint64, err error) ([]any, error) { return []any{value}, err }

func (d *goClient) connect(a arguments) (err error) {
	if a["ca"] != "" {
		authority, err := os.ReadFile(a["ca"])
		if err != nil {
			return err
		}
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(authority)
		d.options = append(d.options, client.WithTLS(&tls.Config{RootCAs: roots}), client.WithAccessTokenFile(a["access_token_file"]))
	}
	if d.client, err = client.Dial(strings.Split(a["endpoints"], ","), d.options...); err == nil {
		d.log = d.client.Log(a["log"])
	}
	return err
}

func (d *goClient) read(ctx context.Context, a arguments) {
	var options []client.ReadOption
	for name, option := range map[string]func(uint64) client.ReadOption{
		"from": client.From, "to": client.To, "last": client.Last, "limit": client.Limit, "after_segment": client.AfterSegment,
		"follow": func(uint64) client.ReadOption { return client.Follow() },
	} {
		if _, given := a[name]; given {
			options = append(options, option(a.number(name)))
		}
	}
	if tags := a.tags(); tags != nil {
		options = append(options, client.WithTags(tags...))
	}
	d.stopReading()
	d.chunk, d.entries = client.Chunk{}, nil
	d.next, d.stopReading = iter.Pull2(d.log.ReadChunks(ctx, options...))
}

// readTo reads until there is an entry, or the read has reached a position.
func (d *goClient) readTo(position uint64) error {
	for len(d.entries) == 0 && d.chunk.Next() < position {
		chunk, err, more := d.next()
		if !more {
			return io.EOF
		} else if err != nil {
			return err
		}
		d.chunk, d.entries = chunk, slices.Collect(chunk.All())
	}
	return nil
}

func (d *goClient) close() {
	d.stopReading()
	if d.client != nil {
		d.client.Close()
	}
}
