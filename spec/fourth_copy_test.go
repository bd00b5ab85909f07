package spec

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// These tests decide the conditions of journal/fourth-copy.md. With -v the last prints its table.

var (
	witnessed    = rule{asks: asksFour, enough: anyThree}
	twoWitnesses = rule{asks: asksFour, enough: anyTwo}
	twoOutside   = rule{asks: asksOutsideFirst(2), enough: anyThree}
	threeAsked   = rule{asks: asksOutsideFirst(3), enough: anyThree}
	fourthCopy   = withHolder(true, synced)

	layouts = []layout{{3, 3}, {4, 3}, {5, 3}, {5, 5}, {7, 3}, {7, 5}}
	five    = layout{5, 3}
)

func withHolder(apart bool, n notice) rule {
	return rule{asks: asksFour, enough: anyThree, fourth: true, apart: apart, notice: n}
}

// A row groups faults by their numbers.
type row struct {
	late, back, absent int
	files              bool
	power              string
}

func (l layout) row(f faults) row {
	r := row{f.late.size(), f.back.size(), f.absent.size(), f.files, ""}
	switch {
	case f.restarted == 0:
	case !f.cut:
		r.power = "restart"
	case f.restarted == l.all():
		r.power = "cut"
	default:
		r.power = "cut but one"
	}
	return r
}

// basic rows have up to three whole disks go back, with or without a power cut of every node.
func (r row) basic() bool { return r.back <= 3 && !r.files && (r.power == "" || r.power == "cut") }

// A comparison sets a rule beside the witnessed rule.
type comparison struct {
	// rows has the rule's worst outcome in each row, and newRows the basic rows in which it alone loses.
	rows    map[row]outcome
	newRows []row
	// lightLosses are the faults under which it alone loses, though a node is spared or fewer than
	// three disks go back. Under newWaits it alone waits.
	lightLosses, newWaits []faults
}

func compare(r rule, l layout) comparison {
	c, baseline := comparison{rows: map[row]outcome{}}, map[row]outcome{}
	for f := range l.everyFault {
		at, got, base := l.row(f), r.worst(l, f), witnessed.worst(l, f)
		c.rows[at], baseline[at] = max(c.rows[at], got), max(baseline[at], base)
		if got == loses && base != loses && (f.back.size() < 3 || f.late|f.back|f.absent|f.restarted != l.all()) {
			c.lightLosses = append(c.lightLosses, f)
		} else if got == waits && base == serves {
			c.newWaits = append(c.newWaits, f)
		}
	}
	for at, got := range c.rows {
		if at.basic() && got == loses && baseline[at] != loses {
			c.newRows = append(c.newRows, at)
		}
	}
	return c
}

func TestTheFourthCopyKeepsWhatTheWitnessesKeepUnlessEveryNodeFails(t *testing.T) {
	for _, l := range layouts {
		t.Run(fmt.Sprintf("%+v", l), func(t *testing.T) {
			t.Parallel()
			c := compare(fourthCopy, l)
			assert.Empty(t, c.newRows)
			assert.Empty(t, c.lightLosses)
			// It alone waits only where two copies are gone or damaged, and all the others have restarted.
			for _, f := range c.newWaits {
				assert.True(t, f.files && ((f.back|f.absent)&l.copies()).size() >= 2, "it waits under %+v", f)
			}
		})
	}
}

func TestTheFourthCopyNeedsBothCures(t *testing.T) {
	assert.Contains(t, compare(withHolder(true, noNotice), five).newRows, row{back: 3, absent: 1})

	files := faults{back: five.copies(), files: true, restarted: five.all(), cut: true}
	assert.Equal(t, loses, withHolder(false, synced).worst(five, files))
	assert.Equal(t, waits, witnessed.worst(five, files))
	assert.NotEqual(t, loses, fourthCopy.worst(five, files))
}

func TestAnyOneNodeMayStayOffWhicheverOthersLosePower(t *testing.T) {
	stuck := func(r rule, l layout) (cases []faults) {
		for absent := range l.all().subsets(0, 1) {
			for restarted := range l.all().subsets(0, l.nodes) {
				if f := (faults{absent: absent, restarted: restarted, cut: true}); r.worst(l, f) != serves {
					cases = append(cases, f)
				}
			}
		}
		return cases
	}
	for _, l := range layouts[2:] {
		assert.Empty(t, stuck(fourthCopy, l), "%+v", l)
	}
	// A notice from the sequencer may have outrun the batch, and no disk can then answer it.
	assert.NotEmpty(t, stuck(withHolder(true, intent), five))
}

// A zone has a minority of the replicas, and leaves three nodes. It may have the holder too.
func TestTheLossOfAZoneStopsNothing(t *testing.T) {
	for _, l := range layouts[2:] {
		for zone := range l.all().subsets(1, l.nodes-3) {
			if (zone & l.members()).size() < l.majority() {
				assert.Equal(t, serves, fourthCopy.worst(l, faults{absent: zone}), "%+v without %b", l, zone)
				assert.True(t, l.canCommit(zone))
			}
		}
	}
}

func TestAReplicaMayAskThreeWitnessesFirstButNotTwo(t *testing.T) {
	for _, l := range layouts[2:5] {
		assert.Empty(t, compare(threeAsked, l).newRows, "%+v", l)
	}
	assert.Empty(t, compare(threeAsked, five).lightLosses)
	assert.NotEmpty(t, compare(twoOutside, layout{7, 3}).newRows)
}

func TestTheThirdWitnessKeepsWhatTwoLose(t *testing.T) {
	assert.ElementsMatch(t, []row{
		{late: 0, back: 2, absent: 1, power: "cut"},
		{late: 0, back: 3, power: "cut"},
		{late: 1, back: 2, absent: 1, power: "cut"},
		{late: 1, back: 3, power: "cut"},
	}, compare(twoWitnesses, five).newRows)

	var columns []map[row]outcome
	for _, r := range []rule{twoWitnesses, witnessed, withHolder(false, noNotice), withHolder(true, noNotice), withHolder(false, synced), fourthCopy} {
		columns = append(columns, compare(r, five).rows)
	}
	lines := map[string]bool{}
	for at := range columns[0] {
		line := fmt.Sprintf("%-5v %4d %4d %6d %-11s", at.files, at.late, at.back, at.absent, at.power)
		for _, column := range columns {
			line += fmt.Sprintf(" %-9v", column[at])
		}
		lines[line] = true
	}
	t.Logf("\nfiles late back absent power       two       witnessed plain     apart     notices   both\n%s",
		strings.Join(slices.Sorted(maps.Keys(lines)), "\n"))
}
