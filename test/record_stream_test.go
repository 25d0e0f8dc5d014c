package keystead_test

import (
	"bytes"
	"crypto/sha256"
	"strings"
	"testing"

	"keystead.example/keystead"
)

func TestAStreamedImportIsAllOrNone(t *testing.T) { virtual(t, testAStreamedImportIsAllOrNone) }

func testAStreamedImportIsAllOrNone(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	var entries []keystead.Entry
	var sums []keystead.FileSum
	for _, name := range []string{"old", "new"} {
		entries = append(entries, keystead.Entry{Path: name, Files: []keystead.File{{Name: "scan", Data: []byte(name)}}})
		sums = append(sums, keystead.FileSum{SHA256: sha256.Sum256([]byte(name)), Size: 3})
	}
	for _, contents := range []string{"oldne", "oldbad"} {
		_, err := d.ImportStream(entries, sums, strings.NewReader(contents), false)
		w.is(err, keystead.ErrInvalid)
		w.expectPaths(d)
	}
	_, err := d.Import(entries[:1], false)
	w.ok(err)
	done, err := d.ImportStream(entries, sums, strings.NewReader("oldnew"), false)
	w.ok(err)
	var got bytes.Buffer
	if w.ok(d.ReadAttachment("new", "scan", &got)); got.String() != "new" || done.Added != 1 || done.Duplicates != 1 {
		t.Fatalf("%+v, and the attachment is %q", done, &got)
	}
}
