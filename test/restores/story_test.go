package restores

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

var (
	firstSeed = flag.Uint64("seed", 0, "tell the story of this seed, and not the usual ones")
	seeds     = flag.Uint64("seeds", 1, "with -seed, how many stories to tell from that seed on")
	binary    = flag.String("binary", "", "the switchyard to test, instead of this tree's")
)

// usualSeeds are the stories of 'make test-all'. Between them they catch the bugs of test/sim/planted/restores.go.
// A new draw changes every seed's story, so plant those again after adding one.
var usualSeeds = []uint64{18, 19, 24, 27, 28, 32, 39}

func TestStories(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("this test copies disks with GNU cp")
	}
	chosen := randtest.Seeds(usualSeeds...)
	if *firstSeed != 0 {
		chosen = nil
		for i := range *seeds {
			chosen = append(chosen, *firstSeed+i)
		}
	}
	for _, seed := range chosen {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			t.Logf("to repeat this story and keep its files: go -C test test ./restores -v -artifacts -seed %d", seed)
			tellStory(t, seed)
		})
	}
}

type story struct {
	*site
	rand *rand.Rand
	// delays draws which machines come late, and leaves the other draws as they would be without that.
	delays    *rand.Rand
	protocols []string
	archives  []archive
	backups   []*backup
	// entries has every one that was sent, by its text.
	entries map[string]*entry
	// Each of the pasts has its disks on the shelf. live is the one that the users are on.
	pasts []*past
	live  *past
	// takers are the histories that have run take-archives.
	takers []string
}

type backup struct {
	file string
	of   *past
}

// inputs are what a restore is given.
type inputs struct {
	// want is the past that the operator means to go on from. At least one disk is of that.
	want *past
	// parent, if set, is a history that the operator names without being asked.
	parent string
	// A machine that is gone has no disk here.
	disks  []*disk
	backup *backup
	// named are the archives for --archive.
	named []archive
	// interrupted is set if the first attempt is cut short.
	interrupted bool
	// late is set if the last machine starts only after the logs have gone on. beforeLate, if set, runs just before it does.
	late       bool
	beforeLate func()
}

type disk struct {
	node *localcluster.Process
	// of is nil for an empty disk.
	of *past
	// movedTo is where the operator has put the directory, on being told to move it away.
	movedTo string
}

func (d *disk) String() string {
	if d.of == nil {
		return d.node.Name + " empty"
	}
	return d.node.Name + " of " + d.of.name
}

func pick[T any](s *story, choices ...T) T { return choices[s.rand.IntN(len(choices))] }

func (s *story) oneIn(n int) bool { return s.rand.IntN(n) == 0 }

// tellStory draws nothing that depends on an answer or on timing, so a seed always makes the same choices.
func tellStory(t *testing.T, seed uint64) {
	s := newStory(t, seed, 3, 3, 4, 5)
	s.found()
	for range 3 + s.rand.IntN(3) {
		pick(s, s.goOn, s.clone, s.rehearse, s.rehearse, s.restoreForReal, s.restoreForReal)()
	}
	s.restoreForReal()
}

// newStory starts a cluster of one of some sizes.
func newStory(t *testing.T, seed uint64, sizes ...int) *story {
	s := &story{
		rand: rand.New(rand.NewPCG(seed, 0)), delays: rand.New(rand.NewPCG(seed, 1)),
		entries: map[string]*entry{}, protocols: []string{"quorum", "quorum", "striped"},
	}
	s.site = newSite(t, pick(s, sizes...))
	if s.oneIn(4) {
		s.protocols = append(s.protocols, "etcd")
	}
	for _, name := range []string{"archive-a", "archive-b"} {
		dir := filepath.Join(s.Dir(), name)
		require.NoError(t, os.Mkdir(dir, 0o700))
		s.archives = append(s.archives, archive(dir))
	}
	return s
}

// begin names a chapter.
func (s *story) begin(kind string) string {
	name := fmt.Sprint(kind, "-", len(s.pasts))
	s.tell("== %s", name)
	return name
}

// finish has the running cluster work, kills it, and puts its disks on the shelf.
func (s *story) finish(p *past) *past {
	bounds, err := s.client.Log(logs[0]).Bounds(s.bounded())
	require.NoError(s.t, err)
	p.history = bounds.ClusterId
	s.tell("%s is of history %s, and %s is at %d", p.name, p.history, logs[0], bounds.Tail)
	if p.parent == nil || !s.oneIn(6) {
		s.work(p)
	}
	if s.oneIn(2) {
		s.killUnderLoad(p)
	}
	s.Kill()
	s.client.Close()
	return s.shelve(p)
}

// shelve copies the disks as they are.
func (s *story) shelve(p *past) *past {
	for _, node := range s.Nodes() {
		s.copyDir(node.Dir, s.shelf(p, node))
	}
	s.pasts = append(s.pasts, p)
	return p
}

