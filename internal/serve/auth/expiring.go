package auth

import "time"

// Expiring counts the principals that will have no valid token left after some time, and names
// the first of them. One whose token already has a successor is not among them.
func (k *Keyring) Expiring(now time.Time, within time.Duration) (principals int, first string, at time.Time) {
	limit, last := now.Add(within), map[string]time.Time{}
	k.mu.RLock()
	// Few of 60,000 principals have a token that is about to expire, so the others stay out of the map.
	for _, key := range k.keys {
		if !key.expires.IsZero() && key.expires.Before(limit) && key.valid.Err() == nil {
			last[key.principal] = key.expires
		}
	}
	for _, key := range k.keys {
		if len(last) == 0 {
			break
		}
		expires := key.expires
		if expires.IsZero() {
			expires = limit
		}
		if latest, ok := last[key.principal]; ok && expires.After(latest) && key.valid.Err() == nil {
			last[key.principal] = expires
		}
	}
	k.mu.RUnlock()
	for principal, expires := range last {
		if !expires.Before(limit) {
			continue
		}
		principals++
		if principals == 1 || expires.Before(at) || expires.Equal(at) && principal < first {
			first, at = principal, expires
		}
	}
	return principals, first, at
}

// Len is how many access tokens the keyring has, valid or not.
func (k *Keyring) Len() int {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return len(k.keys)
}
