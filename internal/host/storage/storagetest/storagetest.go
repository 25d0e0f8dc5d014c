// Package storagetest is the one suite that every storage.Storage must pass.
package storagetest

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/vault/kv"
)

// Medium is a storage, and the means to mistreat it.
type Medium struct {
	storage.Storage
	// Dir is a folder that does not exist yet.
	Dir string
	// AtWrite, once it is set, is called at each point where the storage waits for a write. An error from it fails that.
	AtWrite func() error
	// Copy returns what a crash would leave now.
	Copy func() *Medium
	// Alter calls change with all stored bytes, in pieces, and stores those that it reports having changed.
	Alter func(change func(stored []byte) bool)
	// Clear deletes all, behind the back of whoever has it open.
	Clear func()
}

// Run runs the suite. open returns an empty medium.
func Run(t *testing.T, open func(*testing.T) *Medium) {
	tests := map[string]func(*testing.T, *Medium){
		"it follows its model across restarts":       followsItsModel,
		"a crash at any write leaves a whole state":  crashesAtEveryWrite,
		"a folder has one holder":                    hasOneHolder,
		"a staged store is no vault":                 stagedIsNoVault,
		"a cleared store confirms nothing":           clearedConfirmsNothing,
		"a frozen store keeps what is erased":        frozenKeepsWhatIsErased,
		"a snapshot stays at its moment":             snapshotStaysAtItsMoment,
		"one wrong byte costs nothing":               oneWrongByteCostsNothing,
		"a ruined entry costs only itself":           ruinedEntryCostsOnlyItself,
		"a wrong byte in a chunk is mended":          chunkIsMended,
		"an amended store loses the old value":       amendingTakesTheOldValue,
		"what is set aside expires":                  setAsideExpires,
		"an erasure is whole or not begun":           erasureIsWholeOrNotBegun,
		"attachments leave room":                     attachmentsLeaveRoom,
		"marks come back, each under its own name":   marksComeBack,
		"the vault that was left can only be read":   leftVaultIsReadOnly,
		"a damaged store that is kept loses its key": damagedStoreLosesItsKey,
		"a kept damaged store loses a secret":        damagedStoreLosesASecret,
	}
	for _, name := range slices.Sorted(maps.Keys(tests)) {
		t.Run(name, func(t *testing.T) { tests[name](t, open(t)) })
	}
	t.Run("a failure at any write tells the truth", func(t *testing.T) { failsAtEveryWrite(t, open) })
}

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func fails(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("the error is %v, want %v", err, want)
	}
}

type cell struct {
	table kv.Table
	key   string
}

// model is what a store should have.
type model map[cell][]byte

func (m model) with(writes ...kv.Write) model {
	next := model{}
	maps.Copy(next, m)
	for _, w := range writes {
		if next[cell{w.Table, string(w.Key)}] = w.Value; w.Value == nil {
			delete(next, cell{w.Table, string(w.Key)})
		}
	}
	return next
}

func (m model) String() string {
	var lines []string
	for c, value := range m {
		sum := sha256.Sum256(value)
		lines = append(lines, fmt.Sprintf("%d/%.8q=%x", c.table, c.key, sum[:4]))
	}
	slices.Sort(lines)
	return "{" + strings.Join(lines, " ") + "}"
}

// read returns all that a disk has, and checks that its three ways of reading agree.
func read(t testing.TB, disk kv.Disk) model {
	t.Helper()
	got := model{}
	for table := range kv.NumTables {
		var scanned, sized []string
		ok(t, disk.Scan(table, func(key, value []byte) error {
			got[cell{table, string(key)}], scanned = value, append(scanned, string(key))
			return nil
		}))
		ok(t, disk.Sizes(table, func(key []byte, size int) {
			if sized = append(sized, string(key)); size != len(got[cell{table, string(key)}]) {
				t.Fatalf("%q has the wrong size, %d", key, size)
			}
		}))
		if !slices.IsSorted(scanned) || !slices.Equal(scanned, slices.Compact(sized)) {
			t.Fatalf("table %d is visited as %q, and as %q", table, scanned, sized)
		}
		for _, key := range append(scanned, "absent") {
			value, err := disk.Get(table, []byte(key))
			if want, has := got[cell{table, key}]; err != nil || !bytes.Equal(value, want) || (value != nil) != has {
				t.Fatalf("Get of %q in table %d is wrong: %v", key, table, err)
			}
		}
	}
	return got
}

func (m model) check(t testing.TB, disk kv.Disk) {
	t.Helper()
	if got := read(t, disk); !maps.EqualFunc(got, m, bytes.Equal) {
		t.Fatalf("the store has %v, want %v", got, m)
	}
}

func put(t kv.Table, key, value string) kv.Write {
	return kv.Write{Table: t, Key: []byte(key), Value: []byte(value)}
}

func erase(w kv.Write) kv.Write { return kv.Write{Table: w.Table, Key: w.Key} }

// chunk returns one that begins with a text, under its hash.
func chunk(text string) kv.Write {
	data := append([]byte(text), make([]byte, 2*kv.ApartSize)...)
	name := sha256.Sum256(data)
	return kv.Write{Table: kv.Chunks, Key: name[:], Value: data}
}

// device is a folder that is held, and its vault.
type device struct {
	t      testing.TB
	medium *Medium
	folder storage.Folder
	storage.Store
}

func lock(t testing.TB, m *Medium, dir string) *device {
	t.Helper()
	folder, err := m.Lock(dir, true)
	ok(t, err)
	d := &device{t: t, medium: m, folder: folder}
	t.Cleanup(d.release)
	return d
}

func (d *device) release() {
	if d.Store != nil {
		_ = d.Close() // It may have failed on purpose.
	}
	ok(d.t, d.folder.Unlock())
}

// install stages a store with some writes, and puts it in place after before.
func (d *device) install(before func() error, writes ...kv.Write) error {
	staged, err := d.folder.Stage()
	if err != nil {
		return err
	}
	if err = staged.Commit(writes); err == nil && before != nil {
		err = before()
	}
	if err == nil {
		err = staged.Install()
	}
	if err != nil {
		return errors.Join(err, staged.Close())
	}
	d.Store = staged
	return nil
}

func create(t testing.TB, m *Medium, writes ...kv.Write) *device {
	t.Helper()
	d := lock(t, m, m.Dir)
	ok(t, d.install(nil, writes...))
	return d
}

// restart opens the vault anew, with no clean end before.
func (d *device) restart() (err error) {
	ok(d.t, d.Close())
	d.Store, err = d.folder.Open()
	return err
}
