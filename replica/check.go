package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// Replicas find divergence by checks. Any replica appends a check entry. Every
// replica ends its batch there, notes its checksum, and appends that in a report.
// Each then counts the reports for and against its own checksum. There is no list
// of members, so a majority is a majority of the replicas that reported.
//
// A replica reports only on checks that were appended after it started. Otherwise
// one bad machine that restarted often enough would outvote all the good ones.
type check struct {
	// Position is the one after the check's entry.
	Position uint64
	// Checksum is this replica's, computed with that version of the digest.
	Checksum, Version uint64
	// For includes this replica.
	For, Against int

	// reported says that this replica's own report has come back through the log.
	reported bool
}

// A report is one replica's checksum at a position.
type report struct {
	Position, Checksum, Version uint64
	Name                        string
	Incarnation                 uint64
	// Outvoted says that an earlier check went against the replica. Its report then
	// counts against nobody, or two wrong replicas could silence a right one as soon
	// as the rest of the majority was away.
	Outvoted bool `json:",omitempty"`
	// Commands is its [Config.CommandVersion].
	Commands uint64 `json:",omitempty"`
	// AsksFirst is always set. See older.go.
	AsksFirst bool `json:",omitempty"`
	// Machine is the state machine's Go type. See [CheckOwner].
	Machine string `json:",omitempty"`
}

func (c *check) outvoted() bool { return c != nil && c.Against > c.For }

// openChecks is how many checks still take reports. A replica that lags by more
// goes uncounted, though it still counts the others' reports for itself.
const openChecks = 64

// checks holds the open checks, oldest first.
type checks []*check

// dispute returns the worst check that this replica has lost or tied, unless a later
// one has overruled it. To overrule takes more supporters than there were opponents,
// so a dispute does not end because the other side is down or cut off.
func (cs checks) dispute() (worst *check) {
	support := 0
	for _, c := range slices.Backward(cs) {
		switch {
		case c.For > c.Against:
			support = max(support, c.For)
		case c.Against < support:
		case worst == nil, c.outvoted() && !worst.outvoted(), c.outvoted() == worst.outvoted() && c.Against >= worst.Against:
			worst = c
		}
	}
	return worst
}

func (cs checks) with(c *check) checks {
	cs = append(cs, c)
	if len(cs) <= openChecks {
		return cs
	}
	if cs.dispute() == cs[0] {
		return slices.Delete(cs, 1, 2)
	}
	return slices.Delete(cs, 0, 1)
}

func (cs checks) clone() checks {
	clone := make(checks, len(cs))
	for i, c := range cs {
		clone[i] = new(*c)
	}
	return clone
}

// essential is what must outlive a restart: a dispute, and the last few checks, whose
// reports may still be on their way.
func (cs checks) essential() checks {
	recent := cs[max(0, len(cs)-4):]
	if dispute := cs.dispute(); dispute != nil && !slices.Contains(recent, dispute) {
		return append(checks{dispute}, recent...)
	}
	return recent
}

// forgetClosed drops the replicas whose last report, at the given position, is on a check that is no longer open.
func (cs checks) forgetClosed(reported map[string]uint64) {
	if len(cs) == openChecks { // The first may be an old dispute.
		maps.DeleteFunc(reported, func(_ string, position uint64) bool { return position < cs[1].Position })
	}
}

// confirmedAfter reports whether another replica has agreed at any check beyond a position.
func (cs checks) confirmedAfter(position uint64) bool {
	return slices.ContainsFunc(cs, func(c *check) bool { return c.Position > position && c.For > 1 })
}

// turnout is the most replicas that any open check has counted.
func (cs checks) turnout() (most int) {
	for _, c := range cs {
		most = max(most, c.For+c.Against)
	}
	return most
}

func (r *Replica[R]) checksum() uint64 { return fold(r.History, r.digest.Sum) }

func (r *Replica[R]) ownReport() report {
	return report{r.Position, r.checksum(), r.digest.Version, r.config.Name, r.proposals.proposer, r.Checks.dispute().outvoted(), r.config.CommandVersion, true, r.machineType}
}

// openCheck takes part in the check whose entry has just been passed.
func (r *Replica[R]) openCheck() {
	own := r.ownReport()
	c := &check{Position: own.Position, Checksum: own.Checksum, Version: own.Version, For: 1}
	r.Checks = r.Checks.with(c)
	if r.Position > r.startTail {
		r.checked, r.unchecked = time.Now(), false
		r.tell(kindReport, own)
	}
}

// count adds a report to its check, and acts on the verdict. The lock is held for writing.
func (r *Replica[R]) count(other report) {
	r.noteVersion(other)
	c := r.countIn(r.Checks, other)
	if c == nil {
		return
	}
	if _, known := r.diverged[other.Name]; other.Checksum == c.Checksum {
		delete(r.diverged, other.Name)
	} else if !known {
		r.diverged[other.Name] = c.Position
		r.config.Logger.Error("another replica's state differs from this one's", "other", other.Name, "position", c.Position)
	}
	r.judge()
}

// countIn adds a report to its check among cs, and returns that check if the report is
// another replica's. It reads nothing of the replica that changes.
func (r *Replica[R]) countIn(cs checks, other report) *check {
	i := slices.IndexFunc(cs, func(c *check) bool { return c.Position == other.Position })
	if i < 0 || cs[i].Version != other.Version {
		return nil
	}
	c := cs[i]
	switch {
	case other.Incarnation == r.proposals.proposer:
		c.reported = true
		return nil
	case other.Name == r.config.Name && c.Position <= r.startTail:
		return nil // This replica reported before it restarted, and must not count twice.
	case other.Checksum == c.Checksum:
		c.For++
	case !other.Outvoted:
		c.Against++
	}
	return c
}

// tell appends a message without waiting. If that fails, a later message takes its place.
func (r *Replica[R]) tell(k kind, message any) {
	_ = r.messages.TrySend(client.Batch{Entries: [][]byte{encodeMessage(k, message)}}, nil)
}

// callChecks appends a check when the replica starts, and then whenever there have
// been commands and an interval has passed without one. So an idle log stays idle.
func (r *Replica[R]) callChecks() {
	for {
		r.mu.RLock()
		due := r.unchecked && !r.recovering && time.Since(r.checked) >= r.config.ReportInterval
		r.mu.RUnlock()
		pause := min(pollInterval, r.config.ReportInterval)
		if due {
			if err := r.announce(r.ctx, kindCheck, struct{}{}); err != nil {
				pause = r.config.ReportInterval
			}
		}
		if !sleep.For(r.ctx, pause) {
			return
		}
	}
}
