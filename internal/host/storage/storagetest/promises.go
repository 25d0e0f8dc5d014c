package storagetest

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

func followsItsModel(t *testing.T, m *Medium) {
	d, want, random := create(t, m), model{}, rand.New(rand.NewPCG(1, 2))
	keys, sizes := []string{"\x00", "\x00\x00", "a", "head", "\x80", "\xff"}, []int{-1, -1, 0, 10, 10, 5000, kv.ApartSize}
	for range 120 {
		var writes []kv.Write
		for range 1 + random.IntN(4) {
			w := kv.Write{Table: kv.Table(random.IntN(int(kv.NumTables))), Key: []byte(keys[random.IntN(len(keys))])}
			if size := sizes[random.IntN(len(sizes))]; size >= 0 {
				w.Value = bytes.Repeat([]byte{byte(random.Uint32())}, size)
			}
			if writes = append(writes, w); random.IntN(10) == 0 {
				writes = append(writes, erase(w))
			}
		}
		ok(t, d.Commit(writes))
		want = want.with(writes...)
		upkeep := []func() error{d.Settle, d.Tidy, d.Trim, d.Shrink, d.Audit, d.Check, d.restart, d.restart, func() error { return d.ScrubInTurns(txn.AtOnce) }}
		if n := random.IntN(3 * len(upkeep)); n < len(upkeep) {
			ok(t, upkeep[n]())
		}
		want.check(t, d)
	}
	// A device closes its store after some failures, and then asks for it again.
	ok(t, d.Close())
	if err := d.Commit([]kv.Write{put(kv.Meta, "a", "late")}); err == nil {
		t.Fatal("a closed store took a commit")
	}
	ok(t, d.Trim())
	want.check(t, d)
}

func hasOneHolder(t *testing.T, m *Medium) {
	_, err := m.Lock(m.Dir, false)
	fails(t, err, kv.ErrNoVault)
	d := create(t, m)
	_, err = m.Lock(m.Dir, false)
	fails(t, err, storage.ErrInUse)
	d.release()
	again, err := m.Lock(m.Dir, false)
	ok(t, err)
	ok(t, again.Unlock())
}

// holds reports whether a text is anywhere in the medium.
func (m *Medium) holds(text string) (found bool) {
	m.Alter(func(stored []byte) bool {
		found = found || bytes.Contains(stored, []byte(text))
		return false
	})
	return found
}

// overwrite changes the first bytes of a text, wherever that is stored.
func (m *Medium) overwrite(t *testing.T, text, with string) {
	t.Helper()
	if !m.holds(text) {
		t.Fatalf("%q is not stored", text)
	}
	m.Alter(func(stored []byte) bool {
		changed := bytes.ReplaceAll(stored, []byte(text), []byte(with+text[len(with):]))
		same := bytes.Equal(stored, changed)
		copy(stored, changed)
		return !same
	})
}

func stagedIsNoVault(t *testing.T, m *Medium) {
	d := lock(t, m, m.Dir)
	staged, err := d.folder.Stage()
	ok(t, err)
	ok(t, staged.Commit([]kv.Write{put(kv.Meta, "keys", "never installed")}))
	if _, err := m.Snapshot(t.Context(), m.Dir); d.folder.HasVault() || !errors.Is(err, kv.ErrNoVault) {
		t.Fatalf("a staged store shows as the vault: %v", err)
	}
	if ok(t, staged.Close()); m.holds("never installed") {
		t.Fatal("a staged store outlasts its closing")
	}
	ok(t, d.install(nil, put(kv.Meta, "keys", "withdrawn")))
	if ok(t, d.Withdraw()); d.folder.HasVault() || m.holds("withdrawn") {
		t.Fatal("a vault outlasts its withdrawal")
	}
}

func clearedConfirmsNothing(t *testing.T, m *Medium) {
	d := create(t, m, put(kv.Meta, "keys", "first"))
	ok(t, d.Commit([]kv.Write{put(kv.Meta, "state", "1")}))
	m.Clear()
	fails(t, d.Commit([]kv.Write{put(kv.Meta, "state", "2")}), storage.ErrReplaced)
	fails(t, d.Check(), storage.ErrReplaced)
	fails(t, d.Trim(), storage.ErrReplaced)
	if d.folder.HasVault() {
		t.Fatal("a vault has come back in part")
	}
}

func frozenKeepsWhatIsErased(t *testing.T, m *Medium) {
	writes := []kv.Write{put(kv.Meta, "state", "1"), chunk("erased"), chunk("kept"), put(kv.Bodies, "1", string(make([]byte, kv.ApartSize)))}
	d := create(t, m, writes...)
	frozen, err := d.Freeze(new(sync.Mutex))
	ok(t, err)
	defer frozen.Close()
	ok(t, d.Commit([]kv.Write{put(kv.Meta, "state", "2"), erase(writes[1]), erase(writes[3]), chunk("later")}))
	got := model{}
	for table := range kv.NumTables {
		ok(t, frozen.Scan(table, func(key, value []byte) error { got[cell{table, string(key)}] = value; return nil }))
	}
	if want := (model{}).with(writes...); got.String() != want.String() {
		t.Fatalf("it has %v, want %v", got, want)
	}
}

