package e2e

import (
	"path/filepath"
	"testing"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestAClusterRestartsInADirectoryWhoseNameLooksLikeAPattern(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, Dir: filepath.Join(t.TempDir(), `ssd [1] *?\ 100% #é`)})
	c.createLog(t, "orders", &api.Layout{Protocol: "etcd"}, "kept")
	c.Kill()
	c.restart(t, c.Nodes()...)
	c.requireAgreement(t, "orders", []string{"kept"})
}
