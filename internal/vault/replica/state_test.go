package replica

import (
	"reflect"
	"strings"
	"testing"
)

// The encoder silently leaves out both of two embedded fields that have one key.
func TestEveryShareOfTheStateHasKeysOfItsOwn(t *testing.T) {
	owners := map[string]string{}
	for key := range strings.FieldsSeq("7 12 16 19 20 21 22 80 85 87 187") {
		owners[key] = "an earlier layout"
	}
	var visit func(reflect.Type)
	visit = func(share reflect.Type) {
		for field := range share.Fields() {
			key, _, numbered := strings.Cut(field.Tag.Get("cbor"), ",keyasint")
			switch name := share.String() + "." + field.Name; {
			case field.Anonymous:
				visit(field.Type)
			case !numbered:
				t.Errorf("%s has no key", name)
			case owners[key] != "":
				t.Errorf("%s has the key %s, as does %s", name, key, owners[key])
			default:
				owners[key] = name
			}
		}
	}
	visit(reflect.TypeFor[state]())
}
