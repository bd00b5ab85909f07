// Package etcdtest runs etcd clusters for tests, each member in a process that
// can be killed or frozen. The processes are copies of the test binary, whose
// TestMain must call [Main].
package etcdtest

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

const configVariable = "SWITCHYARD_ETCDTEST_MEMBER"

// Main runs the tests or, in a process started by this package, a member.
func Main(m *testing.M) {
	encoded := os.Getenv(configVariable)
	if encoded == "" {
		m.Run()
		return
	}
	var config embedded.MemberConfig
	if err := json.Unmarshal([]byte(encoded), &config); err != nil {
		log.Fatal(err)
	}
	member, err := embedded.StartMember(config)
	if err != nil {
		log.Fatal(err)
	}
	go func() { log.Fatal(<-member.Err()) }()
	_, _ = io.Copy(io.Discard, os.Stdin) // ends with the test's process
}

// A Cluster is three members. It stops when its test ends.
type Cluster struct {
	Members []*Member

	t       testing.TB
	profile etcd.Profile
}

// A Member is one member of a [Cluster].
type Member struct {
	Config embedded.MemberConfig

	t       testing.TB
	process *exec.Cmd // nil while it is not running
}

// New lays out a cluster, and starts none of its members.
func New(t testing.TB, profile etcd.Profile) *Cluster {
	c := &Cluster{t: t, profile: profile}
	dir, first, peers := t.TempDir(), localtest.Ports(t), make(map[string]string)
	address := func(i int) string { return fmt.Sprint("127.0.0.1:", first+i) }
	for i := range 3 {
		name := fmt.Sprint("e", i+1)
		peers[name] = address(2 * i)
		m := &Member{t: t, Config: embedded.MemberConfig{
			Name: name, Dir: filepath.Join(dir, name), Profile: profile,
			ListenPeer: address(2 * i), ListenClient: address(2*i + 1), Peers: peers,
		}}
		c.Members = append(c.Members, m)
		t.Cleanup(func() {
			m.Kill()
			if output, err := os.ReadFile(m.logPath()); t.Failed() && err == nil {
				t.Logf("the log of %s:\n%s", name, output)
			}
		})
	}
	return c
}

// Start starts a cluster, and waits for it to have a leader.
func Start(t testing.TB, profile etcd.Profile) *Cluster {
	c := New(t, profile)
	for _, m := range c.Members {
		m.Start()
	}
	c.Leader()
	return c
}

// Endpoints lists the members' client addresses.
func (c *Cluster) Endpoints() []string {
	var endpoints []string
	for _, m := range c.Members {
		endpoints = append(endpoints, m.Config.ListenClient)
	}
	return endpoints
}

// Leader waits for the cluster to have a leader, and returns it.
func (c *Cluster) Leader() *Member { return c.leaderThrough(c.Endpoints()...) }

// AwaitAll waits until every member is in touch with a majority, and up to date.
func (c *Cluster) AwaitAll() {
	for _, endpoint := range c.Endpoints() {
		c.leaderThrough(endpoint)
	}
}

func (c *Cluster) leaderThrough(endpoints ...string) *Member {
	client, err := etcd.NewClient(c.profile, nil, endpoints, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for ctx.Err() == nil {
		name := client.Leader(ctx)
		for _, m := range c.Members {
			if m.Config.Name == name {
				return m
			}
		}
	}
	c.t.Fatalf("etcd at %v has no leader", endpoints)
	return nil
}

func (m *Member) logPath() string { return m.Config.Dir + ".log" }

// Start starts the member's process, on whatever its directory holds.
func (m *Member) Start() {
	config, err := json.Marshal(m.Config)
	m.check(err)
	binary, err := os.Executable()
	m.check(err)
	output, err := os.OpenFile(m.logPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	m.check(err)
	defer output.Close()

	process := exec.Command(binary)
	process.Env = append(os.Environ(), configVariable+"="+string(config))
	process.Stdout, process.Stderr = output, output
	_, err = process.StdinPipe()
	m.check(err)
	m.check(process.Start())
	m.process = process
}

// Kill ends the member's process at once, if it is running, and waits for that.
func (m *Member) Kill() {
	if m.process != nil {
		_ = m.process.Process.Kill()
		_ = m.process.Wait()
		m.process = nil
	}
}

// Freeze stops the member's process and leaves its connections open.
func (m *Member) Freeze() { m.check(m.process.Process.Signal(syscall.SIGSTOP)) }

// Thaw undoes Freeze.
func (m *Member) Thaw() { m.check(m.process.Process.Signal(syscall.SIGCONT)) }

func (m *Member) check(err error) {
	if err != nil {
		m.t.Fatalf("etcd member %s: %v", m.Config.Name, err)
	}
}
