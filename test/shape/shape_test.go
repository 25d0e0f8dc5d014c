package shape

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	module = "keystead.example/keystead"
	vault  = module + "/internal/vault"

	maxPackages  = 35
	maxArguments = 10
)

// source is a package as `go list` describes it.
type source struct {
	ImportPath, Dir, Export string
	GoFiles, Deps           []string
}

func list(t *testing.T, args ...string) (all []source) {
	t.Helper()
	out, err := exec.Command("go", append([]string{"list", "-json=ImportPath,Dir,Export,GoFiles,Deps"}, args...)...).Output()
	if err != nil {
		t.Fatalf("go list %v: %v", args, err)
	}
	for d := json.NewDecoder(bytes.NewReader(out)); d.More(); {
		var s source
		if err := d.Decode(&s); err != nil {
			t.Fatal(err)
		}
		all = append(all, s)
	}
	if len(all) == 0 {
		t.Fatalf("go list %v finds nothing", args)
	}
	return all
}

func (s source) parse(t *testing.T, fset *token.FileSet) (files []*ast.File) {
	t.Helper()
	for _, name := range s.GoFiles {
		f, err := parser.ParseFile(fset, filepath.Join(s.Dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, f)
	}
	return files
}

func TestTheVaultHasFewPackages(t *testing.T) {
	if n := len(list(t, vault+"/...")); n > maxPackages {
		t.Errorf("the vault has %d packages, and may have %d: put a new rule in the package of its subject", n, maxPackages)
	}
}

func TestTheVaultsConstructorsTakeFewArguments(t *testing.T) {
	fset := token.NewFileSet()
	for _, s := range list(t, vault+"/...") {
		for _, f := range s.parse(t, fset) {
			for _, d := range f.Decls {
				fn, ok := d.(*ast.FuncDecl)
				if ok && strings.HasPrefix(strings.ToLower(fn.Name.Name), "new") && fn.Type.Params.NumFields() > maxArguments {
					t.Errorf("%v: %s takes %d arguments, and may take %d", fset.Position(fn.Pos()), fn.Name, fn.Type.Params.NumFields(), maxArguments)
				}
			}
		}
	}
}

// The encoder needs a Peer's fields to be exported, so the compiler cannot keep this rule.
func TestOnlyItsOwnPackageWritesAPeer(t *testing.T) {
	const owner = vault + "/peers"
	all, fset := list(t, "-export", "-deps", module), token.NewFileSet()
	config := types.Config{Importer: importer.ForCompiler(fset, "gc", func(path string) (io.ReadCloser, error) {
		return os.Open(all[slices.IndexFunc(all, func(s source) bool { return s.ImportPath == path })].Export)
	})}
	checked := 0
	for _, s := range all {
		if !slices.Contains(s.Deps, owner) {
			continue
		}
		checked++
		files, info := s.parse(t, fset), &types.Info{Selections: map[*ast.SelectorExpr]*types.Selection{}}
		if _, err := config.Check(s.ImportPath, fset, files, info); err != nil {
			t.Fatal(err)
		}
		for _, f := range files {
			for n := range ast.Preorder(f) {
				for _, target := range written(n) {
					if field := fieldOfPeer(info, target, owner); field != "" {
						t.Errorf("%v writes %s: give package peers a method for it", fset.Position(target.Pos()), field)
					}
				}
			}
		}
	}
	if checked == 0 {
		t.Errorf("no package uses %s", owner)
	}
}

// written returns what a node assigns to, or takes the address of.
func written(n ast.Node) []ast.Expr {
	switch n := n.(type) {
	case *ast.AssignStmt:
		return n.Lhs
	case *ast.IncDecStmt:
		return []ast.Expr{n.X}
	case *ast.UnaryExpr:
		if n.Op == token.AND {
			return []ast.Expr{n.X}
		}
	}
	return nil
}

// fieldOfPeer names the field of a Peer in which an expression lies, if any.
func fieldOfPeer(info *types.Info, e ast.Expr, owner string) string {
	switch e := e.(type) {
	case *ast.IndexExpr:
		return fieldOfPeer(info, e.X, owner)
	case *ast.StarExpr:
		return fieldOfPeer(info, e.X, owner)
	case *ast.SelectorExpr:
		if s := info.Selections[e]; s != nil && s.Obj().Pkg() != nil && s.Obj().Pkg().Path() == owner {
			peer := s.Obj().Pkg().Scope().Lookup("Peer").Type()
			if field, _, _ := types.LookupFieldOrMethod(peer, true, nil, e.Sel.Name); field == s.Obj() {
				return e.Sel.Name
			}
		}
		return fieldOfPeer(info, e.X, owner)
	}
	return ""
}
