package mailbox

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun/property"
)

var firstSlot = deposit(testBox, 1, 1, 10).Slot

func upload(part byte, offset int, data []byte) *wire.Upload {
	return wire.NewUpload(deviceKey(1), testBox, wire.PartID{part}, offset, data)
}

// The model is a byte string for each part. The store must hold those bytes and no others.
func TestRangesMatchAModel(t *testing.T) {
	const quota = 400_000
	property.Check(t, func(r *rapid.T) {
		store, model, counter := &MemStore{}, map[byte][]byte{}, uint64(1)
		b := newTestBoxes(t, store, quota)
		b.CheckIn(epoch, testBox, deposit(testBox, 1, counter, 10), Ample())
		parts := rapid.ByteRange(1, 3)
		sizes := rapid.SampledFrom([]int{1, 8 << 10, partBlock - 1, partBlock, partBlock + 1, 150_000})
		total := func() (n int) {
			for _, data := range model {
				n += len(data)
			}
			return n
		}
		r.Repeat(map[string]func(*rapid.T){
			"upload": func(r *rapid.T) {
				id, data := parts.Draw(r, "part"), noise(rapid.IntRange(0, 99).Draw(r, "seed"), sizes.Draw(r, "size"))
				held := len(model[id])
				offset := rapid.SampledFrom([]int{held, held, held, 0, held + 1, held / 2}).Draw(r, "offset")
				var limit wire.Limit
				if next := offset == 0 || offset == held; next && total()-held+offset+len(data) > quota {
					limit = wire.LimitQuota
				} else if next {
					model[id] = slices.Concat(model[id][:offset], data)
				}
				want := &wire.Uploaded{Extent: wire.Extent{Part: wire.PartID{id}, Size: uint32(len(model[id]))}, Limit: limit}
				if got := b.Upload(epoch, testBox, upload(id, offset, data), Ample()).Reply; !reflect.DeepEqual(got, want) {
					r.Fatalf("got %+v, want %+v", got, want)
				}
			},
			"fetch": func(r *rapid.T) {
				id, offset, length := parts.Draw(r, "part"), sizes.Draw(r, "offset")-1, sizes.Draw(r, "length")
				got, err := b.FetchRange(epoch, testBox,
					&wire.FetchRange{Slot: firstSlot.ID(), Part: wire.PartID{id}, Offset: uint32(offset), Length: uint32(length)})
				held := len(model[id])
				if err != nil || int(got.Size) != held || !bytes.Equal(got.Data, model[id][min(offset, held):min(offset+length, held)]) {
					r.Fatalf("wrong bytes from a part of %d: %v", held, err)
				}
			},
			"drop one, and put it back whole": func(r *rapid.T) {
				id := parts.Draw(r, "part")
				counter++
				c := deposit(testBox, 1, counter, 10)
				c.Keep = slices.DeleteFunc([]wire.PartID{{1}, {2}, {3}}, func(p wire.PartID) bool { return p[0] == id })
				delete(model, id)
				if p := newPart(int(id), sizes.Draw(r, "size")); rapid.Bool().Draw(r, "back") && total()+len(p.Data) <= quota {
					c.Keep, c.Upload, model[id] = append(c.Keep, p.ID), []wire.Part{p}, p.Data
				}
				held := accepted(t, b.CheckIn(epoch, testBox, c, Ample()).Reply).Held
				wrong := func(x wire.Extent) bool { return int(x.Size) != len(model[x.Part[0]]) }
				if len(held) != len(model) || slices.ContainsFunc(held, wrong) {
					r.Fatalf("it says that it holds %v", held)
				}
			},
			"restart": func(*rapid.T) { b = newTestBoxes(t, store, quota) },
			"": func(r *rapid.T) {
				stored := 0
				for key, value := range store.values {
					if key[0] == 'p' {
						stored += len(value)
					}
				}
				if stored != total() {
					r.Fatalf("the store has %d bytes of parts, want %d", stored, total())
				}
			},
		})
	})
}

