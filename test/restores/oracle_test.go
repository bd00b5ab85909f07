package restores

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// The text of every entry has these around it.
const textBegins, textEnds = "<entry ", ">"

type slot struct {
	log      string
	position uint64
}

// An entry is an append that some cluster was sent. Each log has one writer, which sends one at a time, so its slot is known without an answer.
type entry struct {
	slot
	text string
	// sentIn is the chapter that sent it. acked is set once any cluster has acknowledged it, or shown it to a reader.
	sentIn *past
	acked  bool
}

func (e *entry) String() string { return fmt.Sprintf("%s at %d of %s", e.text, e.position, e.log) }

// A past is what one cluster has been through by the end of a chapter. The pasts of a story form a tree.
type past struct {
	name   string
	parent *past
	// history is the cluster's ID. A clone has the same as the live cluster.
	history  string
	founders int
	// acked has the entries of its logs, trimmed ones too. sent also has those that were in flight at a kill, or that a restore has not shown.
	acked map[slot]*entry
	sent  map[*entry]bool
	// By log, trimmed is the trim point that was asked for, and the nodes may have deleted their copies below released.
	trimmed, released map[string]uint64
	// archives has where each log was last archived.
	archives map[string]archive
	// ignored are the histories that its restores were asked about and turned down.
	ignored []string
	// These say what it may have done to the archives in this chapter alone.
	wroteArchives, purged bool
}

func (p *past) child(name string) *past {
	return &past{
		name: name, parent: p, history: p.history, founders: p.founders, acked: maps.Clone(p.acked), sent: maps.Clone(p.sent),
		trimmed: maps.Clone(p.trimmed), released: maps.Clone(p.released), archives: maps.Clone(p.archives), ignored: slices.Clone(p.ignored),
	}
}

// follows reports whether the other past is this one, or an earlier part of it.
func (p *past) follows(other *past) bool { return p != nil && (p == other || p.parent.follows(other)) }

func (p *past) cameThrough(history string) bool {
	return p != nil && (p.history == history || p.parent.cameThrough(history))
}

// allows reports whether a reader of this past may be shown an entry.
func (p *past) allows(e *entry) bool {
	return p.acked[e.slot] == e || p.acked[e.slot] == nil && p.sent[e]
}

func (p *past) hasTrimmed(e *entry) bool { return p.allows(e) && e.position < p.trimmed[e.log] }

// A view is what a reader gets from a cluster.
type view struct {
	entries map[slot]*entry
	trimmed map[string]uint64
}

// read reads every log from its trim point, and across its gaps.
func (s *story) read() view {
	v := view{map[slot]*entry{}, map[string]uint64{}}
	for _, name := range logs {
		bounds, err := s.client.Log(name).Bounds(s.bounded())
		require.NoError(s.t, err)
		v.trimmed[name] = bounds.TrimPoint
		for from := bounds.TrimPoint; from < bounds.Tail; {
			for got, err := range s.client.Log(name).Read(s.bounded(), client.From(from), client.To(bounds.Tail)) {
				if err != nil {
					failure := api.AsError(err)
					require.Contains(s.t, []api.Error_Code{api.Error_LOST, api.Error_TRIMMED}, failure.Code, "unreadable: %s at %d: %v", name, from, err)
					if from = failure.Value; failure.Code == api.Error_TRIMMED {
						v.trimmed[name] = from
					}
					break
				}
				e := s.entries[string(got.Data)]
				if e == nil || e.slot != (slot{name, got.Position}) {
					s.t.Fatalf("ghost: position %d of %s has %q, which was not sent there", got.Position, name, got.Data)
				}
				v.entries[e.slot], from = e, got.Position+1
			}
		}
	}
	return v
}

// explains fails if one of some logs has an entry or a trim in a view, and not in the past.
func (p *past) explains(v view, logs ...string) error {
	for _, e := range v.entries {
		if slices.Contains(logs, e.log) && !p.allows(e) {
			return fmt.Errorf("mixed: the log has %v, which is not of %s", e, p.name)
		}
	}
	for _, e := range p.acked {
		if slices.Contains(logs, e.log) && e.position < v.trimmed[e.log] && e.position >= p.trimmed[e.log] {
			return fmt.Errorf("mixed: %v is trimmed, which %s never asked for", e, p.name)
		}
	}
	return nil
}

