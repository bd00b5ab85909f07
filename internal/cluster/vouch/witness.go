package vouch

import (
	"context"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// Tick is how often a node counts while it writes, unless an acknowledgement
	// waits for a count. Every node asks every other, so a large cluster ticks more slowly.
	Tick        = 250 * time.Millisecond
	tickPerNode = 10 * time.Millisecond

	// format is the version of a saved record.
	format = 3
)

var (
	askMethod  = rpc.Method[Message, Message]{Name: "vouch.ask"}
	handMethod = rpc.Method[rpc.Nothing, rpc.Nothing]{Name: "vouch.byhand"}
)

// Config says which disk a witness is on, and how to reach it.
type Config struct {
	Disk, Incarnation uint64
	// Restore changes whenever the data directory is restored, and is zero if it never was.
	Restore uint64
	// Moved is set if the directory has taken its node's name from another address: see idle.go.
	Moved bool
	// Address is the node's, and Moves are those of its disk for which no operator has vouched.
	Address string
	Moves   []Move
	// Addresses, if set, returns the address that the disk has on record for each node, in a map that never changes.
	Addresses func() map[string]string
	// Found is the last that Save was given in an earlier incarnation, if anything.
	Found []byte
	// Save replaces that durably and atomically. It is called away from the loop, one call at a time.
	Save func([]byte) error
	// Timer, if set, is called on the loop before each Save with the stopwatch for it, and what it returns is called afterwards.
	Timer func(*loop.Stopwatch) (done func(took time.Duration, err error))
	// Writes, if set, returns a number that changes whenever the node writes something
	// that it must not forget. While it stands still the node counts less often.
	Writes func() uint64
	// Witnesses, if set, says at each tick who should keep this node's count: see quorum.go.
	Witnesses func() Witnesses
	// Away, if set, says whether a witness is known to be of no use just now: see third.go.
	Away func(name string) bool
	// Informed, if set, says whether Witnesses knows the cluster yet. Until then the last incarnation's stay.
	Informed func() bool
	// SealExposed, if set, is called before the incarnation gives up its witnesses. It seals each open copy that
	// the node shares with one that is down, and returns their IDs: see sealed.go.
	SealExposed func() []uint64
	// Stranded is called if too few of those that it named before are left. The node must then begin a new incarnation.
	Stranded func()
	// ByHand is what [Witness.WordOutlasts] returned for the last incarnation, if that ran in this process.
	ByHand bool
	// Recalled are the earlier incarnations for whose copies the machine's memo speaks, and Counted,
	// if set, notes each count in that memo before it is told. See package memo.
	Recalled []uint64
	Counted  func(incarnation, count uint64)
	// Refuted is called once, on the loop, if the disk is refuted by a node that is no rival. The node must then
	// give it a new identity and begin a new incarnation.
	Refuted func(why string)
}

// A Witness keeps a node's [State] on its disk, and in touch with the other nodes.
type Witness struct {
	*rpc.Endpoint
	// Changed says when a verdict may have.
	Changed loop.Signal

	config Config
	state  *State
	asking map[string]bool
	saving bool
	saved  loop.Signal
	err    error // of the last save
	// lastSave is how long that took.
	lastSave time.Duration
	refuted  bool
	voided   bool // the others have been sent [Message.Void]
	resting  bool // the last tick found no writes, and none has been announced since
	keeping  bool // a save is due, for a count that has been heard
	// owed are the answers to the nodes that wait for the next save to keep their counts.
	owed []func(*receipt, error)
	ackQueue

	// found is what the last incarnation recorded of each part, and parts measures those that this incarnation tracks.
	found map[string]Extents
	parts map[string]func() *table
}

// Encode returns what [Config.Save] is given.
func (r Record) Encode() []byte {
	encoded, _ := cbor.Marshal(r) // It has only numbers and strings.
	return append([]byte{format}, encoded...)
}

// Last returns the last counter of the disk, or a zero one.
func (r Record) Last() Counter {
	if len(r.Own) == 0 {
		return Counter{}
	}
	return history(r.Own).current()
}

// Parse decodes what [Config.Save] was given. A new disk has the zero record.
func Parse(saved []byte) (r Record, err error) {
	if len(saved) == 0 {
		return r, nil
	}
	if saved[0] != format {
		return r, fmt.Errorf("the disk's counter has format %d, and this version knows %d", saved[0], format)
	}
	if err := cbor.Unmarshal(saved[1:], &r); err != nil {
		return r, fmt.Errorf("reading the disk's counter: %w", err)
	}
	return r, nil
}

