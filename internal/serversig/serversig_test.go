package serversig

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func agree(t *testing.T, key, message, sig []byte) bool {
	t.Helper()
	want := ed25519.Verify(key, message, sig)
	if Verify(key, message, sig) != want {
		t.Fatalf("key %x, message %x, signature %x: crypto/ed25519 says %v", key, message, sig, want)
	}
	return want
}

func FuzzAnswersAreThoseOfTheStandardLibrary(f *testing.F) {
	for i := range byte(96) {
		f.Add([]byte{i}, bytes.Repeat([]byte{i}, int(i)*3), append(make([]byte, i), 0x80))
	}
	f.Fuzz(func(t *testing.T, secret, message, damage []byte) {
		seed := sha256.Sum256(secret)
		key := ed25519.NewKeyFromSeed(seed[:])
		sig := Sign(key, message)
		if !bytes.Equal(sig, ed25519.Sign(key, message)) || !agree(t, key[32:], message, sig) {
			t.Fatalf("signed %x", sig)
		}
		both := slices.Concat(key[32:], sig)
		for i := range min(len(damage), len(both)) {
			both[i] ^= damage[i]
		}
		agree(t, both[:32], message, both[32:])
	})
}

// oddEncodings are those of secret times the base point plus each point of small
// order, with either sign, and where it fits with the field's prime added.
func oddEncodings(secret *scalar.Scalar) (all [][]byte) {
	for _, small := range curve.EIGHT_TORSION {
		p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
		y := curve.NewCompressedEdwardsY().SetEdwardsPoint(p.Add(p, small))
		forms := [][]byte{y[:]}
		if y[0] < 19 && bytes.Equal(y[1:31], make([]byte, 30)) {
			forms = append(forms, slices.Concat([]byte{0xed + y[0]}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
		}
		for _, b := range forms {
			all = append(all, b, append(b[:31:31], b[31]^0x80))
		}
	}
	return all
}

// Only these tell the variants of Ed25519 apart, and chance never finds them.
func TestOddPointsAreJudgedAsDevicesJudgeThem(t *testing.T) {
	verdicts := map[bool]int{}
	secrets := []*scalar.Scalar{scalar.New(), scalar.NewFromUint64(12345)}
	for i := range 4 {
		a, r := secrets[i/2], secrets[i%2]
		for _, key := range oddEncodings(a) {
			for _, commitment := range oddEncodings(r) {
				for m := range byte(4) {
					hash := sha512.Sum512(slices.Concat(commitment, key, []byte{m}))
					s, _ := scalar.NewFromBytesModOrderWide(hash[:]) // the length is right
					proof, _ := s.Add(s.Mul(s, a), r).MarshalBinary()
					verdicts[agree(t, key, []byte{m}, slices.Concat(commitment, proof))]++
				}
			}
		}
	}
	if verdicts[true] < 100 || verdicts[false] < 100 {
		t.Errorf("the cases are one-sided: %v", verdicts)
	}
}