// isWholeIn fails if a view lacks an entry of the past, above the view's trim point.
func (p *past) isWholeIn(v view) error {
	for _, e := range p.acked {
		if v.entries[e.slot] != e && e.position >= v.trimmed[e.log] {
			return fmt.Errorf("not whole: the log lacks %v, which %s had", e, p.name)
		}
	}
	return nil
}

// takeLog replaces one of the past's logs with another past's.
func (p *past) takeLog(log string, from *past) {
	maps.DeleteFunc(p.acked, func(at slot, _ *entry) bool { return at.log == log })
	for e := range from.sent {
		if e.log == log {
			p.sent[e] = true
		}
	}
	p.trimmed[log], p.released[log] = from.trimmed[log], from.released[log]
	delete(p.archives, log)
}

// adopt makes the past's logs those of a view that has been checked.
func (p *past) adopt(v view) {
	maps.DeleteFunc(p.acked, func(at slot, _ *entry) bool { return v.entries[at] == nil && at.position >= v.trimmed[at.log] })
	for at, e := range v.entries {
		p.acked[at], e.acked = e, true
	}
}

// A holding is an acknowledged entry that an input had before a restore.
type holding struct {
	*entry
	// One of these is set.
	disk    *disk
	archive archive
}

// holdings searches the inputs. It leaves out bytes that only linger after a trim or a move.
func (s *story) holdings(in *inputs) (held []holding) {
	for _, d := range in.disks {
		for text := range s.search(d.node.Dir) {
			if e := s.entries[text]; e != nil && e.acked && !(d.of.allows(e) && e.position < d.of.released[e.log]) {
				held = append(held, holding{entry: e, disk: d})
			}
		}
	}
	for _, a := range s.archives {
		for text := range s.search(string(a)) {
			if e := s.entries[text]; e != nil && e.acked {
				held = append(held, holding{entry: e, archive: a})
			}
		}
	}
	return held
}

// setAside saves all that 'given-up list' shows, and returns the entries in those files and in the ones that accepted losses have written.
func (s *story) setAside(saved map[string]bool) map[*entry]bool {
	list, err := s.client.GivenUp(s.bounded())
	require.NoError(s.t, err)
	for _, item := range list.Items {
		if !saved[item.Name] {
			_, err := s.client.SaveGivenUp(s.bounded(), item.Name)
			saved[item.Name] = err == nil
		}
	}
	files, err := filepath.Glob(filepath.Join(s.Dir(), "n?", "given-up", "*.jsonl"))
	require.NoError(s.t, err)
	found := map[*entry]bool{}
	for _, file := range files {
		content, err := os.ReadFile(file)
		require.NoError(s.t, err)
		for text := range strings.Lines(string(content)) {
			var line struct {
				Position uint64
				Base64   []byte
			}
			require.NoError(s.t, json.Unmarshal([]byte(text), &line))
			if e := s.entries[string(line.Base64)]; e != nil && e.position == line.Position {
				found[e] = true
			}
		}
	}
	return found
}

// pastOf finds the past that a restored log is of. An ID does not say how far a history had got, nor on which copies of its disks.
// So that may be another than the wanted one, but it must be a single past, and of the chosen history.
// Unless the operator has said otherwise, it must also have every entry that the wanted disks hold of theirs.
func (o *operator) pastOf(v view, log string, held []holding) *past {
	for _, p := range slices.Concat([]*past{o.want}, o.pasts) {
		parted := slices.ContainsFunc(held, func(h holding) bool {
			return h.log == log && h.disk != nil && h.disk.of == o.want && o.want.acked[h.slot] == h.entry && !p.allows(h.entry)
		})
		if p.history == o.want.history && p.explains(v, log) == nil && (!parted || o.takesDetached) {
			return p
		}
	}
	o.t.Fatal(o.want.explains(v, log))
	return nil
}

