package api

import "time"

// A node that owes a stream a response sends empty ones meanwhile, so that its client can tell a log
// that is slow or idle from a node that is gone. The first comes soon. The next ones come at doubling
// intervals, because tens of thousands of streams may be waiting out the same pause.
const (
	// FirstHeartbeat is the longest time from a request, or a response that has something in it, to the next response.
	FirstHeartbeat = 20 * time.Millisecond
	// FirstPatientHeartbeat takes its place for a writer that has set patient.
	FirstPatientHeartbeat = 60 * time.Millisecond
	// SlowestHeartbeat is where the intervals stop growing.
	SlowestHeartbeat = 250 * time.Millisecond
)

// NextHeartbeat returns the longest time to the next response, after so many empty ones in a row.
func NextHeartbeat(first time.Duration, empty int) time.Duration {
	return min(first<<min(empty, 8), SlowestHeartbeat)
}
