package trust_test

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// junkKeep returns a keep of 29 kB.
func junkKeep(d *replicatest.Device, of format.DeviceID, after ...format.Hash) *format.Letter {
	cut := format.Cut{Device: of}
	for range format.MaxTips {
		cut.Tips = append(cut.Tips, format.Ref{Author: of, Seq: 1, Hash: format.Hash(crypt.NewSecret(rand.Reader))})
	}
	keep := d.Forge(format.Header{Kind: format.Keep, Op: &format.Op{Cuts: []format.Cut{cut}, After: after}})
	return &format.Letter{Acts: []format.Signed{keep.Raw}}
}

func TestLockedThiefsJunkIsBoundedAndKeepsNobodyApart(t *testing.T) {
	v, d := replicatest.NewVault(t, 4)
	v.OK(d[2].Remove(d[3].ID())) // For another's removal, a keep would need proof.
	replicatest.Meet(d[:3]...)
	before, removal := replicatest.ActBytes(d[0]), d[0].Roster().Of(format.Remove)[0].Hash
	d[0].Peer(d[2]).Asks, d[1].Peer(d[2]).Asks = false, false // They would refuse it all.
	for range 100 {
		for _, victim := range d[:2] {
			d[2].Send(victim, junkKeep(d[2], d[3].ID(), removal))
		}
	}
	if junk := replicatest.ActBytes(d[0]) - before; junk == 0 || junk > 520<<10 {
		t.Errorf("%d bytes of junk were stored", junk)
	}
	d[0].Put("bank")
	replicatest.Meet(d[:2]...)
	if d[1].Expect("bank"); d[0].Roster().Digest != d[1].Roster().Digest {
		t.Error("two honest devices that were shown different junk do not agree")
	}
}

func TestActsWithoutACauseAreRefused(t *testing.T) {
	_, d := replicatest.NewVault(t, 2)
	act := func(kind format.Kind, op *format.Op) *format.Letter {
		return &format.Letter{Acts: []format.Signed{d[1].Forge(format.Header{Kind: kind, Op: op}).Raw}}
	}
	for name, letter := range map[string]*format.Letter{
		"a keep for nothing":      junkKeep(d[1], d[0].ID()),
		"a keep for another act":  junkKeep(d[1], d[0].ID(), d[0].Vault()),
		"an unlisted server":      act(format.Evidence, &format.Op{Fault: &format.Fault{Server: wire.Key{2}}}),
		"an approval with filler": act(format.Approve, &format.Op{Target: new(d[0].ID()), After: make([]format.Hash, 200)}),
	} {
		if before := replicatest.ActBytes(d[0]); d[1].Send(d[0], letter) == nil || replicatest.ActBytes(d[0]) != before {
			t.Errorf("%s was stored", name)
		}
	}
}
