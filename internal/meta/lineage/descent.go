package lineage

import (
	"fmt"
	"slices"
)

// A Descent is the inputs of a restore, and the operator's choices among their histories. It is a value: no method changes it.
type Descent struct {
	// From is the parent that the operator has named, if any, and then the ancestors of that parent which no input can prove.
	From []string `json:"from,omitempty"`
	// Ignore are the histories that the operator has turned down.
	Ignore []string `json:"ignore,omitempty"`
	Inputs []Input  `json:"inputs,omitempty"`
}

// Again begins the advice for a restore that cannot go on as it was given.
const Again = "Stop every node, and run 'switchyard metadata restore' again on each, with a new --id"

// Parent returns the history that the restore goes on from. It is empty if no input names one.
func (d Descent) Parent() string {
	if i := slices.IndexFunc(d.From, func(id string) bool { return !namesNoCluster(id) }); i >= 0 {
		return d.From[i]
	}
	return d.first().ID
}

// HasParent reports whether some input is of the parent itself. Otherwise there is only the operator's word that it existed.
func (d Descent) HasParent() bool {
	return slices.ContainsFunc(d.Inputs, func(in Input) bool { return in.ID == d.Parent() })
}

// LostParent reports whether all the disks are from before the parent. It may then have gone on with any log, whatever its backup shows.
func (d Descent) LostParent() bool {
	return d.first().Disk && !slices.ContainsFunc(d.Inputs, func(in Input) bool { return in.Disk && slices.Contains(in.line(), d.Parent()) })
}

// first returns the first disk among the inputs, or else the backup.
func (d Descent) first() (first Input) {
	for _, in := range d.Inputs {
		if first.ID == "" || in.Disk && !first.Disk {
			first = in
		}
	}
	return first
}

// Ancestors lists the clusters that the restored one descends from, the parent among them.
func (d Descent) Ancestors() []string {
	ids := slices.DeleteFunc(slices.Clone(d.From), namesNoCluster)
	for _, in := range d.Inputs {
		ids = slices.Concat(ids, in.Ancestors, []string{in.ID})
	}
	return Union(ids)
}

// Line lists every ID under which those ancestors have written.
func (d Descent) Line() []string {
	ids := d.From
	for _, in := range d.Inputs {
		ids = Union(ids, in.line())
	}
	return ids
}

// Ignored lists the histories that this restore or an earlier one has turned down. They cause no second question.
func (d Descent) Ignored() []string {
	ids, line := Union(d.Ignore), d.Line()
	for _, in := range d.Inputs {
		ids = Union(ids, in.Ignored)
	}
	return slices.DeleteFunc(ids, func(id string) bool { return id == Detached || slices.Contains(line, id) })
}

// With returns the descent that has the inputs and the choices of both. It fails, with advice for the operator, unless they make one line.
func (d Descent) With(other Descent) (Descent, error) {
	if len(d.From) > 0 && len(other.From) > 0 && !slices.Equal(d.From, other.From) {
		return d, fmt.Errorf("one node was restored with --from %s, and another with --from %s. %s, with the same flags", d.From[0], other.From[0], Again)
	}
	both := Descent{From: d.From, Ignore: Union(d.Ignore, other.Ignore), Inputs: slices.Clone(d.Inputs)}
	if len(other.From) > 0 {
		both.From = other.From
	}
	for _, in := range other.Inputs {
		if i := slices.IndexFunc(both.Inputs, func(old Input) bool { return old.ID == in.ID && old.Disk == in.Disk && old.Chosen == in.Chosen }); i < 0 {
			both.Inputs = append(both.Inputs, in)
		} else {
			old := &both.Inputs[i]
			old.Ancestors, old.Ignored, old.Written = Union(old.Ancestors, in.Ancestors), Union(old.Ignored, in.Ignored), Union(old.Written, in.Written)
		}
	}
	if err := both.Check(); err != nil {
		return d, err
	}
	return both, nil
}

// WithLate is [Descent.With] for a restore that is under way, whose parent can no longer change.
func (d Descent) WithLate(other Descent) (Descent, error) {
	both, err := d.With(other)
	if err == nil && both.Parent() != d.Parent() {
		return d, fmt.Errorf("the other nodes have begun a restore that does not go on from history %s, as this one would. If that is the history which you want: %s, with --from %[1]s",
			both.Parent(), Again)
	}
	return both, err
}

// Disk returns the input that a node's data directory is, once it has joined the history with an ID. The descent is that history's, or nil.
func Disk(node, id string, descent *Descent, written []string) Input {
	disk := Input{Source: "the data directory of " + node, ID: id, Written: written, Disk: true}
	if descent == nil {
		return disk
	}
	d := *descent
	if d.Parent() == "" && len(written) == 0 {
		return Input{} // It has only met other empty directories.
	}
	// If none of its logs has gone on there, it keeps only the ancestors that some disk has shown. So a wrong --from can be taken back.
	if disks := slices.DeleteFunc(slices.Clone(d.Inputs), func(in Input) bool { return !in.Disk }); len(disks) > 0 && !slices.Contains(written, id) {
		d.From, d.Inputs = nil, disks
	}
	disk.Ancestors, disk.Ignored = d.Ancestors(), d.Ignored()
	return disk
}