func (s *story) shelf(p *past, node *localcluster.Process) string {
	return filepath.Join(s.Dir(), "shelf", p.name, node.Name)
}

func (s *story) found() { s.live = s.finish(s.create()) }

// create begins the first chapter.
func (s *story) create() *past {
	p := &past{
		name: s.begin("live"), acked: map[slot]*entry{}, sent: map[*entry]bool{},
		trimmed: map[string]uint64{}, released: map[string]uint64{}, archives: map[string]archive{},
	}
	command := s.Nodes()[0].Command
	p.founders = strings.Count(command[slices.Index(command, "--initial-members")+1], "=")
	s.settle(true)
	for _, log := range logs {
		s.must("log", "create", log)
		require.NoError(s.t, s.append(s.bounded(), p, slot{log, 0}))
	}
	return p
}

func (s *story) goOn() { s.live = s.finish(s.startAsItIs("live")) }

// clone starts copies of the live disks without a restore. The live cluster then goes on too, so that one history has two pasts.
func (s *story) clone() {
	s.finish(s.startAsItIs("clone"))
	s.goOn()
}

func (s *story) startAsItIs(kind string) *past {
	p := s.live.child(s.begin(kind))
	for _, node := range s.Nodes() {
		s.copyDir(s.shelf(s.live, node), node.Dir)
	}
	for _, node := range s.Nodes() {
		s.start(node, p.founders)
	}
	s.dial()
	s.settle(kind == "live")
	v := s.read()
	require.NoError(s.t, errors.Join(p.explains(v, logs...), p.isWholeIn(v)))
	p.adopt(v)
	return p
}

func (s *story) rehearse() { s.finish(s.restore("rehearsal", s.mix())) }

func (s *story) restoreForReal() { s.live = s.finish(s.restore("restore", s.mix())) }

// restore begins a chapter with one. A rehearsal differs only in that it takes no archives, and the users do not move to it.
func (s *story) restore(kind string, in *inputs) *past {
	name, forReal := s.begin(kind), kind == "restore"
	for _, node := range s.Nodes() {
		require.NoError(s.t, node.Wipe())
	}
	for _, d := range in.disks {
		if d.of != nil {
			s.copyDir(s.shelf(d.of, d.node), d.node.Dir)
		}
	}
	held := s.holdings(in)
	o := &operator{story: s, inputs: in, expectation: s.expect(in), prefersLive: s.oneIn(2), from: in.parent}
	s.tell("the operator wants %s, and has %v: %+v", in.want.name, in.disks, o.expectation)
	if in.late {
		o.restoreWithALateMachine()
	} else {
		o.restore()
	}
	o.replaceMissingMachines()
	s.settleBy(forReal, o.acceptLostCopies)
	purged := forReal && s.oneIn(2)
	if forReal {
		s.await(s.takeArchives)
	}
	if purged { // Whatever the restore means to delete from an archive would otherwise stay for a day.
		s.must("metadata", "purge-archives", "--yes")
	}

	v := s.read()
	p := o.want.child(name)
	for log, shown := range o.audit(held, v) {
		if shown != o.want {
			s.tell("%s has gone on from %s", log, shown.name)
			p.takeLog(log, shown)
		}
	}
	p.adopt(v)
	p.founders, p.ignored = initialMembers, append(p.ignored, o.ignore...)
	p.wroteArchives = forReal && slices.ContainsFunc(s.pasts, func(p *past) bool { return p.wroteArchives })
	p.purged = purged && p.wroteArchives
	return p
}

// mix chooses the inputs of a restore.
func (s *story) mix() *inputs {
	in := &inputs{want: s.live, interrupted: s.oneIn(4)}
	if s.oneIn(4) {
		in.want = pick(s, s.pasts...)
	}
	for _, node := range s.Nodes() {
		in.disks = append(in.disks, &disk{node: node, of: in.want})
	}
	n, other := len(in.disks), pick(s, s.pasts...)
	for _, i := range s.rand.Perm(n)[:pick(s, 0, 1, 1, 1, 2, n-1)] {
		in.disks[i].of = pick(s, nil, other, other, pick(s, s.pasts...))
	}
	if n > initialMembers && in.disks[n-1].of == nil && s.oneIn(2) {
		in.disks = in.disks[:n-1]
	}
	if len(s.backups) > 0 && s.oneIn(2) {
		in.backup = pick(s, s.backups...)
	}
	for _, a := range s.archives {
		if s.oneIn(3) {
			in.named = append(in.named, a)
		}
	}
	if last := in.disks[len(in.disks)-1].of; len(in.disks) == n && n > initialMembers && last != nil && last.history != in.want.history {
		in.late = s.delays.IntN(2) == 1
	}
	return in
}
