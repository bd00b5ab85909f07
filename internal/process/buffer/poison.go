package buffer

import "testing"

// Poison is the byte that fills a released buffer in tests, so that whoever still reads it fails a checksum.
const Poison = 0xdb

var (
	poisoning = underRace || testing.Testing()
	reusing   = !underRace
)

// Quarantine has every released buffer poisoned and never lent again, as it is under the race detector. An early release
// then fails in the same way on every run, which lets the simulator replay it. Call Quarantine before any buffer is in use.
func Quarantine() { poisoning, reusing = true, false }

// WithoutPoison is for a benchmark, which would otherwise time the poisoning. No other goroutine may use a buffer until restore is called.
func WithoutPoison() (restore func()) {
	was := poisoning
	poisoning = false
	return func() { poisoning = was }
}

func poison(b []byte) {
	if !poisoning {
		return
	}
	b[0] = Poison
	for filled := 1; filled < len(b); filled *= 2 {
		copy(b[filled:], b[:filled])
	}
}
