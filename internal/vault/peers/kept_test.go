package peers

import (
	"reflect"
	"strings"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

// Of two fields with one key, the encoder silently leaves one out, and reads what that one once stored into the other.
func TestEachKeptFieldHasAKeyOfItsOwn(t *testing.T) {
	owners := map[string]string{}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Kept]()) {
		key, _, numbered := strings.Cut(field.Tag.Get("cbor"), ",keyasint")
		if !numbered {
			continue
		}
		if owners[key] != "" {
			t.Errorf("%s has the key %s, as does %s", field.Name, key, owners[key])
		}
		owners[key] = field.Name
	}
}

func TestWhatEachReleaseKeptUnderTheKeyOfRottedIsRead(t *testing.T) {
	for stored, rotted := range map[any]bool{true: true, false: false, 1: false, 70_000: false} {
		var k Kept
		err := format.DecodeStored(format.Encode(map[int]any{4: 9, 61: stored}), &k)
		if err != nil || bool(k.Rotted) != rotted || k.Echoed != 9 {
			t.Errorf("%v is read as %v, beside %d: %v", stored, k.Rotted, k.Echoed, err)
		}
	}
}
