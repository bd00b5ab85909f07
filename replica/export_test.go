package replica

// Supporters is how many replicas are known to agree with this one at the newest check, itself included.
func (r *Replica[R]) Supporters() int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.Checks) == 0 {
		return 0
	}
	return r.Checks[len(r.Checks)-1].For
}

// PretendRestored makes the replica take its log for one whose cluster has been restored from a backup.
func (r *Replica[R]) PretendRestored() {
	l := *r.lineage.Load()
	l.own, l.ancestors = l.own+1, []uint64{l.own}
	r.lineage.Store(&l)
}

// CheckEntry is the entry that calls a check.
func CheckEntry() []byte { return encodeMessage(kindCheck, struct{}{}) }
