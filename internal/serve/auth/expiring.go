package auth

import "time"

// An Outlook counts the principals that will soon have no valid token left, and names the first
// of them. One whose token already has a successor is not among them.
type Outlook struct {
	Principals int
	First      string
	At         time.Time

	stale time.Time
}

// Refresh looks some time ahead. That goes through every token, and the warning has days to spare,
// so the last result stands for a millisecond for each token: a minute, with 60,000.
func (o *Outlook) Refresh(k *Keyring, now time.Time, within time.Duration) {
	if !now.Before(o.stale) {
		o.Principals, o.First, o.At = k.expiring(now, within)
		o.stale = now.Add(time.Duration(k.Len()) * time.Millisecond)
	}
}

func (k *Keyring) expiring(now time.Time, within time.Duration) (principals int, first string, at time.Time) {
	present, limit, last := k.Now(), now.Add(within), map[string]time.Time{}
	k.mu.RLock()
	// Few of 60,000 principals have a token that is about to expire, so the others stay out of the map.
	for _, key := range k.keys {
		if !key.expires.IsZero() && key.expires.Before(limit) && key.validAt(present) {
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
		if latest, ok := last[key.principal]; ok && expires.After(latest) && key.validAt(present) {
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
