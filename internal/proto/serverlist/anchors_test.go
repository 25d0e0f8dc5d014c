package serverlist

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun/property"
)

func TestALaterEditionGivesTheAnchorsOfEveryEarlierOne(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		l, secret := &List{URL: "https://pool.example/", Mailboxes: fleet(12, 4)}, [32]byte{rapid.Byte().Draw(t, "secret")}
		had := map[uint64][]wire.Server{}
		for day := range int64(6) {
			for range rapid.IntRange(0, 6).Draw(t, "changes") {
				key := rapid.SampledFrom(l.Mailboxes).Draw(t, "mailbox").Key
				if l.StartAnchor(key, uint8(1+int(key[0])%AnchorGroups)) != nil {
					l.EndAnchor(key)
				}
			}
			l.Sign(keyOf("publisher"), time.Unix(1e9+day*86400, 0))
			read, err := Parse(l.Marshal())
			if err != nil {
				t.Fatal(err)
			}
			eras := read.Eras(secret)
			had[l.Serial] = eras[len(eras)-1].Anchors
			from, anchored := read.AnchoredFrom()
			for serial, want := range had {
				then := slices.DeleteFunc(slices.Clone(eras), func(e Era) bool { return e.From > serial })
				if !slices.Equal(then[len(then)-1].Anchors, want) || anchored && serial >= from && want == nil {
					t.Fatalf("edition %d is wrong about edition %d", l.Serial, serial)
				}
			}
		}
	})
}
