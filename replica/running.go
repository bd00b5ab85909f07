package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// Running calls a check, and returns the [Config.CommandVersion] of each replica, by name, that is heard in the next three seconds.
// Replicas that wait at a gap or for a [Question] are heard too. Those that are stopped, cut off or far behind are not.
//
// If none of the log's last entries comes from a replica, the log may not be a database's. Then Running appends nothing, and hears nobody.
func Running(ctx context.Context, log *client.Log) (map[string]uint64, error) {
	reports, err := callCheck(ctx, log)
	versions := map[string]uint64{}
	for _, r := range reports {
		if other, twin := versions[r.Name]; !twin || r.Commands < other {
			versions[r.Name] = r.Commands
		}
	}
	return versions, err
}

// A Member is what a running replica has last said of itself.
type Member struct {
	Name string `json:"name"`
	// Position is the first that it has not applied.
	Position uint64 `json:"position"`
	// Outvoted says that most replicas contradict its state.
	Outvoted bool `json:"outvoted"`
	// AtGap says that it has come to lost entries.
	AtGap bool `json:"at_gap"`
	// Eligible says that the replicas wait for a [Vouch], and that this one can be chosen.
	Eligible bool `json:"eligible"`
	// LacksSnapshot, if not zero, is the position of a snapshot that the log tells of, and that its store lacks.
	LacksSnapshot uint64 `json:"lacks_snapshot"`
	// Asks says that it waits on a [Question].
	Asks bool `json:"asks"`
}

// Survey describes the replicas that [Running] hears, the furthest first. Two that share a name are both listed.
func Survey(ctx context.Context, log *client.Log) ([]Member, error) {
	words, err := callCheck(ctx, log)
	var members []Member
	for _, w := range words {
		members = append(members, Member{w.Name, w.Position, w.Outvoted, w.kind == kindStuck, w.Waits, w.Elsewhere, w.kind == kindSaved})
	}
	slices.SortFunc(members, func(a, b Member) int {
		return cmp.Or(cmp.Compare(b.Position, a.Position), cmp.Compare(a.Name, b.Name))
	})
	return members, err
}

// A word is a replica's message, with the kind of entry that it came in.
type word struct {
	stuck
	kind kind
	// at is the entry's position.
	at uint64
}

// A speaker is one run of a replica. By mistake two may have one name.
type speaker struct {
	name        string
	incarnation uint64
}

func (r report) speaker() speaker { return speaker{r.Name, r.Incarnation} }

// callCheck returns the last word of each replica that [Running] hears.
func callCheck(ctx context.Context, log *client.Log) (map[speaker]word, error) {
	bounds, err := log.Bounds(ctx)
	if err != nil {
		return nil, err
	}
	log = log.Only(bounds.LogId)
	inUse, s, vouched := false, lookAtEnd(bounds.TrimPoint, bounds.Tail), vouches{}
	hearVouch := func(at uint64, k kind, body []byte) {
		eachSaved(func(other saved) { vouched.hear(at, other) })(at, k, body)
	}
	err = s.extend(ctx, log, func(at uint64, k kind, body []byte) {
		inUse = inUse || k != kindForeign
		hearVouch(at, k, body)
	})
	if err != nil || !inUse {
		return nil, err
	}
	position, err := log.Append(ctx, encodeMessage(kindCheck, struct{}{}))
	if err != nil {
		return nil, err
	}
	reports := map[speaker]word{}
	hear := func(at uint64, k kind, body []byte) {
		if hearVouch(at, k, body); at < position {
			return
		}
		switch k {
		case kindReport, kindStuck:
			if other, ok := parseMessage[stuck](body); ok {
				// A replica beyond a gap says that it can be chosen only in its answers to those at the gap.
				if last := reports[other.speaker()]; other.Since == 0 && k == kindReport && last.kind == kindReport && last.Waits {
					other.Waits, other.Since = true, last.Since
				}
				reports[other.speaker()] = word{other, k, at}
			}
		case kindSaved:
			if other, _ := parseMessage[saved](body); other.Question != nil {
				reports[other.Question.Asker.speaker()] = word{stuck{report: other.Question.Asker}, k, at}
			}
		}
	}
	for began := time.Now(); err == nil && time.Since(began) < vouchPatience && sleep.For(ctx, pollInterval); {
		err = s.extend(ctx, log, hear)
	}
	dropAnsweredWaits(reports, vouched, s.afterCorrection)
	return reports, cmp.Or(err, ctx.Err())
}

// dropAnsweredWaits takes back the words that ask for a vouch which has since been given. That is
// so if a correction has ended the wait, or if a chosen replica runs and has not asked again.
func dropAnsweredWaits(words map[speaker]word, vouched vouches, afterCorrection uint64) {
	chosen := false
	for _, w := range words {
		at := vouched[w.Name]
		chosen = chosen || at > afterCorrection && (w.at < at || !w.Waits && w.kind == kindStuck)
	}
	for speaker, w := range words {
		w.Waits = w.Waits && !chosen && w.Since >= afterCorrection
		words[speaker] = w
	}
}

// Submit appends a command for a program that runs no replica, and so gets no result. It returns the command's position.
func Submit(ctx context.Context, log *client.Log, command []byte) (uint64, error) {
	return log.Append(ctx, appendCommand(nil, 0, 0, command))
}