// Start records the new incarnation on the disk, and then begins to speak.
func Start(t *loop.Task, e *rpc.Endpoint, config Config) (*Witness, error) {
	found, err := Parse(config.Found)
	if err != nil {
		return nil, err
	}
	w := &Witness{
		Endpoint: e, config: config, state: NewState(e.Name, config.Disk, config.Incarnation, found), asking: map[string]bool{},
		found: found.Parts, parts: map[string]func() *table{}, ackQueue: ackQueue{urgings: map[string]urging{}},
	}
	if config.Writes != nil {
		atStart, wrote := config.Writes(), false
		w.state.wrote = func() bool {
			wrote = wrote || config.Writes() != atStart // The number goes back when a member stops.
			return wrote
		}
		w.state.BeginIdle()
	}
	w.state.SetMoved(config.Moved)
	w.state.moves, w.state.recalled = config.Moves, config.Recalled
	w.followAddresses()
	w.keepFound()
	w.state.Restored(config.Restore)
	if config.ByHand {
		w.state.VouchByHand()
	}
	for w.save(); w.saving; {
		w.saved.Wait(t)
	}
	if w.err != nil {
		return nil, w.err
	}
	w.serveByHandInRun()
	askMethod.Handle(e, w.answer)
	keepMethod.Handle(e, w.keep)
	handMethod.Handle(e, w.takeWord)
	movedMethod.Serve(e, w.shutOut)
	e.Go(w.count)
	if len(config.Moves) > 0 {
		e.Go(w.shutOutOldMachines)
	}
	return w, nil
}

// SetNodes says which nodes there are. It must not wait for the metadata store.
func (w *Witness) SetNodes(names []string) {
	w.state.SetNodes(names)
	for _, name := range w.state.nodes {
		if !w.state.peers[name].tried {
			w.ask(name)
		}
	}
}

// Verdict judges this node's disk, for its part in a group.
func (w *Witness) Verdict(g Group) Verdict { return w.state.Verdict(g) }

// Vouched is [State.Vouched].
func (w *Witness) Vouched(incarnation, copyID uint64) bool {
	return w.state.Vouched(incarnation, copyID)
}

// Complete is [State.Complete].
func (w *Witness) Complete(incarnation, copyID uint64) bool {
	return w.state.Complete(incarnation, copyID)
}

// Unrefuted is [State.Unrefuted].
func (w *Witness) Unrefuted(incarnation uint64, members []string, majority int) bool {
	return w.state.Unrefuted(incarnation, Group{members, majority})
}

// Rival is [State.Rival].
func (w *Witness) Rival() string { return w.state.Rival() }

// ByHand is [State.ByHand].
func (w *Witness) ByHand() bool { return w.state.ByHand() }

// Compared is [State.Compared].
func (w *Witness) Compared(names []string) bool { return w.state.Compared(names) }

// Intact is [State.Intact].
func (w *Witness) Intact(names []string) bool { return w.state.Intact(names) }

// ProvenUpToRestore is [State.ProvenUpToRestore].
func (w *Witness) ProvenUpToRestore() bool { return w.state.ProvenUpToRestore() }

// LatestBoot returns the last boot of another node's disk that this node has heard of, or this node's present boot.
func (w *Witness) LatestBoot(name string, disk uint64) (boot uint64) {
	if name == w.Name {
		return w.state.own.current().Boot
	}
	for _, m := range w.state.heard[name] {
		if m.Disk == disk {
			boot = max(boot, m.Boot)
		}
	}
	return boot
}

// Err says why the count is not advancing, if it is not.
func (w *Witness) Err() error { return w.err }

// ByHand gives a node, which may be this one, an operator's word for its disk.
func ByHand(t *loop.Task, e *rpc.Endpoint, node string) error {
	_, err := handMethod.Call(t, e, node, &rpc.Nothing{}, restTicks*Tick)
	return err
}

func (w *Witness) takeWord(_ string, _ *rpc.Nothing, reply func(*rpc.Nothing, error)) {
	w.state.VouchByHand()
	w.settle()
	reply(&rpc.Nothing{}, nil)
}

func (w *Witness) tick() time.Duration {
	return max(Tick, time.Duration(len(w.state.nodes))*tickPerNode)
}