func snapshotStaysAtItsMoment(t *testing.T, m *Medium) {
	writes := []kv.Write{put(kv.Meta, "state", "1"), chunk("erased")}
	d := create(t, m, writes...)
	snapshot, err := m.Snapshot(t.Context(), m.Dir)
	if ok(t, err); snapshot.Outdated() || snapshot.Behind() {
		t.Fatal("a fresh snapshot is out of date")
	}
	if ok(t, d.Commit([]kv.Write{put(kv.Meta, "state", "2")})); !snapshot.Outdated() {
		t.Fatal("a snapshot has missed a commit")
	}
	model{}.with(writes...).check(t, snapshot)
	d.Erasing()
	ok(t, d.Commit([]kv.Write{erase(writes[1])}))
	ok(t, d.ScrubInTurns(txn.AtOnce))
	_, err = snapshot.Get(kv.Chunks, writes[1].Key)
	fails(t, err, storage.ErrChanged)
}

const grant = "a grant that is sealed to the old paper key"

// valuables are the entries of the store that the tests of damage spoil, and tableOf knows those alone.
var valuables = []kv.Write{put(kv.Meta, "keys", "the device's keys"), put(kv.Log, "1", "the first edit"), put(kv.Log, "2", "the second edit"), put(kv.Log, "3", "an act, and "+grant), chunk("a file")}

func tableOf(key, _ []byte) (kv.Table, bool) {
	if at := slices.IndexFunc(valuables, func(w kv.Write) bool { return bytes.Equal(w.Key, key) }); at >= 0 {
		return valuables[at].Table, true
	}
	return 0, false
}

// salvaged spoils a text in a store of valuables, and salvages that, first in memory.
func salvaged(t *testing.T, m *Medium, text, with string, want model, whole bool) *device {
	d := create(t, m, valuables...)
	ok(t, errors.Join(d.Commit(nil), d.Settle()))
	m.overwrite(t, text, with)
	fails(t, d.Audit(), kv.ErrDamaged)
	fails(t, d.restart(), kv.ErrDamaged)
	ok(t, d.Close())

	snapshot, err := m.Snapshot(t.Context(), m.Dir)
	fails(t, err, kv.ErrDamaged)
	inMemory, err := snapshot.SalvageInMemory(tableOf)
	ok(t, err)
	extra := chunk("added in memory")
	ok(t, inMemory.Commit([]kv.Write{extra}))
	inMemory.Seal()
	want.with(extra).check(t, inMemory)
	fails(t, inMemory.Commit([]kv.Write{erase(extra)}), storage.ErrReadOnly)

	left, err := d.folder.Salvage(tableOf)
	if ok(t, err); left.Found().Whole != whole || !left.Found().Latest {
		t.Fatalf("the salvage found %+v", left.Found())
	}
	ok(t, errors.Join(left.Replace(noon), left.Close()))
	ok(t, d.restart())
	want.check(t, d)
	return d
}

func oneWrongByteCostsNothing(t *testing.T, m *Medium) {
	salvaged(t, m, "the first edit", "T", model{}.with(valuables...), true)
}

func ruinedEntryCostsOnlyItself(t *testing.T, m *Medium) {
	salvaged(t, m, "the first edit", "RUINED", model{}.with(valuables...).with(erase(valuables[1])), false)
	if !m.holds("RUINED") {
		t.Fatal("the damaged store is not kept")
	}
}

func damagedStoreLosesItsKey(t *testing.T, m *Medium) {
	d := salvaged(t, m, "the first edit", "RUINED", model{}.with(valuables...).with(erase(valuables[1])), false)
	ok(t, d.folder.WipeFromDamaged([]byte("keys")))
	d.Erasing()
	ok(t, d.Commit([]kv.Write{put(kv.Meta, "keys", "under a new passphrase")}))
	if ok(t, d.ScrubInTurns(txn.AtOnce)); m.holds("the device's keys") || !m.holds("RUINED") {
		t.Fatal("the keys are left, or the rest has gone with them")
	}
	if ok(t, d.folder.RemoveKept()); m.holds("RUINED") {
		t.Fatal("the damaged store outlasts its removal")
	}
}

func damagedStoreLosesASecret(t *testing.T, m *Medium) {
	d := salvaged(t, m, "the first edit", "RUINED", model{}.with(valuables...).with(erase(valuables[1])), false)
	ok(t, d.folder.BlotFromDamaged([]byte(grant)))
	d.Erasing()
	ok(t, d.Commit([]kv.Write{erase(valuables[3])}))
	if ok(t, d.ScrubInTurns(txn.AtOnce)); m.holds(grant) || !m.holds("RUINED") {
		t.Fatal("the secret is left, or the rest has gone with it")
	}
}

