package replica

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/lab/memdisk"
)

// These tests do to a store what the simulator's commands cannot: alter it, or give it another release's data.

// deaf is an Observer that plans nothing.
type deaf struct{ Observer }

func (deaf) Advanced() {}

func (deaf) Wrote(*history.Node) {}

func (deaf) Rebased() {}

func (deaf) RosterChanged([]*peers.Peer) {}

func (deaf) Renewed() {}

func (deaf) Unsaved(bool) {}

func (deaf) CheckpointDue() {}

// folder is a replica and its disk.
type folder struct {
	*Replica
	t    *testing.T
	disk *memdisk.Tables
	keys *crypt.Device
}

func newFolder(t *testing.T, name string) *folder {
	var seed [32]byte
	copy(seed[:], name)
	f, random := &folder{t: t, disk: new(memdisk.Tables)}, rand.NewChaCha8(seed)
	f.Replica = New(Config{Disk: f.disk, Wall: func() int64 { return 1_700_000_000_000 }, Rand: random, Observer: deaf{}})
	f.keys = crypt.NewDevice(random, name)
	return f
}

func (f *folder) ok(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *folder) store(writes []kv.Write) error {
	for _, w := range writes {
		f.disk.Apply(w)
	}
	return nil
}

// restart commits, and opens the folder again, locked.
func (f *folder) restart() {
	out, err := f.Commit(true)
	f.ok(errors.Join(err, f.store(out.Writes)))
	f.Replica = New(f.cfg)
	f.ok(f.Load())
}

func (f *folder) unlock() {
	f.Unlock(f.keys.Author)
	f.Upkeep(false)
	f.ok(f.Err())
}

func firstFolder(t *testing.T) *folder {
	f := newFolder(t, "laptop")
	f.ok(f.Create(f.keys, crypt.Wrapped{}, crypt.PaperDevice(crypt.Secret{1}).Identity, nil))
	return f
}

// pair admits a new device, in old's folder unless that is nil.
func (f *folder) pair(name string, old *folder) *folder {
	n := f.pairLocked(name, old)
	n.unlock()
	return n
}

// pairLocked is pair as far as the hand-over.
func (f *folder) pairLocked(name string, old *folder) *folder {
	n := newFolder(f.t, name)
	f.ok(f.Admit(n.keys.Identity, n.keys.Consent(f.Vault().Hint(), format.Hash{1})))
	welcome, err := f.letters.Welcome(n.keys.Identity.ID())
	f.ok(errors.Join(err, n.Join(n.keys, crypt.Wrapped{}, f.Vault().Hint(), welcome)))
	if old != nil {
		f.ok(n.rejoiner.Inherit(old.rejoiner, n.store))
	}
	n.restart()
	n.take(f)
	return n
}

// take stores all that another has.
func (f *folder) take(from *folder) {
	for _, n := range from.local.Graph.Log() {
		if !f.local.Graph.Holds(n.Ref) {
			rev, err := format.ParseRevision(f.Vault(), from.trust.Signed(n))
			f.ok(errors.Join(err, f.attach(rev, false)))
		}
	}
	f.enact()
}

func (f *folder) state() *records.State {
	state, err := f.Records()
	f.ok(err)
	return state
}

func (f *folder) draft(path, value string) records.Draft {
	draft, err := edit.Put(f.state(), f.local.Wall, f.cfg.Rand, edit.Change{Path: path, Set: map[string]string{"password": value}})
	f.ok(err)
	return draft
}

func (f *folder) set(path, value string) *history.Node {
	hash, err := f.Save(f.draft(path, value))
	f.ok(err)
	return f.local.Graph.Get(hash)
}

func (f *folder) expect(shown []string, held ...string) {
	f.t.Helper()
	var gotShown, gotHeld []string
	for _, path := range f.state().Paths(true) {
		r, _ := f.state().Get(path)
		gotShown = append(gotShown, r.Fields["password"])
	}
	for _, v := range f.state().Held() {
		if v.Field == "password" {
			gotHeld = append(gotHeld, v.Value)
		}
	}
	if !slices.Equal(gotShown, shown) || !slices.Equal(gotHeld, held) {
		f.t.Errorf("shows %q and holds %q, want %q and %q", gotShown, gotHeld, shown, held)
	}
}

