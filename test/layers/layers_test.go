// Package layers holds the shape of the source: which way imports go, and what code on the loop may use.
package layers

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const module = "github.com/switchyard-log/switchyard/"

// layers are directories, highest first. A package imports only from its own layer and from those below it.
var layers = [][]string{
	{"cmd", "examples", "docs", "spec"},
	{"cli"},
	{"internal/harness"},
	{"internal/kafka", "internal/logcopy"},
	{"node"},
	{"internal/serve"},
	{"internal/engine"},
	{"internal/control"},
	{"internal/recovery"},
	{"internal/log"},
	{"internal/loglets"},
	{"internal/meta"},
	{"internal/cluster"},
	{"internal/storage"},
	// What users link into their own programs knows nothing of a node.
	{"configdb"},
	{"replica"},
	{"client"},
	{"internal/transport"},
	{"internal/flow"},
	{"internal/process"},
	{"api", "blob", "loglet"},
	{"loop"},
}

type pkg struct {
	ImportPath, Dir                        string
	GoFiles, IgnoredGoFiles, Imports, Deps []string
}

// name is the package's directory in the tree.
func (p pkg) name() string { return strings.TrimPrefix(p.ImportPath, module) }

// packages lists the product's, without those that only help tests, such as loglettest.
func packages(t *testing.T) (all []pkg) {
	t.Helper()
	output, err := exec.Command("go", "-C", "../..", "list", "-json=ImportPath,Dir,GoFiles,IgnoredGoFiles,Imports,Deps", "./...").Output()
	require.NoError(t, err)
	for listing := json.NewDecoder(strings.NewReader(string(output))); listing.More(); {
		var p pkg
		require.NoError(t, listing.Decode(&p))
		watch(t, p)
		if !helpsTests(p.ImportPath) {
			all = append(all, p)
		}
	}
	require.NotEmpty(t, all)
	return all
}

// watch has the go command forget a cached pass when the package changes. It sees only what the test itself opens.
func watch(t *testing.T, p pkg) {
	_, err := os.ReadDir(p.Dir)
	require.NoError(t, err)
}

func helpsTests(path string) bool { return strings.HasSuffix(path, "test") }

func within(name string, dirs ...string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool { return strings.HasPrefix(name+"/", dir+"/") })
}

func layerOf(name string) int {
	return slices.IndexFunc(layers, func(dirs []string) bool { return within(name, dirs...) })
}

func TestImportsGoDownwards(t *testing.T) {
	for _, p := range packages(t) {
		assert.NotEqual(t, -1, layerOf(p.name()), "%s is in no layer", p.name())
		for _, path := range p.Imports {
			if name, ours := strings.CutPrefix(path, module); ours && layerOf(name) < layerOf(p.name()) {
				t.Errorf("%s imports %s, which is above it or only for tests", p.name(), name)
			}
		}
	}
}

func TestLibrariesCompileNeitherS3NorAnEtcdServer(t *testing.T) {
	for _, p := range packages(t) {
		if slices.Contains([]string{"api", "blob", "client", "loglet", "loop", "replica"}, p.name()) {
			heavy := slices.DeleteFunc(p.Deps, func(path string) bool { return !within(path, "github.com/aws", "go.etcd.io/etcd/server") })
			assert.Empty(t, heavy, p.name())
		}
	}
}
