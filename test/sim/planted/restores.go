package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
)

const (
	descent  = "internal/meta/lineage/descent.go"
	unchosen = "internal/recovery/unchosen.go"
)

// restoreBugs must be caught by the usual seeds of test/restores.
var restoreBugs = []bug{
	{"no-parent-gate", "", []edit{
		{descent, "case older && (in.Chosen || !in.Disk):", "case older || true:"},
	}},
	{"plain-restore-asks", "", []edit{
		{descent, "case older && (in.Chosen || !in.Disk):", "case older && in.Chosen:"},
	}},
	{"archived-history-is-passed-over", "", []edit{
		{"internal/recovery/histories.go", "return in.ID == d.Parent() ||", "return !in.Disk && in.ID != lineage.Detached || in.ID == d.Parent() ||"},
	}},
	{"clone-passes-for-live", "", []edit{
		{"internal/recovery/detached.go", "			return beyond\n", "return nil\n"},
		{"internal/recovery/unlinked.go", "	return unlinked\n", "return nil\n"},
	}},
	{"set-aside-deletes", "", []edit{
		{"internal/storage/disk/givenup.go", "s.Keep([]uint64{id})", ""},
	}},
	{"other-past-is-deleted-from-archive", "", []edit{
		{unchosen, "moved && p.Protocol", "moved && i < 0 && p.Protocol"},
	}},
	{"unclaimed-copies-stay", "", []edit{
		{unchosen, "if len(e.missing()) <= 1 && len(e.descent.From) == 0 {", "if e != nil {"},
	}},
}

func init() { bugs = append(bugs, restoreBugs...) }

func (b bug) inRestore() bool {
	return slices.ContainsFunc(restoreBugs, func(other bug) bool { return other.name == b.name })
}

var storyVerdict = regexp.MustCompile(`(?s)-seed (\d+)\n.*?\s(lost|mixed|ghost|not whole|not asked|passed over|refused): (?:<entry|the |position)`)

// tryOnStories names the first seed that fails, and the check that it fails.
func (b bug) tryOnStories(dir, overlay string) error {
	binary := filepath.Join(dir, "switchyard")
	if out, err := run("go", "build", "-overlay", overlay, "-o", binary, "./cmd/switchyard"); err != nil {
		return fmt.Errorf("it does not build: %s", out)
	}
	out, err := run("go", "-C", "test", "test", "./restores", "-timeout", "45m", "-binary", binary)
	verdict, found := missed, storyVerdict.FindStringSubmatch(out)
	if found != nil {
		verdict = fmt.Sprintf("story %s, %s", found[1], found[2])
	} else if err != nil {
		return fmt.Errorf("it gave no verdict: %s", out)
	}
	fmt.Printf("| `%s` | %[2]s | %[2]s | %[2]s | %[2]s | %s |\n", b.name, skipped, verdict)
	if found == nil {
		return errors.New("nothing caught it")
	}
	return nil
}
