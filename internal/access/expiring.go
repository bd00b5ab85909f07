package access

import "time"

// Expiring counts the principals that will have no valid token left after some time, and names
// the first of them. One whose token already has a successor is not among them.
func (k *Keyring) Expiring(now time.Time, within time.Duration) (principals int, first string, at time.Time) {
	limit, last := now.Add(within), map[string]time.Time{}
	k.mu.RLock()
	for _, key := range k.keys {
		expires := key.expires
		if expires.IsZero() {
			expires = limit
		}
		if key.valid.Err() == nil && expires.After(last[key.principal]) {
			last[key.principal] = expires
		}
	}
	k.mu.RUnlock()
	for principal, expires := range last {
		if !expires.Before(limit) {
			continue
		}
		if principals++; principals == 1 || expires.Before(at) || expires.Equal(at) && principal < first {
			first, at = principal, expires
		}
	}
	return principals, first, at
}