// Wake says that the node is about to write. If the count has been resting it goes on
// at once, since until then every copy of the disk from that rest would pass for the disk.
func (w *Witness) Wake() {
	w.state.Act()
	if w.resting {
		w.resting = false
		w.Go(w.advance)
	}
}

func (w *Witness) count(t *loop.Task) {
	var writes uint64
	for counted := 0; ; {
		began, tick := t.Now(), w.tick()
		t.Sleep(t.UntilBeat(tick))
		w.state.Tick(max(1, int(t.Since(began)/tick)))
		if w.config.Writes != nil {
			before := writes
			writes = w.config.Writes()
			w.resting = writes == before
			w.state.wrote()
		}
		if w.tickAckQueue() {
			w.resting = false
		}
		if !w.resting || w.state.now-counted >= restTicks {
			counted = w.state.now
			w.advance(t)
		}
	}
}

// advance tells the others of the next count as soon as it is saved. A disk that stalls
// holds up the count, but not the questions.
func (w *Witness) advance(t *loop.Task) {
	w.state.news = true // A save that is under way may be on the disk already, so another must follow.
	w.save()
	for began := t.Now(); w.saving && t.Since(began) < w.tick(); {
		w.saved.WaitFor(t, w.tick()-t.Since(began))
	}
	for _, name := range w.state.nodes {
		w.ask(name)
	}
	if !w.resting && w.state.void() == nil {
		w.tell(w.state.nodes, false)
	}
}

func (w *Witness) save() {
	if w.saving {
		return
	}
	w.saving = true
	if w.state.wrote() || w.informed() {
		w.state.Act()
	}
	record, parts, owed := w.state.Record(), w.measure(), w.owed
	w.owed = nil
	watch, timed := w.NewStopwatch(), func(time.Duration, error) {}
	if w.config.Timer != nil {
		timed = w.config.Timer(watch)
	}
	var err error
	w.Offload(func(context.Context) {
		encoded := record.encodeWith(parts)
		err = watch.Time(func() error { return w.config.Save(encoded) })
	}, func() {
		took := watch.Took()
		timed(took, err)
		w.saving, w.err, w.lastSave = false, nil, took
		if err != nil {
			w.err = fmt.Errorf("writing the disk's counter: %w", err)
		} else {
			if w.state.Saved(record); w.config.Counted != nil {
				w.config.Counted(w.config.Incarnation, w.state.own.current().Count)
			}
		}
		for _, reply := range owed {
			reply(&receipt{w.state.identity(), w.config.Address, w.state.ByHand()}, w.err)
		}
		w.saved.Broadcast()
		w.settle()
	})
}

func (w *Witness) ask(name string) { w.askThen(name, func(error) {}) }

// askThen calls done once this very question has been answered, or has failed. Several may be out to one node.
func (w *Witness) askThen(name string, done func(error)) {
	asked, timeout := w.Now(), restTicks*w.tick()
	w.asking[name] = true
	askMethod.Go(w.Endpoint, name, w.state.Ask(name), timeout, func(answer *Message, err error) {
		delete(w.asking, name)
		// An answer that lay waiting while this process was frozen says nothing of the present.
		if err != nil || w.Since(asked) > timeout {
			w.state.Unanswered(name)
		} else {
			w.state.Hear(name, answer)
		}
		w.settle()
		done(err)
	})
}

// SaveCountOf asks a node for its count, and returns once the disk has all that was heard, or has failed to take it.
func (w *Witness) SaveCountOf(t *loop.Task, name string) {
	_ = t.Wait(func(done func(error)) { w.askThen(name, done) }) // A node that is silent has no count to save.
	if w.saving {                                                // That save may have begun before the answer.
		w.saved.Wait(t)
	}
	w.save()
	w.saved.Wait(t)
}

func (w *Witness) answer(from string, question *Message, reply func(*Message, error)) {
	reply(w.state.Answer(from, question), nil)
	if p := w.state.peers[from]; p != nil && !p.answered && !p.rival && !w.asking[from] {
		w.ask(from)
	}
	w.settle()
}

// settle acts on whatever the state has learned.
func (w *Witness) settle() {
	if w.state.news {
		w.save()
	}
	w.releaseAcknowledgements()
	if w.state.void() != nil && !w.voided {
		w.voided = true
		w.Go(w.advance) // The operator may stop the nodes at any moment now.
	}
	if w.state.lasting && !w.refuted {
		w.refuted = true
		w.config.Refuted(w.Verdict(Group{}).Why)
	}
	w.Changed.Broadcast()
}
