package replica

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/sleep"
)

// window is for how many positions a replica remembers its checksum. A report
// that takes longer than that to land is not compared; a later one will be.
const window = 1 << 16

// checks finds divergence. Replicas append their checksums to the log, and each
// compares the others' with what its own was at the same position.
type checks struct {
	// recent holds the checksums at up to a window of positions from oldest on.
	recent   [window]uint64
	oldest   uint64
	diverged map[string]uint64
}

func fold(checksum, entry, digest uint64) uint64 {
	var data [24]byte
	binary.LittleEndian.PutUint64(data[0:], checksum)
	binary.LittleEndian.PutUint64(data[8:], entry)
	binary.LittleEndian.PutUint64(data[16:], digest)
	return xxhash.Sum64(data[:])
}

func (c *checks) remember(p point) { c.recent[p.Position%window] = p.Checksum }

// compare checks another replica's report. It cannot tell which of the two is
// wrong, so it only says so: the replica that all the others name is the one.
func (r *Replica[R]) compare(name string, position, checksum uint64) {
	c := &r.checks
	if position < c.oldest || r.Position-position >= window || c.recent[position%window] == checksum {
		return
	}
	if _, known := c.diverged[name]; !known {
		if c.diverged == nil {
			c.diverged = map[string]uint64{}
		}
		c.diverged[name] = position
		r.config.Logger.Error("another replica's state differs from this one's", "other", name, "position", position)
	}
}

// report appends the checksum whenever it has changed, so an idle log stays idle.
func (r *Replica[R]) report() {
	var reported uint64
	for sleep.For(r.ctx, r.config.ReportInterval) {
		status := r.Status()
		if status.Checksum == reported {
			continue
		}
		report := entry{kindReport, status.Position, status.Checksum, []byte(r.config.Name)}
		if _, err := r.writer.Append(r.ctx, client.Batch{Entries: [][]byte{report.appendTo(nil)}}); err == nil {
			reported = status.Checksum
		}
	}
}
