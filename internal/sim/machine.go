package sim

import (
	"context"
	"fmt"
	"strings"
	"syscall"

	"github.com/switchyard-log/switchyard/internal/disk"
	"github.com/switchyard-log/switchyard/internal/disk/memfs"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/metastore"
	"github.com/switchyard-log/switchyard/internal/rpc"
	"github.com/switchyard-log/switchyard/internal/virtuallog"
	"github.com/switchyard-log/switchyard/loglet/quorum"
	"github.com/switchyard-log/switchyard/loglet/striped"
	"github.com/switchyard-log/switchyard/loop"
)

// A machine is a name and a disk, on which one node after another runs.
type machine struct {
	w    *world
	name string
	fs   *memfs.FS
	disk uint64
	// A machine that is powered refuses connections while no node runs. Any other is silent.
	powered bool
	node    *node
	// lossy is set once its disk has lost something that it had synced.
	lossy bool
}

// A node is one run of the engine.
type node struct {
	*process
	engine *engine.Engine
	// ready is set once it serves clients.
	ready bool
	// diskFailed is set if a write or a sync has, after which the node needs a restart.
	diskFailed bool
	// owed counts the appends and tail checks that its gateway has not answered.
	owed int
}

func (w *world) addMachine() *machine {
	m := &machine{w: w, name: fmt.Sprint("n", len(w.machines)+1), fs: memfs.New(), disk: w.Uint64() | 1}
	w.machines = append(w.machines, m)
	m.start()
	return m
}

// machine returns the one with a name, or nil.
func (w *world) machine(name string) *machine {
	for _, m := range w.machines {
		if m.name == name {
			return m
		}
	}
	return nil
}

func (m *machine) ready() bool { return m.node != nil && m.node.ready }

// start wires a node together as package node does, unless one is running.
func (m *machine) start() {
	if m.node != nil {
		return
	}
	w := m.w
	w.tracef(Story, m.name, "starts")
	n := &node{process: w.newProcess(m.name)}
	m.node, m.powered = n, true
	store, err := disk.Open(n.loop, m.fs, memfs.SmallOptions())
	if err != nil {
		panic(err)
	}
	n.engine = engine.New(engine.Config{
		Self:     metastore.Node{Name: m.name, Address: m.name, Disk: m.disk},
		Endpoint: rpc.NewEndpoint(n.loop, m.name, n),
		KV:       storeClient{w.store, n.process}, Disk: store, Limits: w.plan.Limits, Logger: w.logger(m.name),
		Protocols: func(e *engine.Engine) virtuallog.Protocols {
			replica := &quorum.Replica{Run: e.Run, Disk: m.disk, Store: store}
			replica.Serve(e.Endpoint)
			fast := quorum.New(e.Endpoint, e.Peers)
			return virtuallog.Protocols{
				"quorum":    spy{fast, n.process},
				"striped":   spy{striped.New(n.loop, "quorum", fast), n.process},
				centralName: spy{centralLoglet{w.central, n.process}, n.process},
			}
		},
	})
	w.audit.watchMirror(n)
	n.loop.Go(func(t *loop.Task) {
		if err := n.engine.Join(t); err != nil {
			w.violate("%s cannot join: %v", m.name, err)
		}
		n.ready = true
	})
}

// kill ends the node as SIGKILL does: what it wrote and did not sync stays visible, for now.
func (m *machine) kill() {
	if m.node == nil {
		return
	}
	m.w.tracef(Story, m.name, "is killed")
	m.stop((*memfs.FS).Clone)
	for _, other := range m.w.machines {
		m.w.net.reset(m.name, other.name)
	}
}

// cutPower ends the node silently, and loses or tears what it had not synced.
func (m *machine) cutPower() {
	m.w.tracef(Story, m.name, "loses power")
	m.powered = false
	m.stop(func(fs *memfs.FS) *memfs.FS { return fs.Crash(m.w.Rand) })
}

// stop ends the node, if possible in the middle of a job of its disk, and keeps what remains of that disk.
func (m *machine) stop(remains func(*memfs.FS) *memfs.FS) {
	var left *memfs.FS
	if n := m.node; n != nil {
		m.node = nil
		n.kill()
		if len(n.jobs) > 0 && n.stalled.shut == 0 {
			m.fs.Intercept(func(op memfs.Op, _ string) error {
				if left == nil && (op == memfs.Sync || op == memfs.SyncDir || m.w.chance(0.2)) {
					left = remains(m.fs)
					m.w.reach(DiedWriting)
				}
				return nil
			})
			pick(m.w.dice, n.jobs...).work(context.Background())
		}
	}
	if left == nil {
		left = remains(m.fs)
	}
	m.fs = left
}

// failDisk makes operations of one kind fail, until the node stops or mend is called.
func (m *machine) failDisk(failing memfs.Op) (mend func()) {
	fs, n := m.fs, m.node
	fs.Intercept(func(op memfs.Op, _ string) error {
		if op != failing {
			return nil
		}
		n.diskFailed = true
		m.w.reach(DiskFailed)
		return syscall.EIO
	})
	return func() { fs.Intercept(nil) }
}

// wipe gives a machine that is down an empty disk.
func (m *machine) wipe() {
	m.w.tracef(Story, m.name, "gets an empty disk")
	m.fs, m.disk, m.lossy = memfs.New(), m.w.Uint64()|1, true
}

// restore gives a machine that is down its disk as it once was.
func (m *machine) restore(earlier *memfs.FS, id uint64) {
	m.w.tracef(Story, m.name, "gets an older disk")
	m.fs, m.disk, m.lossy = earlier, id, true
}

// corrupt flips a bit near the start of a share of the blocks of the disk's copies.
func (m *machine) corrupt(share float64) {
	const block = 4096
	m.w.tracef(Story, m.name, "has bits flipped")
	m.lossy = true
	files, _ := m.fs.List()
	for _, f := range files {
		for at := int64(0); at < f.Size && strings.HasSuffix(f.Name, ".copy"); at += block {
			if m.w.chance(share) {
				m.fs.FlipBit(f.Name, 8*at+m.w.Int64N(8*128))
			}
		}
	}
}
