package certs

import (
	"maps"
	"slices"
	"time"
)

// Reread has an identity read its files at its next use.
func Reread(id *Identity) {
	id.mu.Lock()
	defer id.mu.Unlock()
	id.readAt = time.Time{}
}

// AgeTicketKeys makes every key that an identity holds so many days older.
func AgeTicketKeys(id *Identity, days time.Duration) {
	id.tickets.mu.Lock()
	defer id.tickets.mu.Unlock()
	for _, keys := range slices.AppendSeq([][]heldKey{id.tickets.own}, maps.Values(id.tickets.borrowed)) {
		for i := range keys {
			keys[i].since = keys[i].since.Add(-days * 24 * time.Hour)
		}
	}
}
