package sim

import (
	"fmt"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A tenant is the only writer of entries to a log that is deleted and made again under it.
// It is pinned to the log in which it took its epoch, as the clients' writers are.
type tenant struct {
	*workload
	ref engine.Ref
	// next is sent until it is answered, and must land at tail. It has no epoch while the tenant needs one.
	next batch.Record
	tail uint64
	// unsure is set if an earlier writer's append to this log may still land.
	unsure bool
}

func (x *tenant) step(t *loop.Task) {
	if !x.next.HasEpoch {
		x.takeEpoch(t)
		return
	}
	deletedBefore, ref, record := x.deleted(), x.ref, x.next
	answer, err := ask(t, x.anyMachine(), x.drawTimeout(), func(t *loop.Task, n *node) (none dedup.Answer, _ error) {
		log, err := n.engine.Logs.Find(t, ref.Name)
		if err == nil && ref.Check(log) != nil {
			log, err = n.engine.Logs.Latest(t, ref.Name)
		}
		if err == nil {
			err = ref.Check(log)
		}
		if err != nil {
			return none, err
		}
		return owe(t, n, func(log *virtuallog.Log, done func(dedup.Answer, error)) {
			n.engine.Gateway.Append(log, []batch.Record{record}, func(answers []dedup.Answer, err error) {
				if err != nil {
					done(none, err)
				} else {
					done(answers[0], nil)
				}
			})
		}, log)
	})
	switch {
	case api.AsError(err).GetCode() == api.Error_NO_SUCH_LOG:
		if x.reach(LogRemade); !x.deleted() {
			x.violate("a writer was told that log %s is deleted, and it is not", ref.Name)
		}
		x.next.HasEpoch = false
	case err != nil:
	case deletedBefore:
		x.violate("a writer's append was answered %v, though its log had been deleted before it was sent", answer)
	case answer.Code == api.Error_REFUSED:
	case answer.Code == api.Error_EXPIRED && x.plan.Limits.Window < forever:
		x.next.HasEpoch = false
	case answer.Code != 0 || answer.Value < x.tail || answer.Value > x.tail && !x.unsure:
		x.violate("the only writer of log %s was answered %v when the tail was %d", ref.Name, answer, x.tail)
	case x.chance(0.7): // Otherwise the answer is lost, and the append is sent again.
		x.tail, x.next.Sequence, x.next.Settled = answer.Value+1, record.Sequence+1, record.Sequence+1
	}
}

func (x *tenant) takeEpoch(t *loop.Task) {
	type epoch struct{ log, age, tail uint64 }
	b, err := ask(t, x.anyMachine(), x.drawTimeout(), func(t *loop.Task, n *node) (epoch, error) {
		log, err := n.engine.Logs.Find(t, x.ref.Name)
		if err != nil {
			return epoch{}, err
		}
		tail, err := owe(t, n, n.engine.Gateway.CheckTail, log)
		if err != nil {
			return epoch{}, err
		}
		return epoch{log.Chain.ID, tail.Epoch, uint64(tail.CommitPoint.Position)}, nil
	})
	if err != nil {
		return
	}
	if x.unsure = b.log == x.ref.ID; !x.unsure && b.tail > 0 {
		x.violate("log %s was made again with %d entries that nobody sent to it", x.ref.Name, b.tail)
	}
	x.ref.ID, x.tail = b.log, b.tail
	x.next = batch.Record{
		Writer: batch.NameWriter("tenant", fmt.Sprint(t.NewID())), HasEpoch: true, Epoch: b.age,
		Count: 1, Entries: batch.PackEntries([][]byte{[]byte("rent")}),
	}
	x.next.Sign()
}

func (x *tenant) deleted() bool { return x.audit.named[x.ref.Name] != x.ref.ID }
