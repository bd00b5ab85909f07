package lineage_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/lineage"
)

var live, child, sibling, grandchild, stranger = lineage.ID(1), lineage.ID(2), lineage.ID(3), lineage.ID(4), lineage.ID(5)

// disk is of the last history of a line, and its logs have gone on in each.
func disk(line ...string) lineage.Input {
	n := len(line) - 1
	return lineage.Input{Source: "a disk", Disk: true, ID: line[n], Ancestors: line[:n], Written: line[1:]}
}

func backup(line ...string) lineage.Input {
	in := disk(line...)
	in.Source, in.Disk = "the backup", false
	return in
}

// untried is a disk whose last restore only asked a question.
func untried(line ...string) lineage.Input {
	in := disk(line...)
	in.Written = in.Written[:len(in.Written)-1]
	return in
}

func TestWhichInputsMakeOneLine(t *testing.T) {
	type inputs = []lineage.Input
	type ids = []string
	for name, c := range map[string]struct {
		inputs          inputs
		from, ignore    ids
		parent, refusal string
	}{
		"disks that agree":                    {inputs: inputs{disk(live), disk(live), backup(live)}, parent: live},
		"an ancestor's backup":                {inputs: inputs{backup(live), disk(live, child)}, parent: child},
		"only a backup":                       {inputs: inputs{backup(live, child)}, parent: child},
		"a rehearsal's backup":                {inputs: inputs{backup(live, child), disk(live)}, refusal: child + " was restored from " + live},
		"a rehearsal's disk":                  {inputs: inputs{disk(live, child), disk(live)}, refusal: child + " was restored from " + live},
		"a restore that only some joined":     {inputs: inputs{untried(live, child), disk(live)}, refusal: "two histories"},
		"two that know no ancestor":           {inputs: inputs{disk(lineage.Unknown, child), disk(lineage.Unknown, stranger)}, refusal: "unrelated clusters"},
		"the child is chosen":                 {inputs: inputs{disk(live, child), disk(live)}, from: ids{child}, parent: child},
		"the child's backup is chosen":        {inputs: inputs{backup(live, child), disk(live)}, from: ids{child}, parent: child},
		"the ancestor is chosen":              {inputs: inputs{untried(live, child), disk(live)}, from: ids{live}, refusal: "move that directory away"},
		"a sibling":                           {inputs: inputs{disk(live, child), disk(live, sibling)}, from: ids{child}, refusal: "no ancestor"},
		"a sibling that only asked":           {inputs: inputs{disk(live, child), untried(live, sibling)}, from: ids{child}, parent: child},
		"a stranger":                          {inputs: inputs{disk(lineage.Unknown, child), disk(stranger)}, from: ids{child}, refusal: "no ancestor"},
		"an ancestor that was not recorded":   {inputs: inputs{disk(lineage.Unknown, child), disk(live)}, from: ids{child, live}, parent: child},
		"a child is no such ancestor":         {inputs: inputs{disk(lineage.Unknown, live), disk(lineage.Unknown, live, child)}, from: ids{live, child}, refusal: "has left it"},
		"a backup from before what is known":  {inputs: inputs{disk(lineage.Unknown, child), backup(live)}, from: ids{child}, parent: child},
		"a parent that only an archive has":   {inputs: inputs{disk(live), disk(live, child)}, from: ids{grandchild}, parent: grandchild},
		"such a parent cannot follow both":    {inputs: inputs{disk(live, sibling), disk(live, child)}, from: ids{grandchild}, refusal: "cannot follow both"},
		"unnamed segments choose no disk":     {inputs: inputs{disk(live, child), disk(live)}, from: ids{lineage.Unnamed}, refusal: "two histories"},
		"a disk of a history that is ignored": {inputs: inputs{disk(live, child, grandchild)}, ignore: ids{child}, refusal: "is to be ignored"},
		"both answers":                        {inputs: inputs{disk(live)}, from: ids{child}, ignore: ids{child}, refusal: "both"},
		"no ID":                               {inputs: inputs{disk(live)}, from: ids{"latest"}, refusal: "16 hexadecimal digits"},
	} {
		t.Run(name, func(t *testing.T) {
			for range 2 { // The order in which the nodes arrive decides nothing.
				slices.Reverse(c.inputs)
				descent, err := merge(c.from, c.ignore, c.inputs)
				if c.refusal != "" {
					require.ErrorContains(t, err, c.refusal)
				} else {
					require.NoError(t, err)
					require.Equal(t, c.parent, descent.Parent())
				}
			}
		})
	}
}

func merge(from, ignore []string, inputs []lineage.Input) (all lineage.Descent, _ error) {
	for _, in := range inputs {
		own, err := lineage.Begin(from, ignore, in)
		if err == nil {
			all, err = all.With(own)
		}
		if err != nil {
			return all, err
		}
	}
	return all, nil
}

func TestALateDiskDoesNotChangeTheParent(t *testing.T) {
	begun := lineage.Descent{Inputs: []lineage.Input{backup(live)}}
	_, err := begun.WithLate(lineage.Descent{Inputs: []lineage.Input{disk(live, child)}})
	require.ErrorContains(t, err, "--from "+child)
	_, err = begun.WithLate(lineage.Descent{Inputs: []lineage.Input{disk(live)}})
	require.NoError(t, err)
}

func TestADiskKeepsTheAnswersOfItsRestoreAndAParentOnlyOnceALogHasGoneOn(t *testing.T) {
	descent, err := lineage.Begin([]string{child}, []string{sibling}, disk(live))
	require.NoError(t, err)
	asked, wentOn := lineage.Disk("a", grandchild, &descent, nil), lineage.Disk("a", grandchild, &descent, []string{grandchild})
	require.Equal(t, []string{live}, asked.Ancestors)
	require.Equal(t, []string{live, child}, wentOn.Ancestors)

	next, err := lineage.Begin(nil, nil, wentOn)
	require.NoError(t, err)
	require.Equal(t, []string{sibling}, next.Ignored())
}
