// Package local runs a cluster of real processes on this machine.
//
// A cluster owns a folder and a range of ports:
//
//	NAME/, NAME.log   each process's data and output
//	certs/, admin.token   if it is secure
//	shape.json        what a later start must keep, since nodes remember their peers' addresses
//	cluster.json      how to reach and restart each node; written once all are ready
//
//	+0, +10, ...      nodes n1, n2, ..., of which the first three are founders
//	+190, +192, +194  e1 to e3, the etcd loglet's own cluster
package local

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

	founders     = 3
	maxNodes     = etcdOffset / nodeSpacing
	nodeSpacing  = 10
	portsPerNode = 5
	etcdMembers  = 3
	etcdOffset   = 190
	portsPerEtcd = 2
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
	// NoEtcdLoglet saves three processes, and the nodes then lack that protocol.
	NoEtcdLoglet bool
	// Metadata lists the endpoints of an etcd to use instead of the embedded one.
	Metadata []string
	// Secure turns on TLS and access control. A cluster that has had them keeps them.
	Secure bool
	// NodeArgs are added to each node's command.
	NodeArgs []string
	// Advertise, if set, returns the base port at which the others reach the node
	// that listens at port, so that a proxy can stand between them. It is called
	// once for each node, before any starts.
	Advertise func(name string, port int) int
}

// A Cluster is a set of child processes. It never restarts one by itself.
type Cluster struct {
	dir   string
	lock  *flock.Flock
	ports *Ports // nil if the range was not ours to choose
	nodes []*Process
	etcd  []*Process
	// guest plans a node that is not one of nodes.
	guest func(name string) *Process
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
	c.plan(config, shape)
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
	if err := awaitReady(ctx, c.Processes()); err != nil {
		return err
	}
	if shape.Secure {
		if err := c.makeAdminToken(ctx); err != nil {
			return err
		}
	}
	return writeJSON(filepath.Join(c.dir, ManifestFile), c.Manifest())
}

// claim locks the folder, and removes the manifest so that whoever waits for it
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
	switch {
	case old.Nodes > 0 && s.Secure != old.Secure:
		return s, fmt.Errorf("%s holds a cluster that is not secure; use another folder", c.dir)
	case s.Nodes < founders || s.Nodes > maxNodes:
		return s, fmt.Errorf("a local cluster has %d to %d nodes, not %d", founders, maxNodes, s.Nodes)
	case s.Port < 0 || s.Port+RangeSize > 1<<16:
		return s, fmt.Errorf("there are not %d ports from %d", RangeSize, s.Port)
	case s.Nodes < old.Nodes || old.Port != 0 && s.Port != old.Port:
		return s, fmt.Errorf("%s holds a cluster of %d nodes at port %d; resume it as that, or use another folder", c.dir, old.Nodes, old.Port)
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
	newProcess := func(verb, name string, port, ports int) *Process {
		p := &Process{
			Name:     name,
			Endpoint: loopback(port),
			Dir:      filepath.Join(c.dir, name),
			Log:      filepath.Join(c.dir, name+".log"),
			port:     port,
			ports:    ports,
		}
		p.Command = []string{config.Binary, verb, "--name", name, "--dir", p.Dir, "--listen", p.Endpoint}
		return p
	}

	var shared []string
	if !config.NoEtcdLoglet {
		var members []string
		for i := range etcdMembers {
			p := newProcess("etcd", fmt.Sprint("e", i+1), s.Port+etcdOffset+i*portsPerEtcd, portsPerEtcd)
			p.probe = func(ctx context.Context) error { return probeEtcd(ctx, p.Endpoint, c.asNode) }
			members = append(members, p.Name+"="+p.Endpoint)
			c.etcd = append(c.etcd, p)
		}
		for _, p := range c.etcd {
			p.Command = append(p.Command, "--founders", strings.Join(members, ","))
		}
		shared = append(shared, "--etcd-loglet", strings.Join(endpoints(c.etcd), ","))
	}

	newNode := func(name string, i int) *Process {
		p := newProcess("node", name, s.Port+i*nodeSpacing, portsPerNode)
		if p.HTTP = "http://" + loopback(p.port+1); s.Secure {
			p.HTTP = "https://" + loopback(p.port+1)
		}
		p.probe = func(ctx context.Context) error { return probeHTTP(ctx, p.HTTP+"/readyz", c.asNode) }
		return p
	}
	var members []string
	for i := range s.Nodes {
		p := newNode(fmt.Sprint("n", i+1), i)
		advertised := p.Endpoint
		if config.Advertise != nil {
			advertised = loopback(config.Advertise(p.Name, p.port))
			p.Command = append(p.Command, "--advertise", advertised)
		}
		members = append(members, p.Name+"="+advertised)
		c.nodes = append(c.nodes, p)
	}
	if len(config.Metadata) > 0 {
		shared = append(shared, "--metadata", strings.Join(config.Metadata, ","))
	} else {
		shared = append(shared, "--founders", strings.Join(members[:founders], ","))
	}
	for _, p := range c.nodes {
		p.Command = slices.Concat(p.Command, shared, config.NodeArgs)
	}
	if s.Nodes < maxNodes && !s.Secure {
		c.guest = func(name string) *Process {
			p := newNode(name, s.Nodes)
			p.Command = slices.Concat(p.Command, shared, config.NodeArgs)
			return p
		}
	}
}

// StartGuest starts one more node, without waiting for it, or returns nil if there
// is no room for one. It is the caller's to end, before the next guest is started.
func (c *Cluster) StartGuest(name string) (*Process, error) {
	if c.guest == nil {
		return nil, nil
	}
	p := c.guest(name)
	return p, p.Start()
}

// Dir returns the absolute path of the cluster's folder.
func (c *Cluster) Dir() string { return c.dir }

// Endpoints returns where each node serves clients, whether or not it is running.
func (c *Cluster) Endpoints() []string { return endpoints(c.nodes) }

// Nodes returns the nodes, n1 first.
func (c *Cluster) Nodes() []*Process { return slices.Clone(c.nodes) }

// Etcd returns the members of the etcd loglet's cluster.
func (c *Cluster) Etcd() []*Process { return slices.Clone(c.etcd) }

// Processes returns the nodes and then the members of the etcd loglet's cluster.
func (c *Cluster) Processes() []*Process { return slices.Concat(c.nodes, c.etcd) }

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

// Stop ends every process, and gives up the folder and the ports. The data stays.
func (c *Cluster) Stop() {
	together(c.Processes(), (*Process).Stop)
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

func endpoints(processes []*Process) []string {
	var all []string
	for _, p := range processes {
		all = append(all, p.Endpoint)
	}
	return all
}
