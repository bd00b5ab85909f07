package bench

import (
	"bytes"
	"compress/flate"
	"slices"
	"strings"
	"testing"

	"github.com/switchyard-log/switchyard/api"
)

const testLoad = 77

func entryOf(load uint64, writer uint32, sequence uint64) []byte {
	return slices.Clone(stamped(newSource(100, false), header{load: load, writer: writer, sequence: sequence}))
}

// In the honest log writers 0 and 1 take turns with a stranger: position 3n+w
// holds writer w's entry n. Writer 0's entries 20 and 21 are unknown, and landed.
// Writer 1's entry 100 was rejected, and its entry 101 is unknown; neither landed.
func honestLog() (log [][]byte, told func(*[2]answers)) {
	for sequence := range uint64(100) {
		log = append(log, entryOf(testLoad, 0, sequence), entryOf(testLoad, 1, sequence), entryOf(5, 0, sequence))
	}
	log[2] = []byte("short")
	return log, func(a *[2]answers) {
		for sequence := range uint64(100) {
			if sequence == 20 || sequence == 21 {
				a[0].fail(true)
			} else {
				a[0].acknowledge(3 * sequence)
			}
			a[1].acknowledge(3*sequence + 1)
		}
		a[1].fail(false)
		a[1].fail(true)
	}
}

func TestChecker(t *testing.T) {
	for name, test := range map[string]struct {
		tamper func(log [][]byte) [][]byte
		want   string
	}{
		"honest":                {func(log [][]byte) [][]byte { return log }, ""},
		"unknown and absent":    {func(log [][]byte) [][]byte { log[60] = nil; return log }, ""},
		"unknown and late":      {func(log [][]byte) [][]byte { return append(log, entryOf(testLoad, 1, 101)) }, ""},
		"lost":                  {func(log [][]byte) [][]byte { log[31] = nil; return log }, "lost"},
		"lost beside unknown":   {func(log [][]byte) [][]byte { log[63], log[66] = nil, nil; return log }, "1 acknowledged"},
		"lost at the end":       {func(log [][]byte) [][]byte { return log[:298] }, "lost"},
		"moved":                 {func(log [][]byte) [][]byte { log[31], log[32] = log[32], log[31]; return log }, "positions"},
		"swapped with a peer's": {func(log [][]byte) [][]byte { log[30], log[31] = log[31], log[30]; return log }, "positions"},
		"reordered":             {func(log [][]byte) [][]byte { log[30], log[33] = log[33], log[30]; return log }, "out of order"},
		"duplicated":            {func(log [][]byte) [][]byte { return append(log, log[30]) }, "duplicated"},
		"unknown, duplicated":   {func(log [][]byte) [][]byte { log[62] = log[60]; return log }, "duplicated"},
		"corrupted":             {func(log [][]byte) [][]byte { log[30][99] ^= 1; return log }, "corrupt"},
		"cut short":             {func(log [][]byte) [][]byte { log[30] = log[30][:99]; return log }, "corrupt"},
		"disguised":             {func(log [][]byte) [][]byte { log[30][4] ^= 2; return log }, "lost"},
		"rejected but there":    {func(log [][]byte) [][]byte { return append(log, entryOf(testLoad, 1, 100)) }, "rejected"},
		"never sent":            {func(log [][]byte) [][]byte { return append(log, entryOf(testLoad, 0, 100)) }, "never sent"},
	} {
		for order, readerFirst := range map[string]bool{"reader ahead": true, "reader behind": false} {
			t.Run(name+", "+order, func(t *testing.T) {
				log, tell := honestLog()
				var (
					told  [2]answers
					found violations
				)
				c := newChecker("log", testLoad, []*answers{&told[0], &told[1]}, &found)
				if !readerFirst {
					tell(&told)
				}
				for position, entry := range test.tamper(log) {
					c.see(uint64(position), entry)
				}
				if readerFirst {
					tell(&told)
				}
				c.finish()
				if got := strings.Join(found.examples, "\n"); (found.count == 0) != (test.want == "") || !strings.Contains(got, test.want) {
					t.Errorf("found %q, want %q", got, test.want)
				}
			})
		}
	}
}

func TestCheckerRemembersOnlyWhatIsUnanswered(t *testing.T) {
	var told answers
	c := newChecker("log", testLoad, []*answers{&told}, new(violations))
	from := newSource(headerBytes, false)
	const ahead = 50
	for n := range uint64(100_000) {
		c.see(n, stamped(from, header{load: testLoad, sequence: n}))
		if n >= ahead {
			told.acknowledge(n - ahead)
		}
	}
	if kept := cap(c.writers[0].unjudged); kept > 4*ahead {
		t.Errorf("has room for %d sightings", kept)
	}
}

func TestEntriesAreIncompressible(t *testing.T) {
	var compressed bytes.Buffer
	w, _ := flate.NewWriter(&compressed, flate.BestCompression)
	from := newSource(1024, false)
	for sequence := range uint64(200) {
		w.Write(stamped(from, header{load: testLoad, sequence: sequence}))
	}
	w.Close()
	if compressed.Len() < 200*(1024-headerBytes) {
		t.Errorf("200 KiB shrank to %d bytes", compressed.Len())
	}
}

func TestMixedSizes(t *testing.T) {
	from := newSource(500, true)
	sizes := make([]int, 1_000_000)
	for i := range sizes {
		sizes[i] = from.nextSize()
	}
	slices.Sort(sizes)
	least, median, most := sizes[0], sizes[len(sizes)/2], sizes[len(sizes)-1]
	if least < headerBytes || median < 480 || median > 520 || most != api.MaxBatchBytes {
		t.Errorf("sizes run from %d through %d to %d", least, median, most)
	}
}

func stamped(from *source, h header) []byte {
	entry := from.next()[0]
	h.stamp(entry)
	return entry
}
