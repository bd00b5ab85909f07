package repair_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/meta/metastore/metastoretest"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loglet"
)

// slow takes a second to copy ten entries, so that a scenario can act in the middle of a move.
var slow = repair.Options{Rate: 10 * entryBytes}

func (r *rig) awaitMove() {
	r.await("the first segment is moving", func() bool { return r.sealed()[0].Moving != nil })
	r.Sleep(200 * time.Millisecond)
}

func TestRepairWritesOnlyTheLostCopiesAndKeepsZonesApart(t *testing.T) {
	for _, protocol := range []string{"quorum", "striped"} {
		t.Run(protocol, func(t *testing.T) {
			scenario(t, repair.Options{}, []string{"a", "b", "c", "a", "b", "c", "c"}, func(r *rig) {
				r.create(chain.Layout{Protocol: protocol}, "n1", "n2", "n3")
				r.grow(20, 4, "n1", "n2", "n3")
				r.awaitRepaired()
				r.await("every segment has its date", func() bool { return r.chain().Undated() == r.chain().Open().Number })
				before := r.sealed()

				r.kill("n3")
				r.Sleep(repairAfter / 2)
				require.Equal(t, before, r.sealed()[:len(before)], "a node that may only be restarting was replaced")
				r.awaitTidy()
				targets := map[string]bool{}
				for i, was := range before {
					now := r.sealed()[i].Placement.AllMembers()
					for j, m := range was.Placement.AllMembers() {
						if m.Node != "n3" {
							require.Equal(t, m, now[j])
						} else {
							targets[now[j].Node] = true
						}
					}
				}
				require.Equal(t, map[string]bool{"n6": true, "n7": true}, targets)
				r.requireReadable()
			})
		})
	}
}

func TestRepairBeginsWithWhatTrimmingWillReachLast(t *testing.T) {
	scenario(t, slow, nodes(4), func(r *rig) {
		r.create(chain.Layout{}, "n1", "n2", "n3")
		r.grow(100, 1, "n1", "n2", "n3")
		r.awaitRepaired()
		r.kill("n3")
		lost := func(i int) bool { return slices.Contains(r.sealed()[i].Placement.Nodes(), "n3") }
		r.await("either end is repaired", func() bool { return !lost(0) || !lost(99) })
		require.True(t, lost(0))
	})
}

func TestABornSealedMemberIsFilledWhereItIs(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{}, "n1")
		r.kill("n3")
		r.Sleep(time.Second)
		r.grow(3, 4)
		require.Equal(t, 4, r.home().Repairer.Repair(r.Task).Segments)
		before := r.sealed()[2].Placement

		r.start("n3")
		r.awaitTidy()
		require.Equal(t, before, r.sealed()[2].Placement)
		r.kill("n2")
		r.home().fs.Intercept(func(op memfs.Op, _ string) error {
			if op == memfs.Read {
				return syscall.EACCES
			}
			return nil
		})
		r.requireReadable()
	})
}

func TestAMoveSurvivesTheLossOfAnyNodeThatTakesPartInIt(t *testing.T) {
	for _, victim := range []string{"a holder", "the other holder", "the target"} {
		t.Run(victim, func(t *testing.T) {
			scenario(t, slow, nodes(7), func(r *rig) {
				r.create(chain.Layout{}, "n2", "n3", "n4")
				r.grow(1, 300, "n1", "n5", "n6")
				r.awaitRepaired()
				r.nodes["n1"].fs.SetCapacity(0) // so that it is not the target
				r.kill("n4")
				r.awaitMove()
				name := r.sealed()[0].Moving.Members[slices.Index([]string{"a holder", "the other holder", "the target"}, victim)].Node
				r.kill(name)
				r.awaitTidy()
				r.requireReadable()

				r.start(name)
				r.start("n4")
				r.awaitTidy()
				r.await("no garbage is left", func() bool { return len(r.garbage()) == 0 })
			})
		})
	}
}