func TestBadUploadsChangeNothing(t *testing.T) {
	store := &MemStore{}
	b := newTestBoxes(t, store, 0)
	if r := b.Upload(epoch, testBox, upload(1, 0, []byte("a")), Ample()); r.Limit != wire.LimitBox || len(store.values) != 1 {
		t.Fatalf("with no slot: %+v", r)
	}
	b.CheckIn(epoch, testBox, deposit(testBox, 1, 1, 10, crumbs()...), Ample())
	before := store.Clone()
	for _, spoil := range []func(*wire.Upload){
		func(u *wire.Upload) { u.Data[0]++ },
		func(u *wire.Upload) { u.Offset++ },
		func(u *wire.Upload) { u.Part[0]++ },
		func(u *wire.Upload) { *u = *upload(1, 0, nil) },
		func(u *wire.Upload) { *u = *upload(1, wire.MaxPart, u.Data) },
		func(u *wire.Upload) { u.Sig = wire.NewUpload(deviceKey(2), testBox, u.Part, 0, u.Data).Sig },
		func(u *wire.Upload) { *u = *wire.NewUpload(deviceKey(1), wire.Name{2}, u.Part, 0, u.Data) },
	} {
		u := upload(1, 0, []byte("a"))
		spoil(u)
		refused(t, b.Upload(epoch, testBox, u, Ample()).Reply, wire.RefusedMalformed)
	}
	oneTooMany := wire.NewUpload(deviceKey(1), testBox, wire.PartID{1, 1}, 0, []byte("a"))
	if r := b.Upload(epoch, testBox, oneTooMany, Ample()); r.Limit != wire.LimitQuota {
		t.Errorf("past the number of parts: %+v", r)
	}
	if r := b.Upload(epoch, testBox, upload(1, 1, []byte("a")), Room{Write: true}); r.Limit != wire.LimitDisk {
		t.Errorf("on a full disk: %+v", r)
	}
	if !reflect.DeepEqual(store, before) {
		t.Error("the store changed")
	}
}

func TestAnAcknowledgedRangeSurvivesAPowerCutAndExpires(t *testing.T) {
	disk, c, data := newDisk(vfs.NewCrashableMem()), client{box: testBox}, noise(1, 3*partBlock)
	s := open(t, disk, Config{})
	accepted(t, s.Serve(c, deposit(testBox, 1, 1, 10)))
	s.Serve(c, upload(1, 0, data[:100_000]))

	s = open(t, newDisk(disk.CrashClone(vfs.CrashCloneCfg{})), Config{})
	held := accepted(t, s.Serve(c, &wire.ReadBox{Own: firstSlot.ID()})).Held[0].Size
	s.Serve(c, upload(1, int(held), data[100_000:]))
	all := &wire.FetchRange{Slot: firstSlot.ID(), Part: wire.PartID{1}, Length: wire.MaxData}
	if got := s.Serve(c, all).(*wire.Range); !bytes.Equal(got.Data, data) {
		t.Fatalf("got %d bytes after resuming at %d", len(got.Data), held)
	}
	_, err := s.boxes.Expire(s.config.Now().Add(8*day), testBox)
	must(t, err)
	if keys, err := s.store.Keys([]byte("p"), []byte("q"), 10); err != nil || len(keys) > 0 {
		t.Errorf("%d blocks outlived their part: %v", len(keys), err)
	}
}

// The bytes are written out as version 1 stored them.
func TestAStoreOfVersion1OpensWhole(t *testing.T) {
	c := deposit(testBox, 1, 5, 10, newPart(1, 300_000))
	written := []byte{0, 0, 0, 0, 0x6b, 0x49, 0xd2, 0}
	store := &MemStore{map[string][]byte{
		"v": {1},
		"b" + string(testBox[:]): slices.Concat(make([]byte, 16), c.Slot.Key[:], []byte{7: 5}, c.Slot.Digest[:8],
			written, []byte{3: 10}, []byte{0, 1}, c.Keep[0][:], written, []byte{0, 0x04, 0x93, 0xe0}),
		"s" + string(testBox[:]) + string(c.Slot.Key[:8]):                        slices.Concat(c.Slot.Digest[:], c.Slot.Sig[:], c.Slot.Head),
		"p" + string(testBox[:]) + string(c.Slot.Key[:8]) + string(c.Keep[0][:]): c.Upload[0].Data,
	}}
	b := newTestBoxes(t, store, 0)
	reply, err := b.Read(epoch, testBox, &wire.ReadBox{})
	must(t, err)
	got, err := b.FetchRange(epoch, testBox, &wire.FetchRange{Slot: c.Slot.ID(), Part: c.Keep[0], Offset: 200_000, Length: wire.MaxData})
	must(t, err)
	if !reflect.DeepEqual(reply.Slots, []wire.Slot{c.Slot}) || !bytes.Equal(got.Data, c.Upload[0].Data[200_000:]) {
		t.Errorf("read %d slots and %d bytes", len(reply.Slots), len(got.Data))
	}
}
