package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// A job is what a driver does. A driver is a program, which gets these fields as its last arguments.
//
// It connects, and then appends or reads entries of so many x's until it has done the most or its seconds are over.
// It checks what it reads, and prints how many it did and in how many seconds. In the mode "steady" it instead appends
// one at a time, prints "ready" after [settle], and goes on until its input ends. Its seconds are then those of the longest append since "ready".
type job struct {
	mode, endpoints, log string
	size, most           int
	seconds              float64
}

// settle is long enough for a client to have its spare connection, and a new log its standby.
const settle = 2 * time.Second

func (j job) arguments() []string {
	return strings.Fields(fmt.Sprintln(j.mode, j.endpoints, j.log, j.size, j.most, j.seconds))
}

// A driver does a job through one of the interfaces that this program can drive itself.
type driver struct {
	job
	entry   []byte
	began   time.Time
	count   int
	longest time.Duration
}

func drive(ctx context.Context, kind string, arguments []string) (err error) {
	var d driver
	if _, err := fmt.Sscan(strings.Join(arguments, " "), &d.mode, &d.endpoints, &d.log, &d.size, &d.most, &d.seconds); err != nil {
		return err
	}
	d.entry, d.began = bytes.Repeat([]byte("x"), d.size), time.Now()
	switch kind {
	case "go":
		err = d.byClient(ctx)
	case "go-grpc":
		err = d.byClient(ctx, client.WithDialOptions())
	case "http":
		err = d.byHTTP()
	default:
		err = d.byCommand(ctx)
	}
	if d.mode != "steady" {
		d.longest = time.Since(d.began)
	}
	fmt.Println(d.count, d.longest.Seconds())
	return err
}

func (d *driver) inTime() bool { return d.count < d.most && time.Since(d.began).Seconds() < d.seconds }

// more is inTime for a loop so fast that reading the clock would show.
func (d *driver) more() bool { return d.count < d.most && d.count%64 != 0 || d.inTime() }

// check counts an entry, unless it is not the one expected next.
func (d *driver) check(position uint64, data []byte, err error) error {
	if err == nil && (position != uint64(d.count) || !bytes.Equal(data, d.entry)) {
		err = fmt.Errorf("entry %d is wrong, or came at %d", d.count, position)
	}
	d.count++
	return err
}

func (d *driver) byClient(ctx context.Context, options ...client.Option) error {
	c, err := client.Dial(strings.Split(d.endpoints, ","), append(options, client.InOrder())...)
	if err != nil {
		return err
	}
	defer c.Close()
	log := c.Log(d.log)
	_, err = log.Tail(ctx)
	d.began = time.Now()
	switch d.mode {
	case "lone":
		for err == nil && d.more() {
			position, failure := log.Append(ctx, d.entry)
			err = d.check(position, d.entry, failure)
		}
	case "pipelined":
		w, batch := log.NewWriter(), client.Batch{Entries: [][]byte{d.entry}}
		for ; err == nil && d.more(); d.count++ {
			err = w.Send(ctx, batch, nil)
		}
		err = errors.Join(err, w.Flush(ctx))
	case "read":
		for entry, failure := range log.Read(ctx) {
			if err = d.check(entry.Position, entry.Data, failure); err != nil || !d.more() {
				break
			}
		}
	default:
		for ; err == nil && time.Since(d.began) < settle; d.count++ {
			_, err = log.Append(ctx, d.entry)
		}
		fmt.Println("ready")
		var ended atomic.Bool
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // An error ends the input too.
			ended.Store(true)
		}()
		for ; err == nil && !ended.Load(); d.count++ {
			began := time.Now()
			_, err = log.Append(ctx, d.entry)
			d.longest = max(d.longest, time.Since(began))
		}
	}
	return err
}

// byHTTP has one node's URL for its endpoints. HTTP has no pipeline, so it sends full batches in turn instead.
func (d *driver) byHTTP() error {
	url := d.endpoints + "/v1/logs/" + d.log + "/entries"
	if d.mode == "read" {
		response, err := http.Get(url)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		for lines := json.NewDecoder(response.Body); err == nil && d.more(); {
			var entry struct {
				Position uint64
				Text     string
			}
			err = lines.Decode(&entry)
			err = d.check(entry.Position, []byte(entry.Text), err)
		}
		return err
	}
	each := 1
	if d.mode == "pipelined" {
		each = min(api.MaxBatchEntries, api.MaxBatchBytes/d.size)
	}
	body, err := json.Marshal(map[string]any{"entries": slices.Repeat([]string{string(d.entry)}, each)})
	for ; err == nil && d.inTime(); d.count += each {
		err = post(url, body)
	}
	return err
}

func post(url string, body []byte) error {
	response, err := http.Post(url, "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, answer)
	}
	return err
}

// byCommand starts a process for each lone append, and one for a whole pipeline or read.
func (d *driver) byCommand(ctx context.Context) (err error) {
	command := func(verb string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, *binary, verb, d.log, "--endpoints", d.endpoints)
		cmd.Stderr = os.Stderr
		return cmd
	}
	line := append(slices.Clip(d.entry), '\n')
	switch d.mode {
	case "lone":
		for ; err == nil && d.inTime(); d.count++ {
			cmd := command("append")
			cmd.Stdin = bytes.NewReader(line)
			err = cmd.Run()
		}
		return err
	case "pipelined":
		cmd := command("append")
		input, err := cmd.StdinPipe()
		if err = errors.Join(err, cmd.Start()); err != nil {
			return err
		}
		buffered := bufio.NewWriterSize(input, 64<<10)
		for ; err == nil && d.more(); d.count++ {
			_, err = buffered.Write(line)
		}
		return errors.Join(err, buffered.Flush(), input.Close(), cmd.Wait())
	}
	cmd := command("read")
	output, err := cmd.StdoutPipe()
	if err = errors.Join(err, cmd.Start()); err != nil {
		return err
	}
	for lines := bufio.NewReaderSize(output, api.MaxBatchBytes); err == nil && d.more(); {
		line, err = lines.ReadSlice('\n')
		err = d.check(uint64(d.count), bytes.TrimSuffix(line, []byte("\n")), err)
	}
	_, _ = cmd.Process.Kill(), cmd.Wait() // It may have more to print.
	return err
}
