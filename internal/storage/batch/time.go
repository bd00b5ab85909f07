package batch

import "time"

// A Time is that of a batch and all its entries, in microseconds since 1970. It never
// falls along a log: a batch takes the time of the one before it if that is later, and
// the first of a segment goes on from the end of the previous segment.
type Time int64

// TimeOf rounds a time down. One before 1970, such as the zero time, becomes 1970.
func TimeOf(t time.Time) Time { return Time(max(t.UnixMicro(), 0)) }

// UTC returns the time in the usual type.
func (t Time) UTC() time.Time { return time.UnixMicro(int64(t)).UTC() }
