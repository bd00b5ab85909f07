package metering

import (
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// A Refusal says which limit of which quota an append has met, and is zero if it has met none.
//
// It travels from the sequencer to the gateway as the one number in an answer. A quota's
// pattern begins like the name of each log that it covers, so the length of that part is enough to name it.
type Refusal uint64

const (
	overRate Refusal = 1 << iota
	overStored
	ofPrefix
	perLetter

	// overShare is for the disks' margins.
	overShare = overRate | overStored | ofPrefix
	// overEtcdShare is for the etcd protocol's margin.
	overEtcdShare = overShare + perLetter
)

func (a *account) refuse(limit Refusal) Refusal {
	a.Refusals++
	letters, open := strings.CutSuffix(a.Pattern, "*")
	if open {
		limit |= ofPrefix
	}
	return limit + perLetter*Refusal(len(letters))
}

// LastYield says for which margin the log was last refused. See [Meter.Yielding].
func (m *Meter) LastYield() Refusal {
	if m.yielded.OnEtcd {
		return overEtcdShare
	}
	return overShare
}

// Finding describes a refusal that is for a margin.
func (r Refusal) Finding(log string) finding.Finding {
	if r == overEtcdShare {
		return finding.ProtocolFull.With(log, metastore.EtcdProtocol, "but for what is kept for those who store less")
	}
	return finding.DisksNearlyFull.With(log)
}

// Err explains the refusal of an append to a log.
func (r Refusal) Err(log string) *api.Error {
	if r == overShare || r == overEtcdShare {
		return api.Errorf(api.Error_REFUSED, "%v", r.Finding(log)).With(1)
	}
	pattern := log[:min(r/perLetter, Refusal(len(log)))]
	if r&ofPrefix != 0 {
		pattern += "*"
	}
	limit := "bytes a second: slow down"
	if r&overStored != 0 {
		limit = "bytes stored: trim or delete a log"
	}
	e := api.Errorf(api.Error_REFUSED, "log %q has reached the quota %q of %s, or have the quota raised; see 'switchyard quota list'", log, pattern, limit).With(1)
	e.AtStoredQuota = r&overStored != 0
	return e
}
