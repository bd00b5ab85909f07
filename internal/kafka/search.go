package kafka

import (
	"context"
	"time"

	"github.com/switchyard-log/switchyard/client"
)

// search returns the offset and the time of the first record that shows a time or a later one, or -1 for both.
// The log can search only its own times. Producers' times are in no order, so those take a scan.
func (c *connection) search(ctx context.Context, log *client.Log, since int64) (offset, at int64, err error) {
	options, appendTime := []client.ReadOption{client.Borrow()}, c.showsAppendTime(log.Name())
	if appendTime {
		options = append(options, client.Since(time.UnixMilli(min(since, maxTagTime))))
	}
	for e, err := range log.Read(ctx, options...) {
		if err != nil {
			return -1, -1, err
		}
		if at = e.Time.UnixMilli(); !appendTime {
			at = recordOf(e).time
		}
		if at >= since {
			return int64(e.Position), at, nil
		}
	}
	return -1, -1, nil
}
