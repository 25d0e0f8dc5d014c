package keystead_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strings"
	"testing"

	"keystead.example/keystead"
)

// No program can list a package's variables, so this reads the source.
func TestEveryErrorHasACode(t *testing.T) { virtual(t, testEveryErrorHasACode) }

func testEveryErrorHasACode(t *testing.T) {
	declared, listed := []string{}, map[string]bool{}
	names, _ := filepath.Glob("../*.go")
	for _, name := range names {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ParseComments)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			spec, ok := node.(*ast.ValueSpec)
			if !ok || strings.Contains(spec.Doc.Text(), "Deprecated:") {
				continue
			}
			for _, id := range spec.Names {
				if strings.HasPrefix(id.Name, "Err") {
					declared = append(declared, id.Name)
				}
			}
			for inner := range ast.Preorder(spec) {
				if id, ok := inner.(*ast.Ident); ok && spec.Names[0].Name == "errorCodes" {
					listed[id.Name] = true
				}
			}
		}
	}
	if len(declared) == 0 {
		t.Fatal("found no errors in the source")
	}
	for _, name := range declared {
		if !listed[name] {
			t.Errorf("%s is not in errorCodes", name)
		}
	}
	for code, err := range keystead.ErrorCodes() {
		if got := keystead.ErrorCode(err); got != code {
			t.Errorf("the error of %q has the code %q", code, got)
		}
	}
}
