package replica

import "maps"

// AllUpgraded reports whether the other replicas understand this one's commands: none whose last report, on one of
// the last 64 checks, had a lower [Config.CommandVersion]. One that has been away for longer is not known.
// A state that an older version has saved counts as such a report, since it does not say who had reported before.
func (r *Replica[R]) AllUpgraded() bool { return !r.anyOlder.Load() }

// versions is what a replica knows of those that know fewer commands. It goes with a saved state.
type versions struct {
	// Commands is the replica's own [Config.CommandVersion].
	Commands uint64 `json:",omitempty"`
	// Older has the position of the last report of each replica with a lower one.
	Older map[string]uint64 `json:",omitempty"`
}

// unread stands in Older for the replicas whose reports this one has not read. No replica has that name.
const unread = ""

// The rest needs the lock held for writing.

func (r *Replica[R]) noteVersion(other report) {
	if delete(r.Older, other.Name); other.Commands < r.Commands && other.Name != r.config.Name {
		r.Older[other.Name] = other.Position
	}
	r.Checks.forgetClosed(r.Older)
	r.anyOlder.Store(len(r.Older) > 0)
}

// resetVersions is for a state that has been replaced. What came with it may be nothing.
func (r *Replica[R]) resetVersions(came versions) {
	r.versions = versions{r.config.CommandVersion, map[string]uint64{}}
	if r.Commands > 0 && r.Position > 0 {
		r.Older[unread] = r.Position
	}
	r.learnVersions(came, r.Position)
}

// learnVersions takes what was known at a position, in place of the reports that were not read.
func (r *Replica[R]) learnVersions(known versions, position uint64) {
	if until, missed := r.Older[unread]; missed && position >= until && known.Commands >= r.Commands {
		delete(r.Older, unread)
		for name, reported := range known.Older {
			if name != r.config.Name {
				r.Older[name] = max(r.Older[name], reported)
			}
		}
	}
	r.anyOlder.Store(len(r.Older) > 0)
}

func (v versions) clone() versions { return versions{v.Commands, maps.Clone(v.Older)} }
