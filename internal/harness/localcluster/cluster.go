// Package localcluster runs a cluster of real processes on this machine.
//
// A cluster owns a directory and a range of ports:
//
//	NAME/, NAME.log   each process's data and output
//	certs/, admin.token   if it is secure
//	shape.json        what a later start must keep, since nodes remember their peers' addresses
//	cluster.json      how to reach and restart each node; there from when all are ready until they stop
//
//	+0, +10, ...      nodes n1, n2, ..., of which the first three or five are initial members
package localcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/gofrs/flock"
)

const (
	// DefaultNodes is how many nodes a new cluster has unless told otherwise.
	DefaultNodes = 5

	minNodes     = 3
	maxNodes     = RangeSize / nodeSpacing
	nodeSpacing  = 10
	portsPerNode = 7
)

// Config describes a cluster. Only Binary and Dir must be set.
type Config struct {
	// Binary is the path of the switchyard binary.
	Binary string
	// Dir holds all that the cluster writes. If it holds a cluster, that resumes.
	Dir string
	// Nodes is by default as many as Dir has had, or DefaultNodes.
	Nodes int
	// Port starts the range. By default it is the one that Dir has had, or a free one.
	Port int
	// Metadata lists the endpoints of an etcd to use instead of the embedded one.
	Metadata []string
	// Secure turns on TLS and access control. A cluster that has had them keeps them.
	Secure bool
	// Zones are given to the nodes in turn.
	Zones []string
	// DiskRig, if set, is the path of tools/diskrig. Each of the first nodes then has a [Process.Disk].
	DiskRig string
	// Prepare, if set, is called for each of the first nodes before any starts.
	Prepare func(*Process) error
	// KeepMemos gives [Process.KeepsMemo], and so does SWITCHYARD_KEEP_MEMOS in the environment. It is off because
	// a test that kills a node usually means the loss of its machine, which is the harder case. See journal/memo.md.
	KeepMemos bool
	// NodeArgs are added to each node's command.
	NodeArgs []string
	// Advertise, if set, returns the base port at which the others reach the node
	// that listens at port, so that a proxy can stand between them. It is called
	// once for each node, before any starts.
	Advertise func(name string, port int) int
	// Machine, if set, returns the address at which a node listens instead of loopback,
	// and the start of a command that runs it in the network namespace with that address.
	Machine func(name string) (host string, prefix []string)
}

// A Cluster is a set of child processes. It never restarts one by itself.
type Cluster struct {
	config Config
	shape  shape
	dir    string
	lock   *flock.Flock
	ports  *Ports // nil if the range was not ours to choose
	nodes  []*Process
	// slots is how many nodes have been given ports, retired ones too.
	slots int
	// nodeArgs end the command of every node that knows the initial members.
	nodeArgs []string
	// asNode is n1's certificate, if the cluster is secure.
	asNode *tls.Config
}

// Start starts a cluster and returns once it is ready. The context bounds only
// that wait; the caller must call Stop.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c := new(Cluster)
	if err := c.start(ctx, config); err != nil {
		c.Kill()
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, config Config) error {
	if err := c.claim(config.Dir); err != nil {
		return err
	}
	shape, err := c.chooseShape(config)
	if err != nil {
		return err
	}
	c.config, c.shape = config, shape
	c.plan(config, shape)
	if config.DiskRig != "" {
		for _, p := range c.nodes {
			if p.Disk, err = MountDisk(config.DiskRig, filepath.Dir(p.Dir)); err != nil {
				return err
			}
		}
	}
	if config.Prepare != nil {
		for _, p := range c.nodes {
			if err := config.Prepare(p); err != nil {
				return err
			}
		}
	}
	if shape.Secure {
		if err := c.secure(); err != nil {
			return err
		}
	}
	for _, p := range c.Processes() {
		if err := p.awaitPorts(ctx); err != nil {
			return err
		}
	}
	if err := writeJSON(filepath.Join(c.dir, shapeFile), shape); err != nil {
		return err
	}
	for _, p := range c.Processes() {
		if err := p.Start(); err != nil {
			return err
		}
	}
	// A node that retired in an earlier start ends by itself, and is left out.
	for err := awaitReady(ctx, c.Processes()); err != nil; err = awaitReady(ctx, c.Processes()) {
		before := len(c.nodes)
		if c.nodes = slices.DeleteFunc(c.nodes, (*Process).retired); len(c.nodes) == before {
			return err
		}
	}
	if shape.Secure {
		if err := c.makeAdminToken(ctx); err != nil {
			return err
		}
	}
	return writeJSON(filepath.Join(c.dir, ManifestFile), c.Manifest())
}

