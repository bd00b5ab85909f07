package replica_test

import (
	"bytes"
	"encoding/json"
	"sync"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/replica"
)

// vouchOnceAlike plays the operator in the background. It vouches only once n replicas wait with one state, so
// they must have saved and passed on what they hold by themselves. The test fails if they do not wait.
func (db *fragile) vouchOnceAlike(n int) {
	log, from := db.config.Log, db.tail()
	var operator sync.WaitGroup
	db.Cleanup(operator.Wait)
	operator.Go(func() {
		type state struct {
			Position, Checksum uint64
			Waits              bool
		}
		states := map[string]state{}
		for e, err := range log.Read(db.ctx, client.From(from), client.Follow()) {
			if !assert.NoError(db, err, "%d replicas never waited alike: %v", n, states) ||
				!assert.False(db, bytes.HasPrefix(e.Data, []byte("\xffSR\x05")), "a replica has gone on unasked: %s", e.Data) {
				return
			}
			var word struct {
				state
				Name string
			}
			if body, stuck := bytes.CutPrefix(e.Data, []byte("\xffSR\x06")); !stuck || json.Unmarshal(body, &word) != nil {
				continue
			}
			states[word.Name] = word.state
			alike := 0
			for _, other := range states {
				if other.Waits && other == word.state {
					alike++
				}
			}
			if alike >= n && (replica.Vouch(db.ctx, log, word.Name) == nil || db.ctx.Err() != nil) {
				return
			}
		}
	})
}
