package finding

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const root = "../../../"

// matches returns the first group of each match of a pattern in a file of the repository.
func matches(t *testing.T, pattern, path string) (groups []string) {
	text, err := os.ReadFile(root + path)
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
		groups = append(groups, string(match[1]))
	}
	require.NotEmpty(t, groups, path)
	return groups
}

func codes() (all []string) {
	for _, k := range kinds {
		all = append(all, string(k.template.Code))
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func TestTheRunbooksHaveOneEntryForEachCode(t *testing.T) {
	assert.ElementsMatch(t, codes(), matches(t, `(?m)^#+ ([A-Z_]+)$`, "docs/runbooks.md"))
	assert.ElementsMatch(t, codes(), matches(t, `(?m)^#+ ([A-Z_]+)\n\n[A-Z].+\.\n\n\*\*Do this:\*\* \S`, "docs/runbooks.md"))
}

func TestEachAlertLinksToTheEntryThatTheRunbooksGiveIt(t *testing.T) {
	const rules = "deploy/prometheus/alerts.yaml"
	alerts, anchors := matches(t, `- alert: (\w+)`, rules), matches(t, `runbook_url: \S+/docs/runbooks\.md#(\S+)`, rules)
	require.Len(t, anchors, len(alerts))
	require.ElementsMatch(t, alerts, matches(t, "(?m)^\\| `(Switchyard\\w+)`", "docs/runbooks.md"))
	for i, alert := range alerts { // A test in docs checks that the runbooks' own links lead somewhere.
		assert.Equal(t, anchors[i:i+1], matches(t, "(?m)^\\| `"+alert+"`.*?\\]\\(#([^)]+)\\)", "docs/runbooks.md"), alert)
	}
}

// The formats are out of vet's sight, and most are rarely used. So this counts the arguments of each call in the source.
func TestEachKindIsUsedAndGivenAllItsFacts(t *testing.T) {
	facts := map[string]int{}
	names := matches(t, `(\w+) += kind\(`, "internal/cluster/finding/kinds.go")
	require.Len(t, names, len(kinds))
	verb := regexp.MustCompile(`%\d*\[(\d)\][sqdvx]`)
	for i, k := range kinds {
		text := strings.ReplaceAll(k.template.String(), "%%", "")
		assert.NotContains(t, verb.ReplaceAllString(text, ""), "%", "%s has a verb without an index", names[i])
		var used []int
		for _, match := range verb.FindAllStringSubmatch(text, -1) {
			used = append(used, int(match[1][0]-'0'))
		}
		slices.Sort(used)
		used = slices.Compact(used)
		assert.True(t, len(used) == 0 || used[len(used)-1] == len(used), "%s skips a fact", names[i])
		facts[names[i]] = len(used)
	}

	called := map[string]bool{"olderBuild": true}
	check := func(n ast.Node) bool {
		if call, ok := n.(*ast.CallExpr); ok {
			if method, ok := call.Fun.(*ast.SelectorExpr); ok {
				if k, ok := method.X.(*ast.SelectorExpr); ok {
					if pkg, ok := k.X.(*ast.Ident); ok && pkg.Name == "finding" {
						called[k.Sel.Name] = true
						assert.Len(t, call.Args, facts[k.Sel.Name], k.Sel.Name)
					}
				}
			}
		}
		return true
	}
	for _, dir := range []string{"internal", "node"} {
		require.NoError(t, filepath.WalkDir(root+dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := os.ReadFile(path)
			if err != nil || !bytes.Contains(source, []byte("cluster/finding")) {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path, source, 0)
			ast.Inspect(file, check)
			return err
		}))
	}
	for _, name := range names {
		assert.True(t, called[name], "nothing reports %s", name)
	}
}

// If two findings each pointed to the other, a report could have no action at all.
func TestPrecedenceNamesRealCodesAndHasNoCycle(t *testing.T) {
	after := map[Code][]Code{}
	for _, k := range kinds {
		after[k.template.Code] = append(after[k.template.Code], k.template.After...)
	}
	var descend func(path ...Code)
	descend = func(path ...Code) {
		for _, next := range after[path[len(path)-1]] {
			require.Contains(t, after, next)
			require.NotContains(t, path, next)
			descend(append(slices.Clone(path), next)...)
		}
	}
	for code := range after {
		descend(code)
	}
}

func TestNothingAdvisesASwapWhileNoLogCanBeSwapped(t *testing.T) {
	for _, outage := range []*Kind{StoreWithoutMajority, StoreSilent, StoreRefusing, StoreUnverified, OwnEtcdFull} {
		for _, k := range kinds {
			for _, e := range Arrange(noPause, []Finding{outage.template, k.template}, nil, nil) {
				assert.NotContains(t, e.Action, "swap", "%s beside %s", e.Code, outage.template.Code)
			}
		}
	}
}
