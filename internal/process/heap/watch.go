package heap

// Usage is the memory of the heap and the stacks together.
type Usage struct {
	// Now includes garbage. Live is what the last collection found, with the stacks as they are now.
	Now, Live uint64
	// Limit is the runtime's, and is enormous if none has been set.
	Limit uint64
	// Collections is how many have ended.
	Collections uint64
}

// Use is cheap, and does not stop the world.
func Use() Usage {
	stacks := read("/memory/classes/heap/stacks:bytes")
	return Usage{
		Now: read("/memory/classes/heap/objects:bytes") + stacks, Live: read("/gc/heap/live:bytes") + stacks,
		Limit: read("/gc/gomemlimit:bytes"), Collections: collections(),
	}
}