// claim locks the directory, and removes the manifest so that whoever waits for it
// does not find that of an earlier start.
func (c *Cluster) claim(dir string) (err error) {
	if c.dir, err = filepath.Abs(dir); err != nil {
		return err
	}
	if err := os.MkdirAll(c.dir, 0o750); err != nil {
		return err
	}
	c.lock = flock.New(filepath.Join(c.dir, "lock"))
	if locked, err := c.lock.TryLock(); err != nil {
		return err
	} else if !locked {
		return fmt.Errorf("%s is in use by a running cluster", c.dir)
	}
	if err := os.Remove(filepath.Join(c.dir, ManifestFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (c *Cluster) chooseShape(config Config) (shape, error) {
	var old shape
	if err := readJSON(filepath.Join(c.dir, shapeFile), &old); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return shape{}, err
	}
	s := shape{Nodes: cmp.Or(config.Nodes, old.Nodes, DefaultNodes), Port: cmp.Or(config.Port, old.Port), Secure: config.Secure || old.Secure}
	if s.InitialMembers = cmp.Or(old.InitialMembers, minNodes); old.InitialMembers == 0 && s.Nodes >= DefaultNodes {
		s.InitialMembers = DefaultNodes // The metadata store would grow to as many anyway.
	}
	switch {
	case old.Nodes > 0 && s.Secure != old.Secure:
		return s, fmt.Errorf("%s holds a cluster that is not secure; use another directory", c.dir)
	case s.Nodes < minNodes || s.Nodes > maxNodes:
		return s, fmt.Errorf("a local cluster has %d to %d nodes, not %d", minNodes, maxNodes, s.Nodes)
	case s.Port < 0 || s.Port+RangeSize > 1<<16:
		return s, fmt.Errorf("there are not %d ports from %d", RangeSize, s.Port)
	case s.Nodes < old.Nodes || old.Port != 0 && s.Port != old.Port:
		return s, fmt.Errorf("%s holds a cluster of %d nodes at port %d; resume it as that, or use another directory", c.dir, old.Nodes, old.Port)
	case s.Port == 0:
		ports, err := ReservePorts()
		if err != nil {
			return s, err
		}
		c.ports, s.Port = ports, ports.First
	}
	return s, nil
}

// plan works out each process's command.
func (c *Cluster) plan(config Config, s shape) {
	var shared, members []string
	for range s.Nodes {
		p, advertised := c.addNode()
		members = append(members, p.Name+"="+advertised)
	}
	if len(config.Metadata) > 0 {
		shared = append(shared, "--metadata", strings.Join(config.Metadata, ","))
	} else {
		shared = append(shared, "--initial-members", strings.Join(members[:s.InitialMembers], ","))
	}
	c.nodeArgs = slices.Concat(shared, config.NodeArgs)
	for _, p := range c.nodes {
		p.Command = slices.Concat(p.Command, c.nodeArgs)
	}
}

// StartGuest starts one more node, without waiting for it, or returns nil if there
// is no room for one. It is the caller's to end, before the next guest is started.
func (c *Cluster) StartGuest(name string) (*Process, error) {
	if c.slots >= maxNodes || c.shape.Secure {
		return nil, nil
	}
	p := c.nextNode(name)
	p.Command = slices.Concat(p.Command, c.nodeArgs)
	return p, p.Start()
}

// nextNode plans a node at the first ports that none has.
func (c *Cluster) nextNode(name string) *Process {
	p := newProcess(name, c.dir, c.shape.Port+c.slots*nodeSpacing, portsPerNode)
	p.KeepsMemo = c.config.KeepMemos || os.Getenv("SWITCHYARD_KEEP_MEMOS") != ""
	if c.config.DiskRig != "" {
		p.Dir = filepath.Join(p.Dir, "data") // The directory is inside the disk, so that it can be removed or replaced.
	}
	web := loopback(p.port + 1)
	if c.config.Machine != nil {
		host, prefix := c.config.Machine(name)
		p.Command, p.Endpoint, web = prefix, fmt.Sprint(host, ":", p.port), fmt.Sprint(host, ":", p.port+1)
	}
	p.Command = append(p.Command, c.config.Binary, "node", "--name", name, "--dir", p.Dir, "--listen", p.Endpoint)
	if p.HTTP = "http://" + web; c.shape.Secure {
		p.HTTP = "https://" + web
	}
	p.probe = func(ctx context.Context) error { return probeHTTP(ctx, p.HTTP+"/readyz", c.asNode) }
	return p
}

func (c *Cluster) addNode() (p *Process, advertised string) {
	p = c.nextNode(fmt.Sprint("n", c.slots+1))
	if zones := c.config.Zones; len(zones) > 0 {
		p.Zone = zones[c.slots%len(zones)]
		p.Command = append(p.Command, "--zone", p.Zone)
	}
	advertised = p.Endpoint
	if c.config.Advertise != nil {
		advertised = loopback(c.config.Advertise(p.Name, p.port))
		p.Command = append(p.Command, "--advertise", advertised)
	}
	c.nodes, c.slots = append(c.nodes, p), c.slots+1
	return p, advertised
}

// Join adds a node, without a certificate, that is told only of one other, and does
// not start it. It must not be called beside any other method, and a later [Start]
// does not know of the node.
func (c *Cluster) Join(through *Process) *Process {
	p, _ := c.addNode()
	p.Command = slices.Concat(p.Command, []string{"--join", through.Endpoint}, c.config.NodeArgs)
	return p
}

// Dir returns the absolute path of the cluster's directory.
func (c *Cluster) Dir() string { return c.dir }

// Endpoints returns where each node serves clients, whether or not it is running.
func (c *Cluster) Endpoints() []string { return Endpoints(c.nodes) }

// Nodes returns the nodes, n1 first.
func (c *Cluster) Nodes() []*Process { return slices.Clone(c.nodes) }

// Processes returns all the cluster's processes, which are its nodes.
func (c *Cluster) Processes() []*Process { return c.Nodes() }

// Node returns the node with the given name, or nil.
func (c *Cluster) Node(name string) *Process {
	for _, p := range c.nodes {
		if p.Name == name {
			return p
		}
	}
	return nil
}

// WaitReady waits until every process that is running now is ready, and fails if
// one of them exits first.
func (c *Cluster) WaitReady(ctx context.Context) error {
	return awaitReady(ctx, slices.DeleteFunc(c.Processes(), func(p *Process) bool { return !p.Running() }))
}

// Kill kills every process at once, and waits until they are gone. They can be
// started again.
func (c *Cluster) Kill() { together(c.Processes(), (*Process).Kill) }

// Stop ends every process, and gives up the directory and the ports. The data stays.
func (c *Cluster) Stop() {
	if c.lock != nil && c.lock.Locked() {
		_ = os.Remove(filepath.Join(c.dir, ManifestFile)) // or the next start does
	}
	together(c.Processes(), (*Process).Stop)
	for _, p := range c.nodes {
		if p.LoseMemo(); p.Disk != nil {
			p.Disk.Unmount()
		}
	}
	if c.ports != nil {
		c.ports.Release()
	}
	if c.lock != nil {
		_ = c.lock.Unlock() // the lock goes with this process at the latest
	}
}

func together(processes []*Process, do func(*Process)) {
	var group sync.WaitGroup
	for _, p := range processes {
		group.Go(func() { do(p) })
	}
	group.Wait()
}

// Endpoints returns where each of the processes serves clients.
func Endpoints(processes []*Process) []string {
	var all []string
	for _, p := range processes {
		all = append(all, p.Endpoint)
	}
	return all
}
