// Package lineage says which history a restore goes on from.
//
// A history is the life of a cluster from its founding, or from one restore, and it has that cluster's ID. Each restore
// begins a new history, which has one parent. A rehearsal is a restore like any other, so a history can have several children,
// and can go on beside them. Nothing on a disk says which of those the operator wants. In particular the newest may be a rehearsal.
//
// So a restore lists the history of each of its inputs in a [Descent]. If all the disks are of one history, and the backup is of
// that or of an ancestor, it is the parent. Otherwise the restore waits until the operator has chosen.
package lineage

import (
	"fmt"
	"slices"
	"strconv"
)

const (
	// Unknown stands, in a list of ancestors, for any that were never recorded.
	Unknown = ""
	// Unnamed is the ID of archived segments that do not say which history wrote them. Version 0.1.0 wrote such segments.
	Unnamed = "unnamed"
	// Detached is the ID of whatever a backup or an archive has of the disks' own history that does not follow from those disks.
	// A clone leaves that, and so does a cluster of which the disks are much older copies. A choice about it holds for one restore only.
	Detached = "detached"
)

// ID spells the number by which chains and segments name a history.
func ID(number uint64) string { return fmt.Sprintf("%016x", number) }

// IDs spells several, in order, and leaves out zero.
func IDs(numbers []uint64) (ids []string) {
	for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		if number != 0 {
			ids = append(ids, ID(number))
		}
	}
	return ids
}

// Number is the inverse of [ID]. It is zero for anything else.
func Number(id string) uint64 {
	if number, _ := strconv.ParseUint(id, 16, 64); ID(number) == id {
		return number
	}
	return 0
}

func namesNoCluster(id string) bool { return id == Unnamed || id == Detached }

// CheckID fails unless an operator's word can be the ID of a history.
func CheckID(id string) error {
	if !namesNoCluster(id) && Number(id) == 0 {
		return fmt.Errorf("%q is not the ID of a history: that has 16 hexadecimal digits, as the restore shows them", id)
	}
	return nil
}

// An Input is what one disk, backup or archive says of the history that it belongs to.
type Input struct {
	// Source names it for the operator.
	Source string `json:"source"`
	ID     string `json:"id"`
	// Ancestors are the histories that it was restored from, directly or not, and Ignored are those that these restores turned down.
	Ancestors []string `json:"ancestors,omitempty"`
	Ignored   []string `json:"ignored,omitempty"`
	// Written are the restored histories in which its logs have gone on. A restore that was cut short, or only asked, is not among them.
	// The restores of earlier versions appear here under IDs of their own.
	Written []string `json:"written,omitempty"`
	Disk    bool     `json:"disk,omitempty"`
	// Chosen is set if the operator named a parent together with this input.
	Chosen bool `json:"chosen,omitempty"`
}

// line lists the input's history and all that came before it.
func (in Input) line() []string { return Union([]string{in.ID}, in.Ancestors, in.Written) }

// Union merges lists of IDs, in order.
func Union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// Related reports whether two lists name a history in common. One that is [Unknown] may be in the other list, but need not be.
func Related(a, b []string) bool {
	return slices.ContainsFunc(a, func(id string) bool { return id != Unknown && slices.Contains(b, id) })
}
