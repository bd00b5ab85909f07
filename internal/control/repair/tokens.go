package repair

import (
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// lapsedFor is how long an access token is kept after it has expired or been revoked. Meanwhile a
// database replica can hear of the revocation without reading all the tokens, and its holder is told why.
const lapsedFor = time.Minute

// deleteLapsedTokens goes by a majority of the clocks, so that no node with a wrong date deletes tokens that are valid.
func (k *Keeper) deleteLapsedTokens(t *loop.Task) error {
	now := k.peers.Reached()
	if now.IsZero() {
		return errors.New("too few nodes answer to tell the time")
	}
	next, err := k.logs.Store.DeleteLapsedTokens(t, now.Add(-lapsedFor))
	if !next.IsZero() {
		// Tokens that lapse close together go together. It looks again within the hour, since the clocks may have been corrected by then.
		k.tokens.pokeIn(min(next.Sub(now), time.Hour) + lapsedFor + time.Second)
	}
	return err
}
