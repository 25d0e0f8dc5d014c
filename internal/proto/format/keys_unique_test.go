package format_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"testing"
)

// The encoder silently leaves out both of two fields that have one key.
func TestNoStructUsesAKeyTwice(t *testing.T) {
	files, err := filepath.Glob("../../*/*/*.go")
	if err != nil || len(files) == 0 {
		t.Fatalf("no sources: %v", err)
	}
	key, positions := regexp.MustCompile(`cbor:"\d+`), token.NewFileSet()
	for _, name := range files {
		file, err := parser.ParseFile(positions, name, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			fields, ok := node.(*ast.FieldList)
			if !ok {
				continue
			}
			used := map[string]bool{}
			for _, field := range fields.List {
				if field.Tag == nil {
					continue
				}
				if k := key.FindString(field.Tag.Value); used[k] {
					t.Errorf("%s: %s is used twice", positions.Position(field.Pos()), k)
				} else {
					used[k] = k != ""
				}
			}
		}
	}
}
