package chain

// An InheritedFence shuts out the leaders of the deleted logs that had a log's name.
//
// Suppose that a leader picks its own fences, and outlives its log. Its next batch names only the
// log's name and a fence, and would depose the leader of the next log of that name. So that log
// begins in Generation, and there it refuses the fences from 1 to Fence. Batches without a fence
// pass until a leader has come. It needs cluster version 4.
type InheritedFence struct {
	Generation uint64 `json:"generation,omitempty"`
	Fence      uint64 `json:"fence,omitempty"`
}

// FenceInForce returns the inherited fence that applies to the log. A copy has none, since it takes
// its source's fences and then a generation of its own. What it leaves is beyond those too.
func (c *Chain) FenceInForce() InheritedFence {
	if c.Open().Source != nil {
		return InheritedFence{}
	}
	return c.InheritedFence
}
