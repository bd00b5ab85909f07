package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

const (
	// socketsPerNode leaves room, under a limit of 20,000 open files, for the clients of nodes that have failed.
	socketsPerNode = 14_000
	slowFsync      = 10 * time.Millisecond
	pollEvery      = 20 * time.Millisecond
)

// A cluster is nodes of the binary under test, known only by their manifest.
type cluster struct {
	dir, binary string
	manifest    localcluster.Manifest
	nodes       []*node
	// onNodeCores and onLoadCores go before a command. They are empty unless the nodes are confined.
	onNodeCores, onLoadCores []string

	links *links // if the case needs them
	store *store // likewise
	tls   *tls.Config
	token string
	// cleanups are run in reverse.
	cleanups []func()
}

type node struct {
	localcluster.ManifestProcess
	failed time.Time // when it last did
}

func startCluster(ctx context.Context, b benchmark) (_ *cluster, err error) {
	c := new(cluster)
	if c.dir, err = os.MkdirTemp("", "switchyard-"+b.name+"-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.stop(true)
		}
	}()
	if c.binary, err = filepath.Abs(*binary); err != nil {
		return nil, err
	}
	if b.cores > 0 {
		if c.onNodeCores, c.onLoadCores, err = splitCores(int(math.Ceil(float64(b.cores) * *size))); err != nil {
			return nil, err
		}
	}
	// Each client has a connection and a spare.
	count := cmp.Or(*nodes, b.nodes, min(max(2*b.load.clients/socketsPerNode+1, 5), 19))
	if b.needs == nothing {
		err = c.startDev(ctx, count)
	} else {
		err = c.startWith(ctx, count, b.needs)
	}
	if err != nil {
		return nil, err
	}
	for _, p := range c.manifest.Nodes {
		c.nodes = append(c.nodes, &node{ManifestProcess: p})
	}
	if *secure {
		trusted, err := certs.ReadAuthorities(c.manifest.CA)
		token, err2 := os.ReadFile(c.manifest.AccessTokenFile)
		c.tls, c.token = &tls.Config{RootCAs: trusted}, strings.TrimSpace(string(token))
		return c, errors.Join(err, err2)
	}
	return c, nil
}

// startDev has the binary start its own cluster.
func (c *cluster) startDev(ctx context.Context, count int) error {
	ports, err := localcluster.ReservePorts()
	if err != nil {
		return err
	}
	dev := &localcluster.Process{Name: "dev", Log: filepath.Join(c.dir, "dev.log"), Command: append(slices.Clip(c.onNodeCores),
		c.binary, "dev", "--dir", c.dir, "--nodes", fmt.Sprint(count), "--port", fmt.Sprint(ports.First), fmt.Sprint("--secure=", *secure))}
	c.cleanups = append(c.cleanups, ports.Release, dev.Kill)
	if err := dev.Start(); err != nil {
		return err
	}
	for dev.Running() && sleep.For(ctx, pollEvery) {
		if text, err := os.ReadFile(filepath.Join(c.dir, localcluster.ManifestFile)); err == nil {
			return json.Unmarshal(text, &c.manifest)
		}
	}
	return fmt.Errorf("the cluster did not start; see %s", dev.Log)
}

// startWith starts a cluster in surroundings that `switchyard dev` does not offer.
func (c *cluster) startWith(ctx context.Context, count int, needs need) (err error) {
	config := localcluster.Config{Binary: c.binary, Dir: c.dir, Nodes: count, Secure: *secure}
	switch needs {
	case cuttableLinks:
		if *secure {
			return errors.New("a local cluster's certificates are for loopback, so links cannot be cut with -secure")
		}
		if c.links, err = newLinks(count); err == nil {
			config.Machine, config.NodeArgs, c.cleanups = c.links.machine, []string{"--insecure"}, append(c.cleanups, c.links.close)
		}
	case slowableDisks:
		config.DiskRig, err = filepath.Abs(*diskRig)
	case outsideStore:
		c.store = &store{dir: filepath.Join(c.dir, "store"), address: "127.0.0.1:0"}
		err = c.store.start()
		config.Metadata, c.cleanups = []string{c.store.address}, append(c.cleanups, c.store.stop)
	}
	if err != nil {
		return err
	}
	local, err := localcluster.Start(ctx, config)
	if err != nil {
		return err
	}
	c.manifest, c.cleanups = local.Manifest(), append(c.cleanups, local.Stop)
	for _, p := range local.Nodes() {
		if p.Disk != nil {
			err = errors.Join(err, p.Disk.Slow(slowFsync))
		}
	}
	return err
}

