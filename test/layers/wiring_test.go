package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/loglets/quorum"
	"github.com/switchyard-log/switchyard/internal/transport/mesh"
)

// Tests may leave fields of these out. The simulator does its own wiring, so it would not notice if package node did.
func TestTheNodeFillsInEveryFieldOfItsParts(t *testing.T) {
	files, err := filepath.Glob("../../node/*.go")
	require.NoError(t, err)
	filled := map[string][]string{}
	for _, name := range slices.DeleteFunc(files, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			if literal, ok := node.(*ast.CompositeLit); ok && literal.Type != nil {
				for _, element := range literal.Elts {
					if pair, ok := element.(*ast.KeyValueExpr); ok {
						part := types.ExprString(literal.Type)
						filled[part] = append(filled[part], types.ExprString(pair.Key))
					}
				}
			}
		}
	}
	for part, tuning := range map[reflect.Type][]string{
		reflect.TypeFor[engine.Config]():  {"Balance"},
		reflect.TypeFor[vouch.Config]():   nil,
		reflect.TypeFor[quorum.Replica](): nil,
		reflect.TypeFor[mesh.Config]():    nil,
	} {
		for _, field := range reflect.VisibleFields(part) {
			if field.IsExported() && !slices.Contains(tuning, field.Name) {
				assert.Contains(t, filled[part.String()], field.Name, "package node leaves a field out of its %s", part)
			}
		}
	}
}
