package sim

import (
	"bytes"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A sighting is the first request, or reply, of one method in one seed's run.
type sighting struct {
	seed uint64
	at   time.Duration
	*message
}

func silentWorld(seed uint64) *world {
	random := rand.New(rand.NewPCG(seed, 0))
	w := newWorld(drawPlan(random), random, tracer{io.Discard, Silent})
	w.outside.loop.Go(w.inquire)
	return w
}

// inquire makes the calls that few seeds would, or only an operator.
func (w *world) inquire(t *loop.Task) {
	t.Sleep(100 * time.Millisecond)
	_, _ = ask(t, w.machines[0], time.Second, func(t *loop.Task, n *node) (any, error) {
		e := n.engine
		if log := e.Logs.Get("log1"); log != nil {
			_ = sequencer.Probe(t, e.Endpoint, log)
		}
		e.Problems(t)
		_, _ = e.Store.Spread(t)
		_, _ = e.Backup(t, false)
		_ = e.Repairer.Retire(t, e.Name)
		_, _ = e.Repairer.Retirement(t, e.Name)
		return nil, e.Repairer.CancelRetirement(t, e.Name)
	})
}

// sightings returns the earliest of each kind in a few seeds, since that is the quickest to reach again.
func sightings() (all []sighting) {
	earliest := map[string]sighting{}
	for seed := range uint64(20) {
		w := silentWorld(seed)
		w.net.addRule(func(m *message) bool {
			if s, seen := earliest[m.method]; m.frame.Head != nil && (!seen || w.now < s.at) {
				seen := *m
				seen.frame = m.frame.Pooled()
				earliest[m.method] = sighting{seed, w.now, &seen}
			}
			return false
		})
		w.play(func() { w.await(w.outside.loop.Go(w.direct)) })
	}
	for _, method := range slices.Sorted(maps.Keys(earliest)) {
		all = append(all, earliest[method])
	}
	return all
}

// corrupt calls try once for each extreme of each part of a decoded message, with that part set to it.
func corrupt(value any, set func(any), try func()) {
	extremes := []any{nil}
	switch v := value.(type) {
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(v)) {
			corrupt(v[key], func(x any) { v[key] = x }, try)
		}
	case []any:
		if len(v) > 0 {
			corrupt(v[0], func(x any) { v[0] = x }, try)
		}
	case uint64:
		extremes = append(extremes, v+1, -1, math.MaxInt64, uint64(math.MaxUint64))
	case []byte:
		extremes = append(extremes, []byte{}, v[:len(v)/2])
	}
	for _, x := range extremes {
		set(x)
		try()
	}
	set(value)
}

// FuzzFrames rewrites one frame in a running cluster. A peer that lies can break a
// promise or trip an assertion, but no bytes may make a node fault or spin.
func FuzzFrames(f *testing.F) {
	all := sightings()
	decoder, _ := cbor.DecOptions{DefaultMapType: reflect.TypeFor[map[string]any]()}.DecMode()
	for i, s := range all {
		kind, _, _, body := s.frame.Parse()
		blob := slices.Concat(s.frame.Blobs[:min(len(s.frame.Blobs), 1)]...)
		for _, spoilt := range [][]byte{nil, blob[:len(blob)/2], make([]byte, len(blob)), bytes.Repeat([]byte{0x7f}, len(blob))} {
			f.Add(uint8(i), kind, body, spoilt)
		}
		var decoded any
		if decoder.Unmarshal(body, &decoded) == nil {
			corrupt(decoded, func(x any) { decoded = x }, func() {
				body, _ := cbor.Marshal(decoded)
				f.Add(uint8(i), kind, body, blob)
			})
			continue
		}
		for at := range min(len(body), 160) { // It is packed, so each byte is a part.
			spoilt := slices.Clone(body)
			spoilt[at] = ^spoilt[at]
			f.Add(uint8(i), kind, spoilt, blob)
		}
	}

	f.Fuzz(func(t *testing.T, which, kind uint8, body, blob []byte) {
		t.Parallel()
		s := all[int(which)%len(all)]
		_, _, _, honest := s.frame.Parse()
		forged := rpc.Frame{Head: slices.Concat([]byte{kind}, s.frame.Head[1:len(s.frame.Head)-len(honest)], body)}
		if len(blob) > 0 {
			forged.Blobs = append([][]byte{blob}, s.frame.Blobs[min(len(s.frame.Blobs), 1):]...)
		}
		w := silentWorld(s.seed)
		w.net.addRule(func(m *message) bool {
			if m.method == s.method && w.now == s.at {
				m.arrive = func() {
					if n := w.machine(m.to).node; n != nil {
						n.deliver(func() { n.engine.Receive(m.from, forged) })
					}
				}
			}
			return false
		})
		w.outside.loop.Go(w.direct)
		for _, v := range w.play(func() { w.runUntil(func() bool { return w.now > s.at+100*time.Millisecond }) }).Violations {
			if strings.Contains(v, "runtime error") || strings.Contains(v, "is spinning") {
				t.Fatalf("%s with the body %x: %s", s.method, body, v)
			}
		}
	})
}