func TestACopyIsGivenUpOnlyForAWholeOne(t *testing.T) {
	scenario(t, slow, nodes(5), func(r *rig) {
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.grow(1, 300, "n1", "n2", "n3")
		r.awaitRepaired()
		r.home().fs.SetCapacity(0) // so that it is not the target
		r.Sleep(2 * time.Second)
		require.NoError(t, r.home().Repairer.Retire(r.Task, "n4"))
		r.awaitMove()
		target := r.sealed()[0].Moving.Members[2]

		// Whoever takes the move up again finds the target down, but not yet for long.
		r.kill(target.Node)
		for _, name := range []string{"n2", "n3", "n4"} {
			r.kill(name)
			r.start(name)
		}
		r.Sleep(repairAfter - time.Second)
		require.False(t, r.sealed()[0].Placement.Has(target))
	})
}

func TestAMoveThatIsOvertakenLeaksNothing(t *testing.T) {
	overtakers := map[string]func(*rig){
		"trim": func(r *rig) { r.trim(r.tail) },
		"deletion": func(r *rig) {
			require.NoError(r.t, r.home().DeleteLog(r.Task, "log", r.NewID()))
			r.create(chain.Layout{})
		},
	}
	for name, overtake := range overtakers {
		t.Run(name, func(t *testing.T) {
			// The mover waits ten seconds between two writes. By the second, the target has
			// deleted its copy and restarted, which makes it forget that it has.
			scenario(t, slow, nodes(5), func(r *rig) {
				r.create(chain.Layout{}, "n2", "n3", "n4")
				r.grow(1, 300, "n1", "n2", "n3")
				r.awaitRepaired()
				r.home().fs.SetCapacity(0)
				r.kill("n4")
				r.awaitMove()
				r.home().fs.SetCapacity(1 << 40)
				copy := fmt.Sprintf("%016x", r.sealed()[0].Moving.Members[2].Copy)
				require.Contains(t, r.nodes["n5"].copies(), copy)
				overtake(r)
				r.Sleep(3 * time.Second)
				require.NotContains(t, r.nodes["n5"].copies(), copy)
				r.kill("n5")
				r.start("n5")
				r.Sleep(time.Minute)
				r.awaitTidy()
			})
		})
	}
}

func TestAFailingDiskLosesTheLogAndGetsNoCopies(t *testing.T) {
	faults := map[string]func(*node){
		"full":    func(n *node) { n.fs.SetCapacity(0) },
		"stalled": func(n *node) { n.incarnation.stalled = true },
		"failed sync": func(n *node) {
			n.fs.Intercept(func(op memfs.Op, _ string) error {
				if op == memfs.Sync {
					return syscall.EIO
				}
				return nil
			})
		},
	}
	for name, fail := range faults {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(5), func(r *rig) {
				r.create(chain.Layout{}, "n2", "n3", "n4")
				r.append(5)
				fail(r.nodes["n2"])
				r.Sleep(time.Second)
				r.append(5)
				r.await("the log has left", func() bool { return !slices.Contains(r.chain().Open().Nodes(), "n2") })
				r.append(5)
				r.awaitRepaired()
				r.kill("n3")
				r.awaitRepaired()
				for _, s := range r.sealed() {
					// What it had whole it keeps, but it cannot have been given the rest.
					require.False(t, s.End.Position > 5 && slices.Contains(s.Nodes(), "n2"), "segment %d is on %v", s.Number, s.Nodes())
				}
				r.requireReadable()
			})
		})
	}
}

func TestAnOlderDiskIsRefilledAndLosesItsStrays(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{}, "n1")
		r.grow(4, 2)
		older := r.nodes["n3"].fs.Clone()
		r.trim(4)
		r.grow(2, 2)
		r.awaitTidy()

		r.kill("n3")
		n3 := r.nodes["n3"]
		n3.fs, n3.identity = older, r.NewID()
		r.start("n3")
		r.awaitTidy()
		for _, s := range r.sealed() {
			require.True(t, slices.ContainsFunc(s.Placement.Members, func(m loglet.Member) bool { return m.Disk == n3.identity }))
		}
	})
}

// They may be all that is left of what a metadata store forgot when it was restored.
func TestCopiesThatNoChainNamesStayOnADiskThatKeptItsIdentity(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.kill("n3")
		_, err := r.nodes["n3"].fs.Create("0000000000000001-0000000000000001.copy")
		require.NoError(t, err)
		r.start("n3")
		r.Sleep(time.Minute)
		require.Len(t, r.nodes["n3"].copies(), 1)
	})
}

