package replica

import (
	"cmp"
	"context"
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
	for name, r := range reports {
		versions[name] = r.Commands
	}
	return versions, err
}

// callCheck returns the last word of each replica that [Running] hears.
func callCheck(ctx context.Context, log *client.Log) (map[string]report, error) {
	bounds, err := log.Bounds(ctx)
	if err != nil {
		return nil, err
	}
	log = log.Only(bounds.LogId)
	inUse := false
	err = lookAtEnd(bounds.TrimPoint, bounds.Tail).extend(ctx, log, func(_ uint64, k kind, _ []byte) { inUse = inUse || k != kindForeign })
	if err != nil || !inUse {
		return nil, err
	}
	position, err := log.Append(ctx, encodeMessage(kindCheck, struct{}{}))
	if err != nil {
		return nil, err
	}
	reports, s := map[string]report{}, lookahead{next: position}
	hear := func(_ uint64, k kind, body []byte) {
		switch k {
		case kindReport, kindStuck:
			if other, ok := parseMessage[report](body); ok {
				reports[other.Name] = other
			}
		case kindSaved:
			if other, _ := parseMessage[saved](body); other.Question != nil {
				reports[other.Question.Asker.Name] = other.Question.Asker
			}
		}
	}
	for began := time.Now(); err == nil && time.Since(began) < vouchPatience && sleep.For(ctx, pollInterval); {
		err = s.extend(ctx, log, hear)
	}
	return reports, cmp.Or(err, ctx.Err())
}

// Submit appends a command for a program that runs no replica, and so gets no result. It returns the command's position.
func Submit(ctx context.Context, log *client.Log, command []byte) (uint64, error) {
	return log.Append(ctx, appendCommand(nil, 0, 0, command))
}
