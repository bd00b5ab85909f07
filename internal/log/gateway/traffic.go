package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
)

// Traffic counts what a gateway has served. It is kept on the loop, so counting
// takes no lock and no atomic.
type Traffic struct {
	// Acknowledged, Rejected and Unknown count appends by their outcome. Entries
	// and Bytes are those of the acknowledged ones, retries included.
	Acknowledged, Rejected, Unknown uint64
	Entries, Bytes                  uint64
	// Waits counts appends by how long the gateway held them: Waits[i] for up to
	// WaitBounds[i], and the last for longer.
	Waits       [len(WaitBounds) + 1]uint64
	WaitSeconds float64

	TailChecks             uint64
	ReadEntries, ReadBytes uint64
}

// BoundsPerDoubling is how fine [WaitBounds] are.
const BoundsPerDoubling = 4

// WaitBounds run from 125 µs to 8.192 s.
var WaitBounds = func() (bounds [16*BoundsPerDoubling + 1]time.Duration) {
	for i := range bounds {
		bounds[i] = time.Duration(125e3 * math.Exp2(float64(i)/BoundsPerDoubling))
	}
	return bounds
}()

// Traffic returns the counts for all logs together.
func (g *Gateway) Traffic() Traffic { return g.traffic }

// TrafficOf returns the counts for one log.
func (g *Gateway) TrafficOf(log *virtuallog.Log) Traffic {
	if d := g.logStates[log]; d != nil {
		return d.traffic
	}
	return Traffic{}
}

func (g *Gateway) count(log *virtuallog.Log, add func(*Traffic)) {
	add(&g.traffic)
	if d := g.logStates[log]; d != nil {
		add(&d.traffic)
	}
}

// CountUnsent counts an append that failed before it reached the gateway, as one without a token does if
// no writer can be made for it. Its client has the same error as if the gateway had given up on it.
func (g *Gateway) CountUnsent(log *virtuallog.Log, err error) {
	if api.AsError(err).GetCode() == api.Error_UNKNOWN {
		g.count(log, func(t *Traffic) { t.Unknown++ })
	}
}

// countAppends takes no answers to mean that the outcome is unknown.
func (o *outbox) countAppends(r *Request, answers []dedup.Answer, now time.Time) {
	if len(r.Records) == 1 && r.Records[0].Sequence >= api.AskSinceLapse {
		return // A writer has only asked for its next number.
	}
	var acknowledged, entries, bytes uint64
	for i := range answers {
		if answers[i].Code == api.Error_CODE_UNSPECIFIED {
			acknowledged++
			entries += uint64(r.Records[i].Count)
			bytes += uint64(len(r.Records[i].Entries))
		}
	}
	wait := now.Sub(r.arrived)
	o.headroom.Answered(wait)
	if r.Delays.Loop+r.Delays.Credit+wait > slowAppend && answers != nil {
		o.noteSlow(r, wait)
	}
	bucket, _ := slices.BinarySearch(WaitBounds[:], wait)
	o.count(o.log, func(t *Traffic) {
		t.Acknowledged += acknowledged
		t.Rejected += uint64(len(answers)) - acknowledged
		t.Unknown += uint64(len(r.Records) - len(answers))
		t.Entries += entries
		t.Bytes += bytes
		t.Waits[bucket] += uint64(len(r.Records))
		t.WaitSeconds += wait.Seconds() * float64(len(r.Records))
	})
}
