package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// The cursors are moved by a second process of this program. In the process that times
// the appends, 10,000 more goroutines and their garbage would count among the latencies.
const (
	cursorsRole   = "move-cursors"
	movingCursors = 10_000
	cursorClients = 100
	cursorWarmup  = 2 * time.Second
)

// startCursors starts that process. Stopping it reports how many moves it made.
func (r *rig) startCursors() (stop func() error, _ error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	m := r.cluster.Manifest()
	cmd := exec.CommandContext(r.ctx, self, append([]string{cursorsRole, m.CA, m.AccessTokenFile}, r.cluster.Endpoints()...)...)
	cmd.Stdout, cmd.Stderr = &output, os.Stderr
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	return func() error {
		err := errors.Join(input.Close(), cmd.Wait())
		rate, parseErr := strconv.ParseFloat(strings.TrimSpace(output.String()), 64)
		r.addSummary("moves_a_second", rate)
		return errors.Join(err, parseErr)
	}, cmd.Start()
}

// moveCursors moves each cursor to the tail once a second, so the load's trims
// follow them. When its input ends it prints the moves that it made in a second.
func moveCursors(ca, tokenFile string, endpoints []string) error {
	trusted, err := certs.ReadAuthorities(ca)
	if err != nil {
		return err
	}
	var tail, moves atomic.Uint64
	ctx := context.Background()
	for i := range cursorClients {
		c, err := client.Dial(endpoints, client.WithTLS(&tls.Config{RootCAs: trusted}), client.WithAccessTokenFile(tokenFile))
		if err != nil {
			return err
		}
		log := c.Log(logName)
		if i == 0 {
			go func() {
				for ; ; time.Sleep(100 * time.Millisecond) {
					if position, err := log.Tail(ctx); err == nil {
						tail.Store(position)
					}
				}
			}()
		}
		for n := i; n < movingCursors; n += cursorClients {
			go func() {
				for due := time.Now().Add(time.Duration(n) * time.Second / movingCursors); sleep.For(ctx, time.Until(due)); due = due.Add(time.Second) {
					if log.SetCursor(ctx, fmt.Sprint("reader.", n), tail.Load()) == nil {
						moves.Add(1)
					}
				}
			}()
		}
	}
	time.Sleep(cursorWarmup)
	began, before := time.Now(), moves.Load()
	_, err = io.Copy(io.Discard, os.Stdin)
	fmt.Println(int(float64(moves.Load()-before) / time.Since(began).Seconds()))
	return err
}
