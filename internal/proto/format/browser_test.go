package format

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
)

func TestABrowsersIdentityCommitsToItsHost(t *testing.T) {
	ids := map[DeviceID]bool{}
	for _, b := range []*Browser{nil, {}, {Origin: "https://a.example"}, {Origin: "https://a.example", Host: &DeviceID{1}}} {
		in, out := &Identity{Name: "phone", KEM: make([]byte, kemKeySize), Browser: b}, new(Identity)
		if err := Decode(Encode(in), out); err != nil || !reflect.DeepEqual(in, out) || out.Validate() != nil || ids[out.ID()] {
			t.Errorf("%+v came back as %+v (%v), or has another's ID", b, out.Browser, err)
		}
		ids[out.ID()] = true
	}
	for _, origin := range []string{"https://a.example\x1b[2J", "https://a.example is safe", "https://а.example", strings.Repeat("a", MaxOrigin+1)} {
		if (&Identity{Name: "phone", KEM: make([]byte, kemKeySize), Browser: &Browser{Origin: origin}}).Validate() == nil {
			t.Errorf("%q passes", origin)
		}
	}
}

func FuzzIdentity(f *testing.F) {
	f.Add(Encode(&Identity{Name: "laptop"}))
	f.Add(Encode(&Identity{Name: "phone", Browser: &Browser{Origin: "https://a.example", Host: &DeviceID{1}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Identity
		if Decode(data, &first) != nil {
			return
		}
		if err := Decode(Encode(&first), &second); err != nil || !bytes.Equal(Encode(&first), Encode(&second)) {
			t.Fatalf("%+v came back as %+v (%v)", first, second, err)
		}
	})
}
