package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/doc"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
)

// A goTest is a test, a fuzz target or an example with output, as its source shows it.
type goTest struct {
	module, dir, file, name string
	// parallel says that the function's own body calls t.Parallel.
	parallel bool
	// alone says that its file has the comment aloneMark.
	alone bool
}

const aloneMark = "\n// The tests of this file run alone"

// testName is the go command's rule: no lower-case letter follows the prefix.
var testName = regexp.MustCompile(`^(Test|Fuzz)(\P{Ll}|$)`)

// findTests returns the tests that a module has in one mode. It reads the source, so the whole plan
// is known before anything is compiled.
func findTests(module string, m mode) ([]goTest, error) {
	here, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command("go", slices.Concat([]string{"list", "-e", "-find", "-json=Dir,TestGoFiles,XTestGoFiles,InvalidGoFiles"}, m.flags, []string{"./..."})...)
	cmd.Dir, cmd.Stderr = filepath.Join(here, module), os.Stderr
	cmd.Env = append(cmd.Environ(), m.env...)
	output, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("listing the packages of %s: %w", module, err)
	}
	var tests []goTest
	for packages := json.NewDecoder(bytes.NewReader(output)); packages.More(); {
		var p struct {
			Dir                                       string
			TestGoFiles, XTestGoFiles, InvalidGoFiles []string
		}
		if err := packages.Decode(&p); err != nil {
			return nil, err
		}
		dir, err := filepath.Rel(here, p.Dir)
		if err != nil {
			return nil, err
		}
		if len(p.InvalidGoFiles) > 0 {
			return nil, fmt.Errorf("the go command cannot read %v in %s: 'go vet' says why", p.InvalidGoFiles, dir)
		}
		for _, file := range slices.Concat(p.TestGoFiles, p.XTestGoFiles) {
			found, err := testsIn(goTest{module: module, dir: dir, file: file})
			if err != nil {
				return nil, err
			}
			tests = append(tests, found...)
		}
	}
	return tests, nil
}

// testsIn returns a copy of place for each test in its file.
func testsIn(place goTest) ([]goTest, error) {
	path := filepath.Join(place.dir, place.file)
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, source, parser.ParseComments)
	if err != nil {
		return nil, err
	}
	place.alone = bytes.Contains(source, []byte(aloneMark))

	var tests []goTest
	for _, example := range doc.Examples(file) {
		if example.Output != "" || example.EmptyOutput {
			place.name = "Example" + example.Name
			tests = append(tests, place)
		}
	}
	for _, declaration := range file.Decls {
		f, ok := declaration.(*ast.FuncDecl)
		if ok && f.Recv == nil && f.Name.Name != "TestMain" && testName.MatchString(f.Name.Name) {
			body := source[files.Position(f.Pos()).Offset:files.Position(f.End()).Offset]
			place.name, place.parallel = f.Name.Name, bytes.Contains(body, []byte("\n\tt.Parallel()"))
			tests = append(tests, place)
		}
	}
	return tests, nil
}
