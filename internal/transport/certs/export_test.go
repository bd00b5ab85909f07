package certs

import "time"

// Reread has an identity read its files at its next use.
func Reread(id *Identity) {
	id.mu.Lock()
	defer id.mu.Unlock()
	id.readAt = time.Time{}
}
