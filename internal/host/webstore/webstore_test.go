package webstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/host/storage/storagetest"
	"keystead.example/keystead/internal/host/webstore"
	"keystead.example/keystead/internal/host/webstore/webstoretest"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

func TestItPassesTheSuiteInMemory(t *testing.T) {
	storagetest.Run(t, func(t *testing.T) *storagetest.Medium { return webstoretest.Medium(t, new(webstoretest.Memory)) })
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type device struct {
	db *webstoretest.Memory
	*webstore.Storage
	folder storage.Folder
	store  storage.Store
}

var edit, file = kv.Write{Table: kv.Log, Key: []byte("1"), Value: []byte("edit")}, kv.Write{Table: kv.Chunks, Key: []byte("2"), Value: []byte("file")}

func tableOf(key, _ []byte) (kv.Table, bool) { return kv.Log, bytes.Equal(key, edit.Key) }

func newDevice() device {
	d := device{db: new(webstoretest.Memory)}
	d.Storage = webstore.New(d.db, d.db)
	d.folder = must(d.Lock("phone", true))
	d.store = must(d.folder.Stage())
	must(0, errors.Join(d.store.Commit([]kv.Write{edit, file}), d.store.Install()))
	return d
}

// entries returns the backend's, in an order that is the same for each newDevice.
func (d device) entries() []webstore.Entry { return must(d.db.Range("", "", 0)) }

func (d device) set(entries ...webstore.Entry) { must(0, d.db.Apply(webstore.Change{Put: entries})) }

func (d device) head() webstore.Entry {
	all := d.entries()
	return all[slices.IndexFunc(all, func(e webstore.Entry) bool { return strings.HasSuffix(e.Key, "/head") })]
}

func TestAnyOneEntryThatIsLostIsNoticedAndCostsOnlyItself(t *testing.T) {
	for i := range newDevice().entries() {
		d := newDevice()
		lost := d.entries()[i]
		d.set(webstore.Entry{Key: lost.Key})
		s, err := d.folder.Open()
		if err == nil {
			_, err = s.Get(file.Table, file.Key)
		}
		if isCatalog := strings.HasPrefix(lost.Key, "folder/"); isCatalog != (err == nil) || !isCatalog && !errors.Is(err, kv.ErrDamaged) {
			t.Fatalf("without %s: %v", lost.Key, err)
		}
		left := must(d.folder.Salvage(tableOf))
		for _, w := range []kv.Write{edit, file} {
			if kept := must(left.Get(w.Table, w.Key)) != nil; kept == bytes.HasPrefix(lost.Value, w.Value) || !kept && left.Found().Whole {
				t.Errorf("without %s, %q is kept: %v, and the salvage found %+v", lost.Key, w.Value, kept, left.Found())
			}
		}
	}
}

func TestASecondWriterStopsTheFirst(t *testing.T) {
	d := newDevice()
	second := must(d.folder.Open())
	if err := d.store.Commit([]kv.Write{{Table: edit.Table, Key: edit.Key}}); !errors.Is(err, storage.ErrReplaced) || errors.Is(err, webstore.ErrCleared) {
		t.Fatalf("the first writer's commit: %v", err)
	}
	must(0, second.Audit())
}

// overtaken runs something just before the first reading of a store.
type overtaken struct {
	webstore.Backend
	by func()
}

func (o overtaken) Range(prefix, after string, limit int) ([]webstore.Entry, error) {
	if strings.HasPrefix(prefix, "data/") {
		o.by()
	}
	return o.Backend.Range(prefix, after, limit)
}

func TestAReaderDoesNotTakeAReplacedStoreForADamagedOne(t *testing.T) {
	d := newDevice()
	reader := webstore.New(overtaken{d.db, func() { must(0, must(d.folder.Stage()).Install()) }}, d.db)
	if _, err := reader.Snapshot(t.Context(), "phone"); !errors.Is(err, storage.ErrChanged) {
		t.Fatal(err)
	}
}

func TestAStoreOfALaterVersionIsNeitherDamagedNorSalvaged(t *testing.T) {
	d := newDevice()
	key := d.head().Key
	d.set(webstore.Entry{Key: key, Value: checksum.Add(nil, []byte{format.Version + 1})}, webstore.Entry{Key: key + " and more", Value: []byte{1}})
	_, opening := d.folder.Open()
	_, salvaging := d.folder.Salvage(tableOf)
	for _, err := range []error{opening, salvaging} {
		if !errors.As(err, new(format.VersionError)) || errors.Is(err, kv.ErrDamaged) {
			t.Error(err)
		}
	}
}

func TestTheBackupOfAnEarlierStoreCanBeRead(t *testing.T) {
	d, backup := newDevice(), bytes.Repeat([]byte("a backup "), 700<<10)
	must(0, errors.Join(d.store.SetAside(time.Now()), must(d.folder.Stage()).Install()))
	name := must(d.Earlier("phone"))[0]
	must(0, d.folder.KeepSealed(must(d.OpenEarlier("phone", name)), func(w io.Writer) error { _, err := w.Write(backup); return err }))
	must(0, d.folder.DropEarlier(name))
	var got bytes.Buffer
	if err := d.ReadBackup("phone", must(d.Kept("phone"))[0], &got); err != nil || !bytes.Equal(got.Bytes(), backup) {
		t.Fatalf("%d of %d bytes came back: %v", got.Len(), len(backup), err)
	}
}

// Whatever one entry is replaced with or joined by, a salvage gives a store that opens. The checksum is added, or no mutation would get past it.
func FuzzEntry(f *testing.F) {
	for i, e := range newDevice().entries() {
		f.Add(uint8(i), "", e.Value[:len(e.Value)-checksum.Size])
		f.Add(uint8(i), "ff", []byte{})
	}
	f.Fuzz(func(t *testing.T, which uint8, suffix string, value []byte) {
		for _, key := range []func(string) []byte{func(string) []byte { return nil }, func(name string) []byte { return []byte(name) }, func(string) []byte { return file.Key }} {
			d := newDevice()
			e := d.entries()[int(which)%len(d.entries())]
			d.set(webstore.Entry{Key: e.Key + suffix, Value: checksum.Add(key(e.Key), value)})
			if _, err := d.folder.Open(); !errors.Is(err, kv.ErrDamaged) {
				continue
			}
			must(0, must(d.folder.Salvage(tableOf)).Replace(time.Now()))
			if _, err := d.folder.Open(); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// secretive is a browser that works its quota out from the disk's size, so that no site can tell how full that is.
type secretive struct {
	webstoretest.Memory
	free int64
}

func (s *secretive) Space() storage.Space { return storage.Space{Free: 1 << 30, Total: 1 << 30} }

func (s *secretive) Apply(change webstore.Change) error {
	left := s.free
	for _, e := range change.Put {
		left -= int64(len(e.Value))
	}
	if left < 0 {
		return webstore.ErrFull
	}
	s.free = left
	return s.Memory.Apply(change)
}

func TestAttachmentsLeaveRoomOnADiskThatTheBrowserHides(t *testing.T) {
	db := &secretive{free: 12 << 20}
	store := must(must(webstore.New(db, db).Lock("phone", true)).Stage())
	must(0, store.Install())
	for n := byte(0); store.Room() >= 1<<20; n++ {
		if store.Commit([]kv.Write{{Table: kv.Chunks, Key: []byte{n}, Value: make([]byte, 1<<20)}}) != nil {
			break
		}
	}
	var wrong error
	if db.free < storage.LeastReserve {
		wrong = fmt.Errorf("attachments have left %d bytes", db.free)
	}
	knownbug.Shows(t, "an-attachment-fills-a-phones-disk", wrong)
}
