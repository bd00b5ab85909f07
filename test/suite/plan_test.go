package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func chosen(t *testing.T, costs map[string]cost, tiers tier) map[string]*job {
	known, err := plan("bin/suite", costs, 4, tiers != light)
	require.NoError(t, err)
	jobs := map[string]*job{}
	for _, j := range choose(known, tiers, regexp.MustCompile("")) {
		require.NotContains(t, jobs, j.name)
		jobs[j.name] = j
	}
	return jobs
}

// The files are found here by other means than the plan's, so that a new module cannot be left out.
func TestEveryTestInTheTreeRunsWhateverTheTableSays(t *testing.T) {
	t.Chdir("../..")
	table, err := readCosts(costsFile)
	require.NoError(t, err)
	for _, costs := range []map[string]cost{table, nil} {
		jobs := chosen(t, costs, tierNames["test-all"])
		require.NoError(t, filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return nil // Another job has removed something that it made.
			}
			if name := entry.Name(); entry.IsDir() && path != "." && (name[0] == '.' || name == "bin" || name == "target" || name == "testdata") {
				return filepath.SkipDir
			}
			if !strings.HasSuffix(path, "_test.go") || runtime.GOOS != "linux" && strings.HasSuffix(path, "_linux_test.go") {
				return nil
			}
			source, err := os.ReadFile(path)
			for _, match := range regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w*)\(\w+ \*testing\.[TF]\)`).FindAllSubmatch(source, -1) {
				test := filepath.Dir(path) + " " + string(match[1])
				wantsRace := !strings.HasPrefix(string(source), "//go:build !race") && filepath.Dir(path) != "test/sim" && filepath.Dir(path) != "tools/squeezefs"
				assert.True(t, jobs["race "+test] != nil || !wantsRace && jobs["plain "+test] != nil, "%s does not run", test)
			}
			return err
		}))
	}
}

func TestTheLightTierHasTheEssentialTestsAndNeedsOnlyGo(t *testing.T) {
	t.Chdir("../..")
	costs, err := readCosts(costsFile)
	require.NoError(t, err)
	jobs := chosen(t, costs, light)
	for _, test := range essential {
		assert.NotNil(t, jobs["plain "+test], "if %s has a new name, give it in plan.go", test)
	}
	for name, j := range jobs {
		assert.Regexp(t, `^(plain |build plain |build switchyard$)`, name)
		assert.NotContains(t, j.commandLine(), "CGO_ENABLED=1")
	}
}
