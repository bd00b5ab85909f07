package replica

import "maps"

// AllUpgraded reports whether the other replicas understand this one's commands: none whose last report, on one of
// the last 64 checks, had a lower [Config.CommandVersion]. One that has been away for longer is not known.
// A state that an older version has saved counts as such a report, since it does not say who had reported before.
func (r *Replica[R]) AllUpgraded() bool { return r.AllKnow(r.config.CommandVersion) }

// AllKnow is [Replica.AllUpgraded] for the commands that came with some version, which need not wait for a later one.
func (r *Replica[R]) AllKnow(version uint64) bool { return r.oldest.Load() >= version }

// versions is what a replica knows of those that know fewer commands. It goes with a saved state.
type versions struct {
	// Commands is the replica's own [Config.CommandVersion].
	Commands uint64 `json:",omitempty"`
	// Older has the position of the last report of each replica with a lower one.
	Older map[string]uint64 `json:",omitempty"`
	// Know has the versions of those. One that is missing counts as 0.
	Know map[string]uint64 `json:",omitempty"`
}

// unread stands in Older for the replicas whose reports this one has not read. No replica has that name.
const unread = ""

// The rest needs the lock held for writing.

func (r *Replica[R]) noteVersion(other report) {
	if delete(r.Older, other.Name); other.Commands < r.Commands && other.Name != r.config.Name {
		r.Older[other.Name], r.Know[other.Name] = other.Position, other.Commands
	}
	r.Checks.forgetClosed(r.Older)
	r.noteOldest()
}

func (r *Replica[R]) noteOldest() {
	maps.DeleteFunc(r.Know, func(name string, version uint64) bool {
		_, older := r.Older[name]
		return !older || version == 0
	})
	oldest := r.Commands
	for name := range r.Older {
		oldest = min(oldest, r.Know[name])
	}
	r.oldest.Store(oldest)
}

// resetVersions is for a state that has been replaced. What came with it may be nothing.
func (r *Replica[R]) resetVersions(came versions) {
	r.versions = versions{r.config.CommandVersion, map[string]uint64{}, map[string]uint64{}}
	if r.Commands > 0 && r.Position > 0 {
		r.Older[unread] = r.Position
	}
	r.learnVersions(came, r.Position)
}

// learnVersions takes what was known at a position, in place of the reports that were not read.
func (r *Replica[R]) learnVersions(known versions, position uint64) {
	switch until, missed := r.Older[unread]; {
	case !missed || position < until:
	case known.Commands >= r.Commands:
		delete(r.Older, unread)
		for name, reported := range known.Older {
			if last, heard := r.Older[name]; name != r.config.Name && (!heard || reported > last) {
				r.Older[name], r.Know[name] = reported, known.Know[name]
			}
		}
	case len(known.Older) == 0:
		r.Know[unread] = known.Commands
	}
	r.noteOldest()
}

func (v versions) clone() versions {
	return versions{v.Commands, maps.Clone(v.Older), maps.Clone(v.Know)}
}
