package repair_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

var lossStories = flag.Uint64("loss-stories", 4, "how many seeds TestLossesStayAndTheRestReturns tries")

// The doomed nodes die before a restore, and their segments are given up.
var doomed = []string{"n8", "n9", "n10"}

// writeAndBackUp is [rig.writeOn], with a backup of the time when one of the segments is open and written.
func (r *rig) writeAndBackUp(open int, groups ...[]string) *metastore.Backup {
	backup := metastore.NoBackup()
	r.entryBytes = 100
	r.keepManifests()
	r.create(chain.Layout{}, groups[0]...)
	for i, next := range append(slices.Clone(groups[1:]), early) {
		if r.append(10); i == open {
			r.Sleep(time.Second)
			backup = r.backUp()
		}
		r.swap(next...)
	}
	r.append(2)
	r.awaitRepaired()
	return backup
}

// loseDoomed kills those nodes, and gives up some segments.
func (r *rig) loseDoomed(numbers ...uint64) {
	for _, name := range doomed {
		r.kill(name)
	}
	r.Sleep(10 * time.Second)
	for _, number := range numbers {
		_, err := r.home().AcceptLoss(r.Task, theLog, number, new(batch.Position))
		require.NoError(r.t, err)
	}
	r.Sleep(10 * time.Second)
}

func (r *rig) restoreWithout(backup *metastore.Backup, absent ...string) {
	r.startAll(slices.DeleteFunc(r.replaceStore(backup), func(name string) bool { return slices.Contains(absent, name) })...)
	r.Sleep(30 * time.Second)
}

func TestALossStaysThroughARestoreFromABackupThatHasItsSegmentOpen(t *testing.T) {
	for name, absent := range map[string][]string{"its nodes are absent": doomed, "its nodes are back": nil} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(10), func(r *rig) {
				backup := r.writeAndBackUp(1, early, doomed, late, late, early)
				r.loseDoomed(1)
				r.goOnWithout(backup, slices.Concat(late, absent)...)
				if absent != nil {
					r.startAll("n10")
					r.Sleep(30 * time.Second)
				}
				r.requireLost(10)
				r.requireLost(19)
				require.NoError(t, r.readRange(0, 10))

				r.startAll(late...)
				r.Sleep(30 * time.Second)
				r.requireLost(10)
				require.NoError(t, r.readRange(20, 50))
			})
		})
	}
}

func TestALossStaysIfItsSegmentIsTheLastThatARestoreFinds(t *testing.T) {
	scenario(t, repair.Options{}, nodes(10), func(r *rig) {
		r.keepManifests()
		r.create(chain.Layout{}, early...)
		r.grow(1, 10, doomed...)
		r.grow(1, 10, late...)
		r.append(2)
		r.awaitRepaired()
		r.loseDoomed(1)
		r.restoreWithout(metastore.NoBackup(), late...)
		require.EqualValues(t, 10, r.chain().Open().Restored.Position, "the log shows entries that were given up")

		r.startAll(late...)
		r.Sleep(30 * time.Second)
		r.requireLost(10)
		require.NoError(t, r.readRange(20, 22))
	})
}

// Each seed scatters a log over three groups of nodes, and takes it through two restores that miss
// some of them. The operator gives up some of what is missing, before and after each.
func TestLossesStayAndTheRestReturns(t *testing.T) {
	for seed := range *lossStories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(10), func(r *rig) {
				s := &lossStory{rig: r, random: rand.New(rand.NewPCG(seed, 0)), lost: map[batch.Position]bool{}}
				s.tell()
			})
		})
	}
}

type lossStory struct {
	*rig
	random *rand.Rand
	// lost has the positions that were given up.
	lost map[batch.Position]bool
}

func (s *lossStory) tell() {
	var groups [][]string
	for range 7 {
		groups = append(groups, [][]string{early, late, doomed}[s.random.IntN(3)])
	}
	backedUp := s.random.IntN(10)
	s.t.Log("the segments are on", groups, "and the backup is of number", backedUp)
	backup := s.writeAndBackUp(backedUp, groups...)
	s.loseDoomed()
	s.giveUpSome()
	for range 2 {
		absent := [][][]string{{late}, {doomed}, {late, doomed}, {doomed, late}}[s.random.IntN(4)]
		s.t.Log("a restore misses", absent)
		s.restoreWithout(backup, slices.Concat(absent...)...)
		s.check(false)
		s.giveUpSome()
		if s.chain().Recovering() && s.random.IntN(4) > 0 {
			s.giveUp(s.chain().Open().Number)
			s.Sleep(10 * time.Second)
			s.giveUpSome()
		}
		for _, group := range absent[:s.random.IntN(len(absent)+1)] {
			s.t.Log(group, "come late")
			s.startAll(group...)
			s.Sleep(30 * time.Second)
			s.check(false)
			s.giveUpSome()
		}
		if backup = metastore.NoBackup(); s.random.IntN(3) == 0 {
			s.t.Log("a new backup is made")
			backup = s.backUp()
		}
	}
	for _, name := range slices.Concat(late, doomed) {
		if s.nodes[name].Engine == nil {
			s.start(name)
		}
	}
	s.Sleep(time.Minute)
	s.check(true)
}

func (s *lossStory) giveUpSome() {
	for _, segment := range s.sealed() {
		if !segment.Empty() && s.random.IntN(3) == 0 {
			s.giveUp(segment.Number)
		}
	}
	s.check(false)
}

func (s *lossStory) giveUp(number uint64) {
	lost, err := s.home().AcceptLoss(s.Task, theLog, number, new(batch.Position))
	if err != nil || lost.Any() {
		s.t.Log("the loss of segment", number, "is asked for:", lost.From, lost.To, err)
	}
	for p := lost.From; p < min(lost.To, s.tail); p++ {
		s.lost[p] = true
	}
}

// check wants LOST at exactly the positions that were given up. With whole, it wants an entry at each of the others.
func (s *lossStory) check(whole bool) {
	c := s.chain()
	for p := range s.tail {
		if c.Recovering() && p >= c.Open().Restored.Position {
			require.False(s.t, whole, "the log has not gone on: %v", c.Refusal())
			return
		} else if segment := c.Holding(p); s.lost[p] {
			s.requireLost(p)
		} else if p < segment.Start {
			s.t.Fatalf("nobody has given up position %d", p)
		} else if whole {
			require.NoError(s.t, s.readRange(p, p+1))
		}
	}
}