func TestAlteredStoreCannotSpeakForAPairedDevice(t *testing.T) {
	laptop := firstFolder(t)
	laptop.set("bank", "good")
	phone := laptop.pair("phone", nil)
	laptop.ok(laptop.Remove(phone.local.ID))
	sealed := phone.Replica.keys.Seal(phone.cfg.Rand, keys.SortedIDs(phone.Replica.keys.Keyring)[0], phone.local.ContentContext("body", laptop.local.ID), phone.draft("bank", "evil").Bodies[0].Data)
	_, err := phone.write(writer{laptop.local.ID, phone.link, phone.author}, format.Header{Kind: format.Edit}, sealed)
	phone.ok(err)
	laptop.pair("again", phone).expect([]string{"good"}, "evil")
}

func TestAlteredStoreCannotPassForAnother(t *testing.T) {
	laptop := firstFolder(t)
	tablet := laptop.pair("tablet", nil)
	tablet.set("bank", "mine")
	tablet.author = laptop.keys.Author
	laptop.pair("again", tablet).expect(nil, "mine")
}

func TestReturnedStoreBringsAKeyThatTheVaultLacks(t *testing.T) {
	laptop := firstFolder(t)
	phone, nas := laptop.pair("phone", nil), laptop.pair("nas", nil)
	phone.take(laptop)
	phone.ok(phone.Remove(laptop.local.ID))
	phone.set("bank", "new")
	nas.take(laptop)
	tablet := nas.pair("tablet", nil)
	tablet.take(phone)
	if tablet.Lock(); tablet.status.Status().Unreadable != 1 {
		t.Fatalf("locked, the tablet reports %+v", tablet.status.Status().Unread)
	}
	tablet.unlock()
	tablet.take(tablet.pair("again", phone))
	tablet.expect([]string{"new"})
}

func TestCarriedEditsOfVersion1AreHandedOver(t *testing.T) {
	for _, pairedAgain := range []bool{false, true} {
		laptop := firstFolder(t)
		gone := laptop.pair("gone", nil)
		laptop.ok(laptop.Remove(gone.local.ID))
		phone := laptop.pair("phone", nil)
		derived := phone.author.Seed.Derive("inherited edits")
		for value, o := range map[string]carried.Entry{
			"a-branch":    {Ref: format.Ref{Author: phone.local.ID}},
			"b-doubtful":  {Ref: format.Ref{Author: phone.local.ID}, Doubtful: true},
			"c-inherited": {Ref: format.Ref{Author: format.DeviceID{7}}, Inherited: true},
			"d-removed":   {Ref: format.Ref{Author: gone.local.ID}, Inherited: true},
		} {
			o.Ref.Seq, o.Ref.Hash = 1, format.Sum(value)
			ring, context := phone.Replica.keys.Keyring, phone.local.ContentContext("body", o.Ref.Author)
			if o.Inherited {
				ring, context = crypt.Keyring{derived.ID(): derived}, o.Ref.Hash
			}
			o.Body = ring.Seal(phone.cfg.Rand, keys.SortedIDs(ring)[0], context, phone.draft(value, value).Bodies[0].Data)
			phone.tx.Put(kv.CarriedEdits, o.Ref.Hash[:], format.Encode(&o))
		}
		if phone.restart(); pairedAgain {
			phone.Unlock(phone.keys.Author)
			phone = laptop.pair("again", phone)
		}
		phone.unlock()
		phone.expect([]string{"a-branch", "c-inherited"}, "b-doubtful", "d-removed")
		if phone.restart(); len(phone.carried.Entries()) > 0 {
			t.Errorf("%d carried edits are left", len(phone.carried.Entries()))
		}
	}
}

func TestEditInALaterFormatIsReported(t *testing.T) {
	for _, inHeader := range []uint8{0, codec.Version + 1} {
		laptop := firstFolder(t)
		nas := laptop.pair("nas", nil)
		draft := laptop.draft("bank", "new")
		draft.Bodies[0].Data[0] = codec.Version + 1
		_, err := laptop.saveAs(draft, &format.Op{BodyVersion: inHeader})
		laptop.ok(err)
		nas.restart()
		if nas.take(laptop); inHeader != 0 && nas.status.Status().Newer != 1 {
			t.Error("a locked device does not see the version in the header")
		}
		if nas.unlock(); nas.status.Status().Newer != 1 {
			t.Error("an unlocked device does not report it")
		}
		if nas.rejoiner.CanBequeath() == nil {
			t.Error("pairing again would drop it")
		}
		if nas.restart(); nas.status.Status().Newer != 1 {
			t.Error("locked again, it does not remember")
		}
	}
}
