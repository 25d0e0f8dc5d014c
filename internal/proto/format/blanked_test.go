package format

import (
	"bytes"
	"testing"
)

func FuzzABlankedRevisionKeepsItsNameAndIsNeverTaken(f *testing.F) {
	secret := []byte("sealed to the paper key")
	op := &Op{Grants: []Grant{{To: DeviceID{1}, Sealed: secret}, {To: DeviceID{2}, Sealed: []byte("kept")}}}
	whole := NewRevision(Hash{}, Header{Kind: Keys, Seq: 1, Op: op}, nil, func(Hash) Signature { return Signature{} })
	blanked := whole.Blank(func(g Grant) bool { return g.To == DeviceID{1} })
	if r, err := ParseOwn(Hash{}, blanked); err != nil || r.Link().Ref != whole.Ref() || bytes.Contains(blanked.Header, secret) || len(r.Op.Grants[1].Sealed) == 0 {
		f.Fatalf("it reads as %+v (%v)", r, err)
	}
	f.Add(blanked.Header, blanked.Body)
	f.Add(append([]byte{1}, blanked.Header[1:]...), whole.Hash[:])
	f.Add(whole.Raw.Header, []byte{})
	f.Fuzz(func(t *testing.T, header, body []byte) {
		s := Signed{Header: header, Body: body}
		own, _ := ParseOwn(Hash{}, s)
		if _, err := ParseRevision(Hash{}, s); (err == nil) != (own != nil && !own.IsBlanked()) {
			t.Errorf("a peer's gives %v, and its own %+v", err, own)
		}
	})
}
