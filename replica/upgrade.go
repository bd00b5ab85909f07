package replica

// AllUpgraded reports whether the other replicas understand this one's commands: none whose last report, on
// one of the last 64 checks, had a lower [Config.CommandVersion]. One that has been away for longer is not known.
func (r *Replica[R]) AllUpgraded() bool { return !r.anyOlder.Load() }

// noteVersion needs the lock held for writing.
func (r *Replica[R]) noteVersion(other report) {
	if delete(r.older, other.Name); other.Commands < r.config.CommandVersion && other.Name != r.config.Name {
		r.older[other.Name] = other.Position
	}
	r.Checks.forgetClosed(r.older)
	r.anyOlder.Store(len(r.older) > 0)
}