// audit checks a restore that serves, and returns the past that each log has gone on from.
func (o *operator) audit(held []holding, v view) map[string]*past {
	if o.mustAsk && o.questions == 0 {
		o.t.Fatal("not asked: the disks were of two histories, and the restore chose by itself")
	}
	shown := map[string]*past{}
	for _, log := range logs {
		shown[log] = o.pastOf(v, log, held)
	}
	if o.lossless {
		require.NoError(o.t, o.want.isWholeIn(v))
	}

	saved := map[string]bool{}
	o.await(func() error { // The nodes set copies aside in the background.
		aside, bytesIn := o.setAside(saved), map[string]map[string]bool{}
		remains := func(e *entry, dir string) bool {
			if bytesIn[dir] == nil {
				bytesIn[dir] = o.search(dir)
			}
			return bytesIn[dir][e.text]
		}
		var lost []error
		for _, h := range held {
			switch {
			case v.entries[h.slot] == h.entry, aside[h.entry], shown[h.log].hasTrimmed(h.entry):
			case h.disk != nil && h.disk.movedTo != "" && remains(h.entry, h.disk.movedTo):
			case h.disk != nil && o.lossless && slices.Index(o.disks, h.disk) >= initialMembers && h.disk.of.history == o.want.history && remains(h.entry, h.disk.node.Dir):
				// The logs may have gone on before this one machine joined. The guarantees say that its files then stay where they are.
			case h.disk != nil:
				lost = append(lost, fmt.Errorf("lost: %v was on %v, and is neither readable nor set aside (its bytes remain: %t)", h.entry, h.disk, remains(h.entry, h.disk.node.Dir)))
			case o.wasTrimmed(h.entry):
			case !slices.ContainsFunc(o.archives, func(a archive) bool { return remains(h.entry, string(a)) }):
				lost = append(lost, fmt.Errorf("lost: %v has been deleted from %s", h.entry, h.archive))
			case !o.mayLeaveOut(h, shown[h.log]):
				lost = append(lost, fmt.Errorf("passed over: %v is in %s, and was left out without a question", h.entry, h.archive))
			}
		}
		return errors.Join(lost...)
	})
	return shown
}

// wasTrimmed reports whether any past has trimmed an entry, after which an archive may lose it at any time.
func (s *story) wasTrimmed(e *entry) bool {
	return slices.ContainsFunc(s.pasts, func(p *past) bool { return p.hasTrimmed(e) })
}

// mayLeaveOut reports whether a restore may leave an entry in its archive, and neither show it nor list it.
func (o *operator) mayLeaveOut(h holding, shown *past) bool {
	switch history := h.sentIn.history; {
	case o.want.archives[h.log] != h.archive && !slices.Contains(o.named, h.archive): // The archive is no input.
		return true
	case history == shown.history: // Another past of the same history is detached, or unnamed once a third cluster has taken its archive.
		taken := slices.ContainsFunc(o.takers, func(taker string) bool { return taker != history })
		return slices.Contains(o.ignore, "detached") || taken && slices.Contains(o.ignore, "unnamed")
	case shown.acked[h.slot] == h.entry:
		return false
	default: // The operator has turned its history down, or an earlier restore has left that.
		return slices.Contains(o.ignore, history) || slices.Contains(shown.ignored, history) || shown.cameThrough(history)
	}
}

// An expectation is what the documents promise of a restore, given its inputs.
type expectation struct {
	// A lossless restore keeps every entry of the wanted past, and has no loss to accept. A plain one asks no question either.
	lossless, plain bool
	mustAsk         bool
}

func (s *story) expect(in *inputs) expectation {
	x := expectation{lossless: true, plain: !in.interrupted}
	// consider takes in an input that is of some past.
	consider := func(p *past) {
		if !in.want.follows(p) {
			x.plain = false
			x.lossless = x.lossless && p.history != in.want.history
		}
	}
	others := len(s.Nodes()) - len(in.disks)
	for _, d := range in.disks {
		if d.of != in.want {
			others++
		}
		if d.of != nil {
			consider(d.of)
			x.mustAsk = x.mustAsk || d.of.history != in.want.history
		}
	}
	if in.backup != nil {
		consider(in.backup.of)
	}
	for _, p := range s.pasts {
		if p.wroteArchives {
			consider(p)
		}
		x.lossless = x.lossless && (!p.purged || in.want.follows(p))
	}
	x.lossless = x.lossless && others <= 1
	x.plain = x.plain && x.lossless && !x.mustAsk
	return x
}
