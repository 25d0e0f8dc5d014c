package replica_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"runtime"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/txn"
)

// A page's bytes may come from any peer that had the item, or from a mailbox that knows a deposit's key.
func TestAForgedPageDoesNotMakeItsOffererALaterVersion(t *testing.T) {
	_, d := replicatest.NewVault(t, 2)
	page := &format.Letter{Revisions: []format.Signed{{Header: []byte{format.Protocol + 1}}}}
	if m, err := d[0].Gate.OpenPage(d[0].Peer(d[1]), format.Hash{1}, page); err == nil && d[0].Vet(m, false) {
		d[0].Take(m)
	}
	d[0].ExpectQuiet()
}

// following returns two devices whose vault follows a publisher.
func following(t *testing.T) []*replicatest.Device {
	t.Helper()
	v, d := replicatest.NewVault(t, 2)
	_, key, err := ed25519.GenerateKey(rand.Reader)
	v.OK(err)
	list := &serverlist.List{URL: "https://publisher.invalid/list", Mailboxes: []wire.Server{{Addr: "mailbox.invalid:1", Key: wire.Key{1}}}}
	list.Sign(key, time.UnixMilli(v.Wall))
	v.OK(d[0].SetServers(list.Marshal()))
	d[0].Step()
	replicatest.Meet(d...)
	return d
}

// A backup may be a removed device's work.
func TestStoredEditionsWithoutAnEditionAreIgnored(t *testing.T) {
	d := following(t)[0]
	acts := d.Roster().Of(format.Servers)
	stored := map[int]any{1: acts[len(acts)-1].Hash, 2: []int{}}
	d.Disk.Apply(kv.Write{Table: kv.Meta, Key: []byte("editions"), Value: format.Encode(stored)})
	if list := d.Reopened().Editions.Servers(); !list.Followed() {
		t.Fatalf("the list in use is %v", list)
	}
}

func TestALetterHasOneEditionUnpackedAtMost(t *testing.T) {
	d := following(t)
	claim := d[1].Statement().Statement
	claim.Counter, claim.Edition = claim.Counter+1, claim.Edition+1
	letter := &format.Letter{
		Statement: format.NewStatement(d[1].Vault(), claim, d[1].Keys.Link.Sign).Raw,
		Chunks:    slices.Repeat([][]byte{replica.Gzipped(make([]byte, serverlist.MaxSize))}, 200),
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	d[1].Send(d[0], letter)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used < serverlist.MaxSize || used > 20*serverlist.MaxSize {
		t.Fatalf("the letter took %d bytes", used)
	}
}

// Anyone can seal a file to the paper key, so the plaintext is fuzzed too.
func FuzzAttic(f *testing.F) {
	v, d := replicatest.NewVault(f, 1)
	d[0].Put("bank")
	edit := d[0].Forge(format.Header{Kind: format.Edit})
	f.Add(format.Encode([]kv.Write{
		{Table: kv.Checkpoints, Value: format.Encode(map[int]any{1: edit.Raw})}, {Table: kv.Bodies, Value: []byte("body")}, {Table: kv.Chunks}, {Table: kv.Meta},
	}))
	vault := d[0].Vault()
	f.Fuzz(func(t *testing.T, data []byte) {
		sealed, err := crypt.SealTo(v.Paper.Identity, format.Sum("attic", vault[:]), data)
		if err != nil {
			t.Fatal(err)
		}
		for _, file := range [][]byte{data, append([]byte{format.Version}, format.Encode([][]byte{sealed})...)} {
			vanished, _, err := d[0].Past.Vanished(v.Paper, slices.Values([]txn.AtticFile{{Data: file}}))
			if err != nil {
				t.Fatal(err)
			}
			if _, found, err := vanished.Unpurge(0, rand.Reader, transfer.Unpurging{}); err != nil || len(found) > 0 {
				t.Fatalf("a file that the history does not name brings back %v: %v", found, err)
			}
		}
	})
}

func FuzzPackedEdition(f *testing.F) {
	f.Add(replica.Gzipped((&serverlist.List{Serial: 1, Relays: []wire.Server{{Addr: "relay.invalid:1", Key: wire.Key{1}}}}).Marshal()))
	f.Fuzz(func(t *testing.T, packed []byte) {
		list, err := replica.UnpackList(packed)
		if err != nil {
			return
		}
		if again, err := replica.UnpackList(replica.Gzipped(list.Marshal())); err != nil || again.Serial != list.Serial {
			t.Fatalf("an edition that was taken cannot be passed on: %v", err)
		}
	})
}