func chunkIsMended(t *testing.T, m *Medium) {
	mendable, ruined := chunk("one wrong byte"), chunk("many wrong bytes")
	d := create(t, m, mendable, ruined)
	m.overwrite(t, "one wrong byte", "O")
	m.overwrite(t, "many wrong bytes", "RUINED")
	ok(t, d.restart())
	_, err := d.Get(kv.Chunks, ruined.Key)
	fails(t, err, kv.ErrDamaged)
	ok(t, d.Commit([]kv.Write{erase(ruined)}))
	model{}.with(mendable).check(t, d)
	fails(t, d.RewriteMended(), kv.ErrDamaged)
	if ok(t, d.RewriteMended()); !m.holds("one wrong byte") {
		t.Fatal("the chunk was not written anew")
	}
}

// pairedAgain returns a device whose first store, with some writes, has been set aside.
func pairedAgain(t *testing.T, m *Medium, writes ...kv.Write) (d *device, earlier string) {
	d = create(t, m, writes...)
	ok(t, d.install(func() error { return d.SetAside(noon) }, put(kv.Meta, "keys", "second")))
	names, err := m.Earlier(m.Dir)
	if err != nil || len(names) != 1 {
		t.Fatalf("the earlier stores are %q: %v", names, err)
	}
	return d, names[0]
}

func amendingTakesTheOldValue(t *testing.T, m *Medium) {
	keys, edit := put(kv.Meta, "keys", "under the old passphrase"), put(kv.Log, "1", "an edit")
	d, earlier := pairedAgain(t, m, keys, edit)
	ok(t, d.folder.AmendEarlier(earlier, func(disk kv.Disk) ([]kv.Write, error) {
		model{}.with(keys, edit).check(t, disk)
		return []kv.Write{erase(keys)}, nil
	}))
	if m.holds("under the old passphrase") {
		t.Fatal("the old value is left")
	}
	ok(t, errors.Join(d.Vacate(), d.folder.Reinstate(earlier), d.restart()))
	model{}.with(edit).check(t, d)
}

func setAsideExpires(t *testing.T, m *Medium) {
	d := salvaged(t, m, "the first edit", "RUINED", model{}.with(valuables...).with(erase(valuables[1])), false)
	ok(t, d.install(func() error { return d.SetAside(noon.AddDate(0, 0, 1)) }))
	if due := d.folder.Expire(func([]string) []string { return nil }); due != nil || !m.holds("RUINED") {
		t.Fatal("something has expired early")
	}
	due := d.folder.Expire(func(stamps []string) []string { return stamps })
	if names, err := m.Earlier(m.Dir); len(due) != 1 || !slices.Equal(due, names) || m.holds("RUINED") {
		t.Fatalf("%q are due, and %q are left: %v", due, names, err)
	}
}

func leftVaultIsReadOnly(t *testing.T, m *Medium) {
	keys, edit := put(kv.Meta, "keys", "of the vault that was left"), put(kv.Log, "1", "an edit")
	d := create(t, m, keys, edit)
	ok(t, d.move(put(kv.Meta, "keys", "next")))
	ok(t, d.move(put(kv.Meta, "keys", "third")))
	ok(t, errors.Join(d.folder.AmendOld(func(kv.Disk) ([]kv.Write, error) { return []kv.Write{erase(keys)}, nil })...))
	dir := d.folder.OldDir()
	for _, want := range []model{{}, model{}.with(edit)} {
		folder, err := m.Lock(dir, false)
		ok(t, err)
		old, err := folder.Open()
		ok(t, err)
		want.check(t, old)
		fails(t, old.Commit([]kv.Write{keys}), storage.ErrReadOnly)
		dir = folder.OldDir()
		ok(t, errors.Join(old.Close(), folder.Unlock()))
	}
	if ok(t, d.folder.DropOld()); m.holds("an edit") {
		t.Error("the first vault is left")
	}
}

func attachmentsLeaveRoom(t *testing.T, m *Medium) {
	d := create(t, m)
	d.folder.MeasureBy(func() storage.Space {
		return storage.Space{Free: storage.LeastReserve, Total: 2 * storage.LeastReserve}
	})
	if d.Room() != 0 || d.folder.AtticRoom() != storage.LeastReserve/2 {
		t.Fatalf("there is room for %d bytes of attachments, and %d in the attic", d.Room(), d.folder.AtticRoom())
	}
}

func marksComeBack(t *testing.T, m *Medium) {
	name, mark := format.DeviceID{1}, kv.Mark{Version: kv.MarkVersion, Counter: 2, Pos: 3, Head: format.Hash{4}}
	ok(t, m.Marks(m.Dir+"-state").Write(name, mark))
	if m.Marks(m.Dir+"-state").Read(name) != mark || m.Marks(m.Dir+"-state").Read(format.DeviceID{2}) != (kv.Mark{}) || m.Marks(m.Dir+"-other").Read(name) != (kv.Mark{}) {
		t.Fatal("a mark is lost, or found under another name")
	}
}
