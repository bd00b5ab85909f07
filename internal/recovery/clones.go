package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// Copies of a cluster's disks that are started without a restore keep its ID, and so does an operator's own store that has gone back. One history
// then has two pasts, and no --from can tell them apart. The restore stops if it finds proof of that, and the operator takes one side away.

// namesakes describes two logs of one name, of which neither was deleted, if new disks have joined a store that had gone back. That store let a
// program make its log again, and the later of the two would take the name.
func (e *evidence) namesakes() string {
	strangers := slices.DeleteFunc(slices.Clone(e.diskLost), func(name string) bool { return !e.replaced(name) })
	if len(strangers) == 0 {
		return ""
	}
	taken := map[string][]*logEvidence{}
	for _, id := range slices.Sorted(maps.Keys(e.logs)) {
		if l := e.logs[id]; len(l.records) > 0 && l.deletedAt == nil {
			if i := slices.IndexFunc(taken[l.name], func(other *logEvidence) bool { return !l.madeWithout(other) && !other.madeWithout(l) }); i >= 0 {
				return fmt.Sprintf("log %q has two histories: one log of that name is known to %s, and another to %s, and no disk has recorded the deletion of either. "+
					"If you deleted one, leave out the nodes that still know it. Otherwise it was made again after the metadata store had gone back, "+
					"and %s had joined that on new disks: move away those data directories. %s",
					l.name, e.nodesThatKnow(taken[l.name][i].id), e.nodesThatKnow(id), strings.Join(strangers, ", "), lineage.Again)
			}
			taken[l.name] = append(taken[l.name], l)
		}
	}
	return ""
}

// madeWithout reports whether a log was made in a restored store in which another has never gone on. That store did not lose the other
// by going back, since it never had it: see missed.go. A record that names no rebuild is from the store in which its log was made.
func (l *logEvidence) madeWithout(other *logEvidence) bool {
	return slices.ContainsFunc(l.records, func(own LogRecord) bool {
		return own.Store != 0 && len(own.Restores) == 0 &&
			!slices.ContainsFunc(other.records, func(r LogRecord) bool { return r.Store == own.Store || slices.Contains(r.Restores, own.Store) })
	})
}

func (e *evidence) nodesThatKnow(log uint64) string {
	return strings.Join(slices.DeleteFunc(slices.Sorted(maps.Keys(e.answered)), func(name string) bool {
		return !slices.ContainsFunc(e.answered[name].manifest.Logs, func(r LogRecord) bool { return r.ID == log })
	}), " and ")
}

// rivalMethod answers with [Witness.Rival].
var rivalMethod = rpc.Method[rpc.Nothing, string]{Name: "rebuild.rival"}

func (r *Rebuilder) serveRival(*loop.Task, string, *rpc.Nothing) (*string, error) {
	return new(r.witness.Rival()), nil
}

// rivals describes two disks that refute each other. That shows two histories even if no log has been written since they parted.
// A node that has one fails its comparison, so no other need be asked.
func (r *Rebuilder) rivals(t *loop.Task, e *evidence) string {
	answering := slices.Sorted(maps.Keys(e.answered))
	for _, name := range answering {
		rival, err := r.serveRival(t, "", nil)
		if name != r.Name {
			if e.answered[name].comparedWithAll(answering) || !r.peers.Get(name).Up {
				continue
			}
			rival, err = rivalMethod.Call(t, r.Endpoint, name, &rpc.Nothing{}, compareTimeout)
		}
		if err == nil && *rival != "" {
			return fmt.Sprintf("the cluster has two histories: the disks of %s and %s have each heard more from the other than that holds. %s", name, *rival, chooseAHistory)
		}
	}
	return ""
}

const chooseAHistory = "Stop every node, move away any data directory that has the history which you do not want, " +
	"and run 'switchyard metadata restore' again, with a backup of the other or with none"

// refuseFork fails if the history has two pasts. No log is rebuilt then, since one that was idle has two as well and does not show it. Each
// that has a chain is told why, for good: that chain may be of either past, and so may the nodes that the store has been told to wait for.
func (r *Rebuilder) refuseFork(t *loop.Task, e *evidence) error {
	store, why := r.logs.Store, ""
	e.addChains(store)
	for _, c := range store.Chains() {
		if c.Recovery != nil {
			why = cmp.Or(why, c.Recovery.Forked)
		}
	}
	if why == "" {
		why = cmp.Or(e.namesakes(), r.rivals(t, e))
	}
	if why == "" {
		return nil
	}
	for _, c := range store.Chains() {
		if c.Recovering() && c.Recovery.Forked == "" {
			if err := r.annotate(t, c, func(recovery *chain.Recovery) { recovery.Forked = why }); err != nil && !errors.Is(err, metastore.ErrChanged) {
				return err
			}
		}
	}
	return errors.New(why)
}
