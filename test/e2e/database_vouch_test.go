package e2e

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"

	"github.com/switchyard-log/switchyard/replica"
)

// vouchOnceAlike runs the vouch that 'db status' advises, once n replicas wait for it at one position.
// So they must have saved and passed on what they hold by themselves.
func (c command) vouchOnceAlike(log string, n int, flags ...string) {
	await(c.t, "the replicas wait for a vouch, and get it", func() bool {
		var status struct {
			Replicas []replica.Member
			WaitsFor string `json:"waits_for"`
		}
		stdout, _, exitCode := c.run(append([]string{"db", "status", log, "--json"}, flags...))
		if exitCode != 0 || json.Unmarshal([]byte(stdout), &status) != nil || len(status.Replicas) < n {
			return false
		}
		unlike := func(m replica.Member) bool { return !m.Eligible || m.Position != status.Replicas[0].Position }
		if slices.ContainsFunc(status.Replicas, unlike) {
			return false
		}
		_, _, exitCode = c.run(append(strings.Fields(status.WaitsFor)[1:], flags...))
		return exitCode == 0
	})
}

// whileVouching runs a step, such as a replica's start, that must wait for that vouch.
func (c command) whileVouching(log string, n int, step func()) {
	var operator sync.WaitGroup
	defer operator.Wait()
	operator.Go(func() { c.vouchOnceAlike(log, n) })
	step()
}