func (c *cluster) stop(keepLogs bool) {
	for _, n := range c.nodes {
		_ = n.signal(syscall.SIGKILL) // It fails only if the node is gone.
	}
	for _, cleanup := range slices.Backward(c.cleanups) {
		cleanup()
	}
	for _, n := range c.nodes {
		n.awaitExit()
		os.RemoveAll(n.Dir)
	}
	if !keepLogs {
		os.RemoveAll(c.dir)
	}
}

func (c *cluster) node(name string) *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.Name == name })]
}

// pids returns those of the nodes that have not been killed.
func (c *cluster) pids() (pids []int) {
	for _, n := range c.nodes {
		if n.PID != 0 {
			pids = append(pids, n.PID)
		}
	}
	return pids
}

func (n *node) signal(s syscall.Signal) error {
	if n.PID == 0 {
		return fmt.Errorf("%s is not running", n.Name)
	}
	return syscall.Kill(n.PID, s)
}

// awaitExit waits until a node that has been killed has let go of its ports and its files.
func (n *node) awaitExit() {
	for end := time.Now().Add(10 * time.Second); n.signal(0) == nil && !isZombie(n.PID) && time.Now().Before(end); {
		time.Sleep(pollEvery)
	}
	n.PID = 0
}

// restart starts a node that has been killed.
func (c *cluster) restart(n *node) error {
	n.awaitExit()
	p := &localcluster.Process{Name: n.Name, Log: n.Log, Command: slices.Concat(c.onNodeCores, n.Command)}
	if err := p.Start(); err != nil {
		return err
	}
	n.PID, c.cleanups = p.PID(), append(c.cleanups, p.Kill)
	return nil
}

func (c *cluster) awaitReady(ctx context.Context, n *node) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		err := c.get(ctx, n, "/readyz", io.Discard)
		if err == nil || !sleep.For(ctx, pollEvery) {
			return err
		}
	}
}

// get fetches from a node's HTTP server.
func (c *cluster) get(ctx context.Context, n *node, path string, into io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.HTTP+path, nil)
	if err != nil {
		return err
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := (&http.Transport{DisableKeepAlives: true, TLSClientConfig: c.tls}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s%s: %s", n.Name, path, response.Status)
	}
	_, err = io.Copy(into, response.Body)
	return err
}

// client returns a client command of the binary, which prints JSON.
func (c *cluster) client(ctx context.Context, args ...string) *exec.Cmd {
	return c.program(ctx, c.binary, args...)
}

// program is the same for any program that takes the flags of a client command.
func (c *cluster) program(ctx context.Context, path string, args ...string) *exec.Cmd {
	argv := slices.Concat(c.onLoadCores, []string{path}, args, []string{"--json", "--timeout", "1m", "--endpoints", strings.Join(c.manifest.Endpoints, ",")})
	if *secure {
		argv = append(argv, "--ca", c.manifest.CA, "--access-token-file", c.manifest.AccessTokenFile)
	}
	return exec.CommandContext(ctx, argv[0], argv[1:]...)
}

// command runs a client command, and decodes what it prints into result unless that is nil.
func (c *cluster) command(ctx context.Context, result any, args ...string) error {
	var complaint bytes.Buffer
	cmd := c.client(ctx, args...)
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(complaint.Bytes()))
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(output, result)
}

func (c *cluster) metadataLeader(ctx context.Context) (string, error) {
	var status struct {
		Leader string `json:"metadata_leader"`
	}
	err := c.command(ctx, &status, "status")
	return status.Leader, err
}
