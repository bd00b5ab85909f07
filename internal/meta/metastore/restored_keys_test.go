package metastore_test

import (
	"bytes"
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/meta/metastore/metastoretest"
)

// Every kind of key in the store is in exactly one of these lists. If you add a kind, either have
// a backup carry it and fill it in below, or say here why a restored cluster does without it.
var (
	// survivors are the kinds that a restore writes from a backup.
	survivors = []string{
		"live/logs/", "live/nodes/", "live/quotas/", "live/version", "kept/", "cursors/", "access/tokens/",
	}
	// renewed are the kinds that a restored store fills by itself, with the reason why that loses nothing.
	renewed = map[string]string{
		"cluster":       "a restore makes a new cluster",
		"restore":       "it describes the restore itself",
		"live/restore":  "it describes the restore itself, and takes the ancestors from the backup",
		"ancestors":     "only earlier releases wrote it, and live/restore has taken its place",
		"probe":         "its value means nothing",
		"live/rollcall": "only the process that made a call waits for its answers",
		"present/":      "likewise",
		"marks/":        "the restored store refuses every revision of the lost one",
		"access/purged": "likewise",
		"live/fences/":  "a restore writes them from the backup's and the manifests' fences",
		"live/etcd":     "the members of the etcd protocol recall it from their directories",
	}
	// lost are the kinds that an operator must know to be gone, with the words of the manual that say so.
	lost = map[string]string{
		"live/drains":    "Drains are forgotten",
		"live/admitted/": "Nodes must be admitted again",
		"dead/":          "The list of data that waits for deletion is lost",
		"dead/logs/":     "The list of data that waits for deletion is lost",
	}
	// groups only begin the names of other kinds.
	groups = []string{"live/", "access/"}
)

// kindsOfKey returns the package's constants whose names end in Key or Prefix. It fails if a pair's key is made without one.
func kindsOfKey(t *testing.T) (kinds []string) {
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	var files []*ast.File
	set := token.NewFileSet()
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(set, path, nil, 0)
		require.NoError(t, err)
		files = append(files, file)
		for node := range ast.Preorder(file) {
			if field, ok := node.(*ast.KeyValueExpr); ok && types.ExprString(field.Key) == "Key" {
				assert.NotRegexp(t, `^(fmt\.Sprint\w*\()?"[^%]`, types.ExprString(field.Value), "%v: give this kind of key a constant", set.Position(field.Pos()))
			}
		}
	}
	// Without an importer most of the package is in error, but its constants get their values.
	checked, _ := (&types.Config{Error: func(error) {}}).Check("metastore", set, files, nil)
	for _, name := range checked.Scope().Names() {
		c, ok := checked.Scope().Lookup(name).(*types.Const)
		if ok && c.Val().Kind() == constant.String && (strings.HasSuffix(name, "Key") || strings.HasSuffix(name, "Prefix")) {
			kinds = append(kinds, constant.StringVal(c.Val()))
		}
	}
	return kinds
}

func TestEveryKindOfKeySurvivesARestoreOrIsListedAsLost(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/restore.md")
	require.NoError(t, err)
	listed := slices.Concat(survivors, groups)
	for kind := range renewed {
		listed = append(listed, kind)
	}
	for kind, words := range lost {
		listed = append(listed, kind)
		assert.True(t, bytes.Contains(manual, []byte(words)), "docs/restore.md does not say %q", words)
	}
	require.ElementsMatch(t, listed, kindsOfKey(t), "the kinds that this test lists (A), and those of the store (B)")

	scenario(t, func(s *stage) {
		s.a.FollowKept(metastore.KeptList{}, func() {})
		s.must(nil, s.a.SetQuota(s.Task, "log", new(uint64(1<<20)), nil))
		s.must(nil, s.a.Keep(s.Task, metastore.Kept{Log: "log", Placement: segment(7).Placement}))
		s.must(nil, s.a.SetCursor(s.Task, s.a.Chain("log"), "reader", 0))
		s.must(s.a.PutAccessToken(s.Task, metastore.AccessToken{Digest: "digest", Principal: "someone"}))
		s.must(s.a.Kept(s.Task))
		s.must(nil, s.a.Sync(s.Task))

		var (
			file     bytes.Buffer
			restored metastoretest.Store
		)
		taken := s.a.Backup()
		s.must(nil, s.a.AddCursorsAndAccessTokens(s.Task, taken, false))
		s.must(nil, taken.Write(&file))
		backup, err := metastore.ReadBackup(&file)
		s.must(nil, err)
		s.must(nil, metastore.Restore(s.Task, &metastoretest.Client{Store: &restored}, "backup", backup))
		for _, kind := range survivors {
			before := s.store.Pairs(kind, 0)
			assert.NotEmpty(t, before, "the store has no key of the kind %s to lose", kind)
			for _, pair := range before {
				if isFloor := kind == "cursors/" && strings.HasSuffix(pair.Key, "/"); !isFloor { // The next trim raises a floor again.
					assert.Contains(t, restored.Keys(), pair.Key)
				}
			}
		}
	})
}
