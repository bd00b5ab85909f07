package replica

// Supporters is how many replicas are known to agree with this one at the newest check, itself included.
func (r *Replica[R]) Supporters() int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.Checks[len(r.Checks)-1].For
}
