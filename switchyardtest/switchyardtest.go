// Package switchyardtest runs a whole Switchyard cluster inside a test: real
// nodes, sockets and files, with nothing to install.
package switchyardtest

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/node"
)

const initialMembers = 3

// A Cluster is nodes named n1, n2 and so on. The first three hold the metadata.
type Cluster struct {
	t       testing.TB
	configs []node.Config
	nodes   map[string]*node.Node
}

type settings struct {
	nodes     int
	configure []func(*node.Config)
}

// An Option changes what [Start] starts.
type Option func(*settings)

// Nodes sets how many nodes there are. The default is three.
func Nodes(n int) Option { return func(s *settings) { s.nodes = n } }

// Configure edits each node's configuration, for example to add a loglet.
func Configure(edit func(*node.Config)) Option {
	return func(s *settings) { s.configure = append(s.configure, edit) }
}

// Start returns a cluster that is ready, and stops it when the test ends.
func Start(t testing.TB, options ...Option) *Cluster {
	t.Helper()
	s := settings{nodes: initialMembers}
	for _, option := range options {
		option(&s)
	}
	port := Ports(t)

	c := &Cluster{t: t, nodes: map[string]*node.Node{}}
	dir, founding := t.TempDir(), map[string]string{}
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	for i := range s.nodes {
		name, address := fmt.Sprint("n", i+1), fmt.Sprint("127.0.0.1:", port+i*node.Ports)
		if i < initialMembers {
			founding[name] = address
		}
		config := node.Config{Name: name, Dir: filepath.Join(dir, name), Listen: address, InitialMembers: founding, Logger: logger}
		for _, edit := range s.configure {
			edit(&config)
		}
		c.configs = append(c.configs, config)
	}
	t.Cleanup(func() { c.Kill(c.Names()...) })
	c.Restart(c.Names()...)
	return c
}

// Ports returns the first of 200 ports on loopback, which no other caller gets until the test ends.
func Ports(t testing.TB) int {
	t.Helper()
	ports, err := localcluster.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	return ports.First
}

// Names lists the nodes.
func (c *Cluster) Names() []string {
	var names []string
	for _, config := range c.configs {
		names = append(names, config.Name)
	}
	return names
}

// Endpoints lists where clients reach the nodes, in the order of [Cluster.Names].
func (c *Cluster) Endpoints() []string {
	var endpoints []string
	for _, config := range c.configs {
		endpoints = append(endpoints, config.Listen)
	}
	return endpoints
}

// Client returns a new client, which is closed when the test ends.
func (c *Cluster) Client(options ...client.Option) *client.Client {
	c.t.Helper()
	cl, err := client.Dial(c.Endpoints(), options...)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { cl.Close() })
	return cl
}

// Kill stops nodes without a handover.
func (c *Cluster) Kill(names ...string) {
	var stopping sync.WaitGroup
	for _, name := range names {
		if n := c.nodes[name]; n != nil {
			stopping.Go(n.Close)
			delete(c.nodes, name)
		}
	}
	stopping.Wait()
}

// Shutdown stops a node after it has handed over its logs.
func (c *Cluster) Shutdown(name string) {
	c.nodes[name].Shutdown(context.Background())
	delete(c.nodes, name)
}

// Restart starts nodes again on their directories, killing any that still run, and waits until they are ready.
func (c *Cluster) Restart(names ...string) {
	c.t.Helper()
	c.Kill(names...)
	for _, config := range c.configs {
		if slices.Contains(names, config.Name) {
			n, err := node.Start(config)
			if err != nil {
				c.t.Fatal(err)
			}
			c.nodes[config.Name] = n
		}
	}
	for _, name := range names {
		select {
		case <-c.nodes[name].Ready():
		case <-c.nodes[name].Done():
			c.t.Fatalf("%s stopped: %v", name, c.nodes[name].Err())
		}
	}
}
