package chain

import (
	"cmp"

	"github.com/switchyard-log/switchyard/api"
)

// ReadRefusal is [Chain.Refusal] for a read or a tail check. If the log waits for a machine or an operator, the error's
// value is one more than the position up to which it can be read. While the log is being rebuilt, the value is zero.
// A log that is about to go on by itself refuses nothing.
func (c *Chain) ReadRefusal() error {
	if !c.Recovering() {
		return nil
	}
	refusal := api.AsError(c.Refusal())
	switch h := c.Recovery; {
	case h.Forked != "" || h.Disabled != "":
		refusal.Value = 1
		return refusal
	case c.Readable() == nil && c.Open().Restored != nil && (h.Undecided != "" && !h.Sealable || h.Missing != nil):
		end := c.Open().Restored.Position
		refusal.Value = 1 + uint64(min(end, *cmp.Or(h.Missing, &end)))
		return refusal
	}
	return c.Readable()
}