func TestScrubFindsDamageAndStatusShowsItUntilItIsMended(t *testing.T) {
	scenario(t, repair.Options{ScrubEvery: time.Minute}, nodes(3), func(r *rig) {
		r.create(chain.Layout{}, "n1")
		r.grow(1, 10)
		r.awaitRepaired()
		r.Sleep(5 * time.Second)
		for _, name := range []string{"n1", "n2", "n3"} {
			r.nodes[name].damage(5)
			r.await("the damage is found", func() bool { return r.home().Repairer.Repair(r.Task).Segments == 1 })
			r.awaitRepaired()
		}
		r.requireReadable()
	})
}

func TestDamageIsMendedThoughTheSegmentWaitsForAnAbsentNode(t *testing.T) {
	for damaged, other := range map[string]string{"n2": "n3", "n3": "n2"} {
		t.Run(damaged, func(t *testing.T) {
			scenario(t, repair.Options{ScrubEvery: time.Minute}, nodes(4), func(r *rig) {
				r.home().fs.SetCapacity(0) // so that there is no spare
				r.Sleep(2 * time.Second)
				r.create(chain.Layout{}, "n2", "n3", "n4")
				r.kill("n4")
				r.grow(1, 10)
				r.Sleep(time.Minute)
				r.nodes[damaged].damage(5)
				r.Sleep(2 * time.Minute)
				r.kill(other)
				for _, err := range r.home().Gateway.Read(r.Task, r.log(), gateway.Range{To: new(r.tail)}) {
					require.NoError(t, err)
				}
			})
		})
	}
}

func TestAMoveWhoseTargetIsDamagedIsWrittenAgainOrPlacedAnew(t *testing.T) {
	for _, name := range []string{"index", "000000", "index, for good", "000000, for good"} {
		object, forGood := strings.CutSuffix(name, ", for good")
		t.Run(name, func(t *testing.T) {
			scenario(t, slow, nodes(3), func(r *rig) {
				r.create(chain.Layout{}, "n1")
				r.grow(1, 200)
				r.awaitRepaired()
				dir := t.TempDir()
				_, err := r.home().MoveSegments(r.Task, "log", chain.Destination{Protocol: "archive", Location: "file://" + dir}, nil, "")
				require.NoError(t, err)
				objects := func(suffix string) []string {
					found, _ := filepath.Glob(filepath.Join(dir, "*", "*."+suffix))
					return found
				}
				r.await("the copy is written", func() bool { return len(objects("index")) > 0 })
				corrupt := r.sealed()[0].Moving.ID
				path := objects(object)[0]
				require.NoError(t, os.WriteFile(path, []byte("rot"), 0o600))
				if forGood { // No file can take the place of a directory.
					require.NoError(t, os.Remove(path))
					require.NoError(t, os.Mkdir(path, 0o700))
				}
				r.await("it has moved", func() bool { return r.sealed()[0].Placement.Protocol == "archive" })
				require.Equal(t, forGood, r.sealed()[0].Placement.ID != corrupt)
				r.requireReadable()
			})
		})
	}
}

func TestAMoveReadsItsSourceOnceHoweverManyCopiesItMakes(t *testing.T) {
	scenario(t, slow, nodes(5), func(r *rig) {
		r.create(chain.Layout{Protocol: "striped"})
		r.grow(1, 500)
		r.awaitRepaired()
		copied := func() (bytes uint64) {
			for _, n := range r.nodes {
				bytes += n.Repairer.Copied
			}
			return bytes
		}
		before := copied()
		_, err := r.home().Repairer.Send(r.Task, r.log(), chain.Destination{Protocol: "quorum"}, r.tail)
		require.NoError(t, err)
		r.await("it has moved", func() bool { return r.sealed()[0].Placement.Protocol == "quorum" })
		require.Equal(t, 2*r.sealed()[0].End.Bytes, copied()-before, "once to copy it, and once to read it back")
	})
}

func TestAQuietClusterLeavesTheStoreAloneWhateverGarbageWaits(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		r.create(chain.Layout{}, "n1", "n2", "n3")
		r.grow(150, 1, "n1", "n2", "n3")
		r.kill("n3")
		r.trim(r.tail)
		r.Sleep(time.Minute)
		require.GreaterOrEqual(t, len(r.garbage()), 150)

		before, writes := r.requests, len(r.store.History)
		r.Sleep(5 * time.Minute)
		require.Equal(t, before, r.requests)
		require.Len(t, r.store.History, writes)

		r.start("n3")
		r.awaitTidy()
		r.await("no garbage is left", func() bool { return len(r.garbage()) == 0 })
	})
}

