// Package verify tests Switchyard from outside. It starts real processes, loads
// them through the public API, injects faults, heals the cluster, and leaves a
// history for package history to check.
//
// It needs Linux's /proc, and neither root nor any help from the nodes.
package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
)

// DefaultMaxOutage is what the sixth promise allows, here as in the simulator.
const DefaultMaxOutage = 10 * time.Second

// Config describes a run. Every field but Seed, Faults, InTurn and DiskRig must be set.
type Config struct {
	// Binary is the path of the switchyard binary, and Dir an empty directory for the cluster.
	Binary, Dir string
	// Seed picks the faults, their order and their lengths. It cannot fix what
	// the processes are doing when each lands, so a run does not replay exactly.
	Seed uint64
	// Duration is how long faults are injected.
	Duration time.Duration
	// MaxOutage is how long a cluster that ought to work may leave a client without service.
	MaxOutage time.Duration
	// Timeout is how long it may take over anything else, such as a repair, before it is called stuck.
	Timeout time.Duration
	Nodes   int
	// Rate is the appends a second of the pipelined writers together, and Size
	// the mean size of an entry.
	Rate, Size int
	// Protocols are those that logs swap between.
	Protocols []string
	// Faults names the kinds to inject, of those in FaultKinds. It may be empty.
	Faults []string
	// InTurn gives each of Faults one round, alone and held if it is survivable, and then ends the faults.
	InTurn bool
	// Secure turns on TLS and access control.
	Secure bool
	// DiskRig is the path of tools/diskrig, without which the faults of disks are left out.
	DiskRig string
	// Progress gets a line for each fault.
	Progress io.Writer
}

// A run is what the workload and the faults share.
type run struct {
	Config
	history *checker.History
	cluster *localcluster.Cluster
	network *partition.Network
	began   time.Time
}

func (r *run) now() time.Duration { return time.Since(r.began) }

// random returns one of the seed's independent streams.
func (r *run) random(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(r.Seed, stream)) }

func (r *run) sayf(format string, args ...any) {
	fmt.Fprintf(r.Progress, "%s %7.2fs  %s\n", time.Now().Format("15:04:05.000"), r.now().Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) violate(p checker.Promise, format string, args ...any) {
	r.history.Violate(p, r.now(), format, args...)
	r.sayf("VIOLATION of %q: %s", p, fmt.Sprintf(format, args...))
}

// Run makes one run and returns its history. An error means that the run could
// not be made; whatever the cluster does wrong is in the history. If ctx ends,
// the faults end early and the rest of the run follows as usual.
func Run(ctx context.Context, config Config) (*checker.History, error) {
	kinds, err := config.check()
	if err != nil {
		return nil, err
	}
	r := &run{Config: config, history: new(checker.History), began: time.Now()}
	if r.network, err = partition.New(); err != nil {
		return nil, err
	}
	defer r.network.Close()
	if err := r.startCluster(ctx); err != nil {
		return nil, err
	}
	defer r.cluster.Stop()
	defer r.cluster.Kill()

	w, err := startWorkload(ctx, r)
	if err != nil {
		return nil, err
	}
	defer w.close()
	r.sayf("seed %d: %d nodes in %s", r.Seed, r.Nodes, r.Dir)

	n := &nemesis{run: r, workload: w, kinds: kinds, killed: map[*localcluster.Process]bool{}, diskDied: map[*localcluster.Process]bool{}}
	if r.InTurn {
		n.takeTurns(ctx)
	} else {
		n.torment(ctx)
	}
	r.sayf("healed; everything must now finish")
	finished := w.finish()
	if finished && slices.Contains(r.Faults, killAll.name) {
		// What was just read back may have come from memory.
		n.inject(killAll, r.random(0))()
		served := w.probe(checker.ServiceResumes, "after everything was restarted")
		finished = w.readBack() && served
	}
	if finished {
		w.rest()
	}
	n.reviveCrashed()
	return r.history, n.searchLogs()
}

func (c Config) check() ([]faultKind, error) {
	if c.Rate <= 0 || c.Duration <= 0 || c.MaxOutage <= 0 || c.Timeout <= 0 || len(c.Protocols) == 0 {
		return nil, errors.New("the rate and the durations must be positive, and there must be a protocol")
	}
	if c.Size < checker.MinEntryBytes || c.Size > maxSize {
		return nil, fmt.Errorf("the size must be from %d to %d bytes", checker.MinEntryBytes, maxSize)
	}
	if files, _ := os.ReadDir(c.Dir); len(files) > 0 {
		return nil, fmt.Errorf("%s is not empty", c.Dir)
	}
	var kinds []faultKind
	for _, name := range c.Faults {
		i := slices.Index(FaultKinds(), name)
		if i < 0 {
			return nil, fmt.Errorf("there is no fault %q; there are %v", name, FaultKinds())
		}
		kinds = append(kinds, faultKinds[i])
	}
	return kinds, nil
}

func (r *run) startCluster(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	var proxyErr error
	r.cluster, err = localcluster.Start(ctx, localcluster.Config{
		Binary:  r.Binary,
		Dir:     r.Dir,
		Nodes:   r.Nodes,
		Secure:  r.Secure,
		Zones:   zones,
		DiskRig: r.DiskRig,
		// Copies are replaced while a fault still lasts, and scrubbed while they are being moved.
		NodeArgs: []string{"--memory", fmt.Sprint(maxResident, "B"), "--repair-after", "1s", "--scrub-every", "10s", "--archive-delete-after", "1s"},
		Advertise: func(name string, port int) int {
			front, err := r.network.Front(name, port)
			if err != nil {
				proxyErr = err
				cancel()
			}
			return front
		},
	})
	if err != nil {
		return errors.Join(proxyErr, err)
	}
	for _, p := range r.cluster.Nodes() {
		r.network.Know(p.Name, p.PID())
	}
	return nil
}
