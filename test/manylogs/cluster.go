package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func (r *run) startCluster() {
	var err error
	r.dir, err = os.MkdirTemp(*parentDir, "manylogs")
	r.must(err)
	ctx, cancel := context.WithTimeout(context.Background(), *patience)
	defer cancel()
	r.cluster, err = localcluster.Start(ctx, localcluster.Config{Binary: *program, Dir: r.dir, Nodes: *nodeCount, NodeArgs: strings.Fields(*nodeFlags)})
	r.must(err)
	r.admin = r.dial(0)
	r.awaitHealth()
}

// dial returns a client that prefers a given node.
func (r *run) dial(first int) *client.Client {
	all := r.cluster.Endpoints()
	first %= len(all)
	c, err := client.Dial(slices.Concat(all[first:], all[:first]), client.InOrder())
	r.must(err)
	return c
}

func get(n *localcluster.Process, path string) ([]byte, error) {
	response, err := (&http.Client{Timeout: 30 * time.Second}).Get(n.HTTP + path)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %.200s", response.Status, body)
	}
	return body, err
}

// A census is what one status report says.
type census struct {
	segments   int
	sequencers map[string]int // by node
}

// awaitHealth waits until the cluster calls itself healthy. If it never does, the run ends.
func (r *run) awaitHealth() census {
	c := census{sequencers: map[string]int{}}
	var problems []string
	if !eventually(500*time.Millisecond, func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
		defer cancel()
		status, err := r.admin.Status(ctx)
		if err != nil {
			problems = []string{err.Error()}
			return false
		}
		if problems = status.Problems; !status.Healthy {
			return false
		}
		for _, l := range status.Logs {
			c.segments += int(l.Segments)
			c.sequencers[l.Sequencer]++
		}
		return true
	}) {
		r.must(fmt.Errorf("the cluster did not become healthy: %s", strings.Join(problems, "; ")))
	}
	return c
}

// profile keeps a profile of each node's next few seconds, without waiting for it.
func (r *run) profile(name string) {
	if *keep == "" {
		return
	}
	for _, n := range r.cluster.Nodes() {
		go func() {
			profile, err := get(n, "/debug/pprof/profile?seconds=5")
			r.save(n.Name+"-"+name+".pprof", profile, err)
		}()
	}
}

// eventually reports whether a condition came true in time.
func eventually(every time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(*patience); !condition(); time.Sleep(every) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
