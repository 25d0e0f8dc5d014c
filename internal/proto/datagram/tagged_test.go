package datagram

import (
	"bytes"
	"crypto/rand"
	"testing"
)

func FuzzTagged(f *testing.F) {
	for _, size := range []int{0, 1, MaxSize, MaxSize + 1} {
		f.Add(AppendTagged(nil, TypeFromGateway, Tag{11: 1}, make([]byte, size)))
	}
	f.Add(AppendTagged(nil, TypeFromGateway, Tag{}, []byte{1}))
	f.Add(AppendTagged(nil, TypeToGateway, Tag{1}, []byte{1}))
	f.Fuzz(func(t *testing.T, b []byte) {
		tag, inner, ok := CutTag(TypeFromGateway, b)
		if ok && (tag == Tag{} || len(inner) == 0 || len(inner) > MaxSize || !bytes.Equal(AppendTagged(nil, TypeFromGateway, tag, inner), b)) {
			t.Errorf("%x is cut into %x and %x", b, tag, inner)
		}
	})
}

func TestOnlyItsOwnResetAnswersAProbe(t *testing.T) {
	p, other := NewProbe(rand.Reader), NewProbe(rand.Reader)
	if reset := AppendReset(nil, p[:]); !p.Answers(reset) || other.Answers(reset) || (*Probe)(nil).Answers(reset) {
		t.Error("it does not")
	}
}