// Begin returns the descent that one node brings to a restore. An input without an ID is an empty directory, or no backup.
func Begin(from, ignore []string, inputs ...Input) (Descent, error) {
	d := Descent{From: from, Ignore: Union(ignore)}
	for _, id := range slices.Concat(from, ignore) {
		if err := CheckID(id); err != nil {
			return d, err
		}
	}
	chosen := d.Parent() != ""
	for _, in := range inputs {
		if in.Chosen = chosen; in.ID != "" {
			d.Inputs = append(d.Inputs, in)
		}
	}
	return d, d.Check()
}

// Check fails, with advice for the operator, unless every input is of the parent or may stand in for it.
func (d Descent) Check() error {
	parent := d.Parent()
	for _, id := range d.Ignore {
		if slices.Contains(d.From, id) {
			return fmt.Errorf("history %s is given both to --from and to --ignore", id)
		}
		for _, in := range d.Inputs {
			if slices.Contains(in.line(), id) {
				return fmt.Errorf("%s has come through history %s, which is to be ignored: %s", in.Source, id, in.remedy())
			}
		}
	}
	// The parent's own inputs say what came before it.
	head := Input{Source: "the parent", ID: parent}
	for _, in := range d.Inputs {
		if in.ID == parent {
			head.Source, head.Ancestors = in.Source, Union(head.Ancestors, in.line())
		}
	}
	for _, disks := range []bool{false, true} { // A backup may show how the disks are related.
		for _, in := range d.Inputs {
			if in.Disk != disks || in.ID == parent {
				continue
			}
			if err := d.admit(in, head); err != nil {
				return err
			}
			if !disks && len(head.Ancestors) > 0 {
				head.Ancestors = Union(head.Ancestors, in.line())
			}
		}
	}
	return nil
}

// admit judges an input that is not of the parent. The head has no ancestors if no input is of the parent either.
func (d Descent) admit(in, head Input) error {
	older := slices.Contains(head.Ancestors, in.ID)
	switch {
	case older && (in.Chosen || !in.Disk):
		return nil
	case !in.Chosen:
		return ask(in, head)
	case slices.Contains(in.line(), head.ID):
		return fmt.Errorf("%s is of history %s, which was restored from %s and has left it. If %[2]s was an earlier attempt at this restore, give --from %[2]s. Otherwise %[4]s",
			in.Source, in.ID, head.ID, in.remedy())
	case len(head.Ancestors) == 0: // The operator's word says that the parent follows them all, so they must be on one line.
		for _, other := range d.Inputs {
			if !in.precedes(other) && !other.precedes(in) {
				return fmt.Errorf("%s is of history %s, and %s of %s, so history %s cannot follow both: leave one of them out", in.Source, in.ID, other.Source, other.ID, head.ID)
			}
		}
		return nil
	case in.precedes(head), !in.Disk && slices.Contains(head.Ancestors, Unknown):
		return nil
	case slices.Contains(head.Ancestors, Unknown): // Version 0.1.0 recorded none, so the operator may name them.
		if in.precedes(Input{ID: head.ID, Ancestors: Union(head.Ancestors, d.From)}) {
			return nil
		}
		return fmt.Errorf("%s is of history %s, which is no ancestor of %s by any record. If it is one, add a second --from %[2]s on every node. Otherwise %[4]s",
			in.Source, in.ID, head.ID, in.remedy())
	}
	return fmt.Errorf("%s is of history %s, which is no ancestor of %s: %s", in.Source, in.ID, head.ID, in.remedy())
}

// precedes reports whether all that an input holds belongs to the past of another. It may have joined a restore since, if no log went on in that.
func (in Input) precedes(other Input) bool {
	line := other.line()
	return Related(in.line(), line) && !slices.ContainsFunc(in.Written, func(id string) bool { return !slices.Contains(line, id) }) || slices.Contains(line, in.ID)
}

func (in Input) remedy() string {
	if in.Disk {
		return "move that directory away, and restore an empty one in its place"
	}
	return "restore without it"
}

// ask puts the choice between two inputs to the operator.
func ask(a, b Input) error {
	relation := "Neither is known to have been restored from the other."
	if slices.Contains(a.Ancestors, b.ID) {
		a, b = b, a
	}
	switch {
	case slices.Contains(b.Ancestors, a.ID):
		relation = fmt.Sprintf("%s was restored from %s, for real or in a rehearsal.", b.ID, a.ID)
	case len(b.Ancestors) > 0 && !Related(a.line(), b.line()):
		relation = "They seem to be unrelated clusters, as when nodes that had lost their disks have founded a new one. Or version 0.1.0 made the restore between them."
	}
	return fmt.Errorf("the restore has been given two histories: %s is of %s, and %s is of %s. %s "+
		"%s, with --from and the ID of the history that you want. Nothing of the other is deleted", a.Source, a.ID, b.Source, b.ID, relation, Again)
}
