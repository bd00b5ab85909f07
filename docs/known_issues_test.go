package docs

import (
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The marks of tests, the README, the page of known issues and the journal name each bug by its file in journal/bugs.
func TestTheKnownIssuesAreTheMarkedTests(t *testing.T) {
	mark := regexp.MustCompile(`(?m)^\s*if knownbug\.\w+\(t, "([\w-]+)",|expected to fail: journal/bugs/([\w-]+)\.md`)
	marked := map[string]bool{}
	require.NoError(t, filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		switch name := filepath.Base(path); {
		case err != nil: // Other tests come and go in the tree.
		case entry.IsDir() && path != ".." && (strings.HasPrefix(name, ".") || name == "bin"):
			return filepath.SkipDir
		case strings.HasSuffix(name, "_test.go") || strings.HasPrefix(name, "test_") && strings.HasSuffix(name, ".py"):
			for _, match := range mark.FindAllStringSubmatch(read(t, path), -1) {
				marked[match[1]+match[2]] = true
			}
		}
		return nil
	}))

	files, err := filepath.Glob("../journal/bugs/*.md")
	require.NoError(t, err)
	index, open := read(t, "../journal/README.md"), map[string]bool{}
	for _, file := range files {
		rows := regexp.MustCompile(`(?m)^\|.*\(bugs/`+filepath.Base(file)+`\) \|.*\| \**([\w ]+)\** \|$`).FindAllStringSubmatch(index, -1)
		require.Len(t, rows, 1, "the rows for %s in the journal's index", file)
		assert.Contains(t, read(t, file), "**"+rows[0][1]+".**", "the state that the journal's index gives %s", file)
		state := regexp.MustCompile(`\*\*(Fixed|Partly fixed|Open|Not a bug)\.\*\*`).FindStringSubmatch(read(t, file))
		if assert.NotNil(t, state, "%s does not say whether the bug is fixed", file) && (state[1] == "Open" || state[1] == "Partly fixed") {
			open[strings.TrimSuffix(filepath.Base(file), ".md")] = true
		}
	}
	bugs := slices.Sorted(maps.Keys(open))
	assert.ElementsMatch(t, bugs, slices.Collect(maps.Keys(marked)), "the journal's open bugs (A), and those of the marked tests (B)")
	for _, page := range []string{"known-issues.md", "../README.md"} {
		listed := map[string]bool{}
		for _, match := range regexp.MustCompile(`journal/bugs/([\w-]+)\.md\)`).FindAllStringSubmatch(read(t, page), -1) {
			listed[match[1]] = true
		}
		assert.ElementsMatch(t, bugs, slices.Collect(maps.Keys(listed)), "the journal's open bugs (A), and those of %s (B)", page)
	}
}
