//go:build tooling

package kestrel

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const peersPackage = module + "internal/replica/peers"

// Go has no pointer that only reads. A part that wrote to the table would reach the others behind their inputs' back.
func TestThePartsOfAReplicaOnlyReadTheTableOfPeers(t *testing.T) {
	positions := token.NewFileSet()
	checker := types.Config{Importer: compiledPackages(t, positions)}
	for _, part := range []string{"consensus", "directory", "leadership", "rejoin"} {
		files := productFiles(t, positions, "internal/replica/"+part)
		info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Selections: map[*ast.SelectorExpr]*types.Selection{}}
		if _, err := checker.Check(part, positions, files, info); err != nil {
			t.Fatal(err)
		}
		for _, file := range files {
			for node := range ast.Preorder(file) {
				for _, target := range writtenBy(node) {
					if inTable(info, target) {
						t.Errorf("%s writes to the table of peers: return the value to the replica instead", positions.Position(target.Pos()))
					}
				}
			}
		}
	}
}

func compiledPackages(t *testing.T, positions *token.FileSet) types.Importer {
	listing, err := exec.Command("go", "list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}", "./internal/replica").Output()
	if err != nil {
		t.Fatal(err)
	}
	exports := map[string]string{}
	for line := range strings.Lines(string(listing)) {
		name, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		exports[name] = file
	}
	return importer.ForCompiler(positions, "gc", func(name string) (io.ReadCloser, error) { return os.Open(exports[name]) })
}

func productFiles(t *testing.T, positions *token.FileSet, folder string) (files []*ast.File) {
	names, _ := filepath.Glob(folder + "/*.go")
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(positions, name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	if len(files) == 0 {
		t.Fatalf("%s has no code", folder)
	}
	return files
}

// writtenBy returns what a statement assigns to, or what is asked to record a heartbeat.
func writtenBy(node ast.Node) []ast.Expr {
	switch node := node.(type) {
	case *ast.AssignStmt:
		return node.Lhs
	case *ast.IncDecStmt:
		return []ast.Expr{node.X}
	case *ast.SelectorExpr:
		if node.Sel.Name == "Hear" || node.Sel.Name == "HearFiles" {
			return []ast.Expr{node}
		}
	}
	return nil
}

// inTable reports whether an expression is reached through a pointer to the table, to one of its peers, or to a heartbeat.
func inTable(info *types.Info, e ast.Expr) bool {
	switch e := ast.Unparen(e).(type) {
	case *ast.IndexExpr:
		return inTable(info, e.X)
	case *ast.StarExpr:
		return pointsIntoTable(info.TypeOf(e.X))
	case *ast.SelectorExpr:
		selection := info.Selections[e]
		return selection != nil && (passesThroughTable(selection) || inTable(info, e.X))
	}
	return false
}

// passesThroughTable follows a selector through the embedded fields that it leaves out.
func passesThroughTable(selection *types.Selection) bool {
	owner, path := selection.Recv(), selection.Index()
	for ; len(path) > 1 && !pointsIntoTable(owner); path = path[1:] {
		if pointer, ok := owner.Underlying().(*types.Pointer); ok {
			owner = pointer.Elem()
		}
		owner = owner.Underlying().(*types.Struct).Field(path[0]).Type()
	}
	return pointsIntoTable(owner)
}

func pointsIntoTable(t types.Type) bool {
	name, _ := strings.CutPrefix(t.String(), "*"+peersPackage+".")
	return name == "Table" || name == "Peer" || name == "Heartbeat"
}
