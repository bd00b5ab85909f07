package layers

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// onTheLoop is the code that the simulator runs. A seed replays exactly only if that
// code takes time, randomness and I/O from the loop, and does nothing beside it.
var onTheLoop = []string{
	"internal/engine", "internal/control", "internal/recovery", "internal/log", "internal/cluster", "internal/flow", "internal/storage",
	"internal/loglets/quorum", "internal/loglets/striped", "internal/meta/chain", "internal/meta/lineage", "internal/meta/metastore", "internal/transport/rpc", "loglet",
}

// offTheLoop are the files among that code which may use more, and why that is safe.
var offTheLoop = map[string]string{
	"internal/storage/disk/fs.go":             "It is the real filesystem, which the simulator replaces.",
	"internal/storage/disk/givenup.go":        "It is the real filesystem, which the simulator replaces.",
	"internal/cluster/vouch/file.go":          "It is a witness's real file, which the simulator replaces.",
	"internal/cluster/memo/file_linux.go":     "It is a memo's real file, which the simulator replaces.",
	"internal/cluster/memo/place.go":          "It names that file and the machine's boot, which the simulator does not use.",
	"internal/cluster/memo/memo.go":           "The loop writes a memo, and so do the goroutines of etcd, which the simulator does not run.",
	"internal/storage/disk/memfs/memfs.go":    "It is the simulated filesystem, which tests outside the simulator call from many goroutines.",
	"internal/meta/metastore/cursortable.go":  "The loop writes this mirror, and the API's goroutines read it.",
	"internal/meta/metastore/accesstokens.go": "The loop writes this mirror, and the API's goroutines read it.",
}

// forbidden has, for each package, the names that are a clock, a lock, a socket, a file or shared randomness. Nil is all of them.
var forbidden = map[string][]string{
	"sync": nil, "sync/atomic": nil, "golang.org/x/sync/errgroup": nil, "crypto/rand": nil, "math/rand": nil, "net/http": nil, "os/exec": nil,
	"time":         {"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"},
	"context":      {"WithTimeout", "WithTimeoutCause", "WithDeadline", "WithDeadlineCause", "AfterFunc"},
	"net":          {"Conn", "Dial", "Dialer", "DialTimeout", "Listen", "Listener", "LookupHost", "LookupIP"},
	"os":           {"File", "Open", "OpenFile", "Create", "ReadFile", "WriteFile", "ReadDir", "Remove", "Rename", "Stat"},
	"math/rand/v2": {"N", "Int", "IntN", "Int64", "Int64N", "Uint32", "Uint64", "Uint64N", "Float64", "Perm", "Shuffle"},
}

// breaches lists what a file uses that code on the loop may not.
func breaches(t *testing.T, name string, source any) (found []string) {
	t.Helper()
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, name, source, parser.SkipObjectResolution)
	require.NoError(t, err)
	imported := map[string]string{
		"internal/storage/disk/fs.go":             "It is the real filesystem, which the simulator replaces.",
		"internal/cluster/vouch/file.go":          "It is a witness's real file, which the simulator replaces.",
		"internal/storage/disk/memfs/memfs.go":    "It is the simulated filesystem, which tests outside the simulator call from many goroutines.",
		"internal/meta/metastore/cursortable.go":  "The loop writes this mirror, and the API's goroutines read it.",
		"internal/meta/metastore/accesstokens.go": "The loop writes this mirror, and the API's goroutines read it.",
	}
	for _, spec := range file.Imports {
		importPath, _ := strconv.Unquote(spec.Path.Value)
		local := path.Base(strings.TrimSuffix(importPath, "/v2"))
		if spec.Name != nil {
			local = spec.Name.Name
		}
		imported[local] = importPath
	}
	note := func(n ast.Node, what string) {
		found = append(found, fmt.Sprintf("line %d: %s", positions.Position(n.Pos()).Line, what))
	}
	for n := range ast.Preorder(file) {
		switch n := n.(type) {
		case *ast.GoStmt:
			note(n, "a goroutine")
		case *ast.ChanType, *ast.SelectStmt:
			note(n, "a channel")
		case *ast.SelectorExpr:
			if x, ok := n.X.(*ast.Ident); ok {
				if names, listed := forbidden[imported[x.Name]]; listed && (names == nil || slices.Contains(names, n.Sel.Name)) {
					note(n, x.Name+"."+n.Sel.Name)
				}
			}
		}
	}
	return found
}

func TestCodeOnTheLoopUsesNoClockLockSocketOrGoroutine(t *testing.T) {
	excused := map[string]bool{}
	for _, p := range packages(t) {
		if !within(p.name(), onTheLoop...) {
			continue
		}
		for _, file := range slices.Concat(p.GoFiles, p.IgnoredGoFiles) {
			name, found := path.Join(p.name(), file), breaches(t, filepath.Join(p.Dir, file), nil)
			if offTheLoop[name] != "" {
				excused[name] = len(found) > 0
			} else if len(found) > 0 && !strings.HasSuffix(file, "_test.go") {
				t.Errorf("%s runs on the loop, and may not use %s", name, strings.Join(found, "; "))
			}
		}
	}
	for name := range offTheLoop {
		assert.True(t, excused[name], "%s no longer needs its exception", name)
	}
}

func TestEachKindOfBreachIsFound(t *testing.T) {
	require.Equal(t, []string{"line 3: sync.Mutex", "line 4: a channel", "line 5: a goroutine", "line 5: clock.Now", "line 6: rand.N"}, breaches(t, "x.go", `package x
		import ("math/rand/v2"; "sync"; clock "time")
		var mu sync.Mutex
		func f(c chan clock.Duration, r *rand.Rand) {
			go clock.Now()
			_ = rand.N(r.IntN(3))
		}`))
}