func TestACorrectedGoalDoesNotWaitOutTheBackoffOfTheWrongOne(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		r.grow(3, 2)
		send := func(protocol string) {
			_, err := r.home().Repairer.Send(r.Task, r.log(), chain.Destination{Protocol: protocol}, r.tail)
			require.NoError(t, err)
		}
		send("pigeon")
		r.Sleep(5 * time.Minute)
		require.NotEmpty(t, r.home().Problems(r.Task))

		send("striped")
		r.Sleep(2 * time.Second)
		progress, err := r.home().Repairer.Sending(r.Task, r.log())
		require.NoError(t, err)
		require.Equal(t, repair.Progress{Done: true}, progress)
		r.requireReadable()
	})
}

func TestARetirementWaitsForTheMetadataMember(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		r.create(chain.Layout{}, "n4", "n3", "n2")
		r.swap("n4", "n3", "n2")
		r.grow(2, 2, "n4", "n3", "n2")
		membership := func(member bool) {
			require.NoError(t, r.home().Store.UpdateNode(r.Task, "n4", func(n *metastore.Node) error { n.Metadata = member; return nil }))
		}
		progress := func() repair.Progress {
			p, err := r.home().Repairer.Retirement(r.Task, "n4")
			require.NoError(t, err)
			return p
		}
		membership(true)
		require.NoError(t, r.home().Repairer.Retire(r.Task, "n4"))
		r.Sleep(time.Minute)
		require.Equal(t, repair.Progress{Stuck: []string{"n4 is still a member of the metadata store, until another node has taken its place"}}, progress())
		membership(false)
		r.await("it has retired", func() bool { return progress().Done })
		r.requireReadable()
	})
}

// A restore may bring back a store that never knew the node, or knew it under an earlier identity.
func TestCopiesThatNoChainNamesStayOnADiskThatTheStoreHasForgotten(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		backup := r.home().Store.Backup()
		for _, name := range []string{"n1", "n2", "n3"} {
			r.kill(name)
		}
		r.store = metastoretest.Store{}
		require.NoError(t, metastore.Restore(r.Task, &metastoretest.Client{Store: &r.store}, "backup", backup))
		for _, name := range []string{"n3", "n4"} {
			r.nodes[name] = &node{name: name, fs: memfs.New(), identity: r.NewID()}
			_, err := r.nodes[name].fs.Create("0000000000000001-0000000000000001.copy")
			require.NoError(t, err)
			r.start(name)
			r.Sleep(time.Minute)
			require.Len(t, r.nodes[name].copies(), 1, name)
			r.kill(name)
		}
	})
}

func TestADestinationThatNoSegmentCanReachIsRefused(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{}, "n1")
		r.grow(1, 1)
		_, err := r.home().MoveSegments(r.Task, "log", chain.Destination{Protocol: "quorum", Location: "file:///somewhere"}, nil, "")
		require.ErrorContains(t, err, "takes no location")
	})
}

func TestAMoveMayBeAskedForWhileANodeIsAway(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{}, "n1")
		r.grow(1, 1)
		r.kill("n3")
		r.Sleep(3 * time.Second)
		_, err := r.home().MoveSegments(r.Task, "log", chain.Destination{Protocol: "striped"}, nil, "")
		require.NoError(t, err)
		r.start("n3")
		r.await("the segment has moved", func() bool { return r.sealed()[0].Placement.Protocol == "striped" })
		r.requireReadable()
	})
}

func TestOldSegmentsGetMoreCopiesWhenTheLogAsksForThemLater(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		r.create(chain.Layout{Replicas: 1}, "n1")
		r.grow(2, 4, "n1")
		r.Sleep(time.Minute) // The repairer has seen these segments, and found nothing to do.
		_, err := r.home().Swap(r.Task, "log", chain.SwapRequest{ID: r.NewID(), Layout: chain.Layout{Replicas: 3}})
		require.NoError(r.t, err)
		r.await("the first segment has three copies", func() bool { return len(r.sealed()[0].Placement.Members) == 3 })
		r.awaitTidy()
		r.requireReadable()
	})
}
