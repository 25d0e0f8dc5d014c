package format_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

// fillNumbers gives every number in a struct a value, so that a field added later cannot be forgotten.
func fillNumbers(dice *rand.Rand, v reflect.Value) {
	for _, field := range v.Fields() {
		if field.CanSet() && field.CanUint() {
			field.SetUint(1 + dice.Uint64N(100))
		} else if field.CanSet() && field.CanInt() {
			field.SetInt(int64(dice.Uint64()))
		}
	}
}

func hashAt(device format.DeviceID, seq uint64) format.Hash { return format.Hash{device[0], byte(seq)} }

func someStatement(seed uint64) (*format.SignedStatement, []format.DeviceID) {
	dice := rand.New(rand.NewPCG(seed, 0))
	var s format.Statement
	var members []format.DeviceID
	fillNumbers(dice, reflect.ValueOf(&s).Elem())
	for i := range byte(1 + dice.IntN(format.MaxPaired)) {
		row := format.Row{Device: format.DeviceID{i, 15: 1}}
		fillNumbers(dice, reflect.ValueOf(&row).Elem())
		for seq := range uint64(dice.IntN(3)) {
			row.Tips = append(row.Tips, format.Tip{Seq: seq + 1, Hash: hashAt(row.Device, seq+1)})
		}
		s.Rows, members = append(s.Rows, row), append(members, row.Device)
	}
	s.Rows[0].Tips = []format.Tip{{Seq: 1, Hash: hashAt(members[0], 1)}}
	return format.NewStatement(format.Hash{}, s, func(h format.Hash) format.Signature { return format.Signature{h[0]} }), members
}

func TestShortStatementExpandsToTheSameBytesOrNotAtAll(t *testing.T) {
	for seed := range uint64(200) {
		s, members := someStatement(seed)
		var short format.ShortStatement
		encoded := format.Encode(s.Shorten(members[:len(members)*int(seed%3)/2], func(format.Ref) bool { return true }))
		if err := format.Decode(encoded, &short); err != nil {
			t.Fatal(err)
		}
		if full, err := short.Expand(format.Hash{}, members, hashAt); err != nil || !bytes.Equal(full.Raw, s.Raw) {
			t.Fatalf("seed %d: %v", seed, err)
		}
		otherBranch := func(format.DeviceID, uint64) format.Hash { return format.Hash{31: 1} }
		if _, err := short.Expand(format.Hash{}, members, otherBranch); !errors.Is(err, format.ErrUnexpanded) {
			t.Fatalf("seed %d, with another branch: %v", seed, err)
		}
	}
}

func FuzzShortStatement(f *testing.F) {
	s, members := someStatement(1)
	f.Add(format.Encode(s.Shorten(members, func(format.Ref) bool { return true })))
	f.Fuzz(func(t *testing.T, data []byte) {
		var short format.ShortStatement
		if format.Decode(data, &short) != nil {
			return
		}
		full, err := short.Expand(format.Hash{}, members, hashAt)
		if err != nil {
			return
		}
		if [4]byte(full.Hash[:]) != short.Check {
			t.Fatal("a statement with another hash")
		}
		if parsed, err := format.ParseStatement(format.Hash{}, full.Raw); err != nil || !reflect.DeepEqual(parsed, full) {
			t.Fatalf("expanded to %+v, which reads as %+v, %v", full, parsed, err)
		}
	})
}
