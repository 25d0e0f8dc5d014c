package person

import (
	"bytes"
	"compress/flate"
	"maps"
	"testing"
)

func TestChangesAddUpToWhatIsRemembered(t *testing.T) {
	p, held := New(1), map[string]string{}
	for _, c := range append(Many(50, p.Add), Many(500, p.Edit)...) {
		held[c.Path] = c.Set["password"]
	}
	delete(held, p.Forget())
	if !maps.Equal(held, p.Passwords()) {
		t.Error("the changes and the remembered passwords differ")
	}
}

func TestRecordsCompressAsRealOnesDo(t *testing.T) {
	p := New(2)
	var plain, packed bytes.Buffer
	for _, c := range Many(3000, p.Add) {
		plain.Write(p.File(c.Path))
	}
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression)
	if _, err := w.Write(plain.Bytes()); err != nil || w.Close() != nil {
		t.Fatal(err)
	}
	if size, small := plain.Len()/3000, packed.Len()/3000; size < 110 || size > 170 || small < size/4 || small > size/2 {
		t.Errorf("a record has %d bytes, and %d when compressed", size, small)
	}
}
