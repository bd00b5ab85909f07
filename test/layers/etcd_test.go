package layers

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const embedded = "internal/meta/embedded"

// verified has the version of each module whose internals package embedded has been checked against.
var verified = map[string]string{
	"go.etcd.io/etcd/server/v3": "v3.7.5",
	"go.etcd.io/raft/v3":        "v3.7.0",
	"go.etcd.io/bbolt":          "v1.5.1",
}

const upgradeSteps = `Package internal/meta/embedded depends on internals that any release may change. Before you change the version in this test:
1. Read the new source for each private field, log message, format and behavior in internal/meta/embedded/doc.go.
   A field that has moved fails every test there. A field that is used differently, or a message that bbolt has reworded, may fail none.
2. Compare embed.StartEtcd with startServer, and pass on any new setting.
3. Run "make test-all" where /dev/fuse can be opened, so that the tests of bad disks run. Then run "bin/switchyard verify --duration 5m".
4. Run "make upgrade-check", in which members of both versions share a cluster.`

func TestEtcdIsTheVersionWhoseInternalsWereVerified(t *testing.T) {
	for _, dir := range []string{"../..", ".."} { // The product's module, and that of the tests.
		watch(t, pkg{Dir: dir})
		for path, version := range verified {
			selected, err := exec.Command("go", "-C", dir, "list", "-m", path).Output() // This names a replacement too.
			require.NoError(t, err)
			require.Equal(t, path+" "+version, strings.TrimSpace(string(selected)), upgradeSteps)
		}
	}
}

func insideEtcd(path string) bool {
	for module := range verified {
		if within(path, module) {
			return true
		}
	}
	return false
}

func TestOnlyOnePackageTouchesEtcdsInternals(t *testing.T) {
	var importers, reflectors []string
	for _, p := range packages(t) {
		if slices.ContainsFunc(p.Imports, insideEtcd) {
			importers = append(importers, p.name())
		}
		if slices.ContainsFunc(p.Deps, insideEtcd) && (slices.Contains(p.Imports, "reflect") || slices.Contains(p.Imports, "unsafe")) {
			reflectors = append(reflectors, p.name())
		}
	}
	// The config database runs no etcd server. It uses etcd's lock and election services, and reads and writes etcd's snapshots.
	assert.ElementsMatch(t, []string{"configdb", embedded}, importers, "the packages that import etcd's server, Raft or bbolt")
	assert.Equal(t, []string{embedded}, reflectors, "the packages that depend on those, and import reflect or unsafe")
}
