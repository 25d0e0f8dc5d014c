package store

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	bolt "go.etcd.io/bbolt"

	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/kv"
)

// grown returns a closed store with branches, inline and empty buckets, values apart, and free pages that hold older states.
func grown(t *testing.T) (*Store, model) {
	s, want, random := fresh(t), model{}, rand.New(rand.NewPCG(9, 10))
	s.db.NoSync, s.folder.NoSync = true, true
	for range 12 {
		var writes []kv.Write
		for range 30 {
			w := kv.Write{Table: kv.Table(random.IntN(3)), Key: []byte{byte(random.IntN(40))}}
			if random.IntN(5) > 0 {
				w.Value = bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(400))
			}
			writes = append(writes, w)
		}
		writes = append(writes, kv.Write{Table: kv.Acts, Key: []byte{byte(random.IntN(3))}, Value: []byte("inline")},
			kv.Write{Table: kv.Meta, Key: []byte{40}, Value: make([]byte, apartSize)})
		ok(t, s.Commit(writes))
		want = want.with(writes)
	}
	ok(t, errors.Join(s.Settle(), s.Close()))
	return s, want
}

// asAnEarlierRelease changes the closed store without a tally.
func asAnEarlierRelease(t *testing.T, s *Store, change func(*bolt.Tx) error) {
	db, err := bolt.Open(s.folder.path(fileName), 0o600, &bolt.Options{NoSync: true})
	ok(t, err)
	ok(t, errors.Join(db.Update(func(tx *bolt.Tx) error {
		return errors.Join(change(tx), tx.Bucket(versionKey).Put(generationKey, checksum.Add(generationKey, generationAfter(nil))))
	}), db.Close()))
}

// Every header's bytes are tried, since a random bit of a store is nearly always in a value or in free space.
func TestAFlippedBitIsReportedOrHarmless(t *testing.T) {
	testrun.Long(t)
	for _, tallied := range []bool{true, false} {
		s, want := grown(t)
		if !tallied {
			asAnEarlierRelease(t, s, func(*bolt.Tx) error { return nil })
		}
		good, random, refused := read(t, s, fileName), rand.New(rand.NewPCG(11, 12)), 0
		good = good[:wholeBlocks(len(bytes.TrimRight(good, "\x00")))]
		m := metaIn(t, s)
		var places []int
		for page := range len(good) / int(m.PageSize) {
			if start := page * int(m.PageSize); native.Uint64(good[start:]) == uint64(page) {
				for at := range 32 {
					places = append(places, start+at)
				}
			}
		}
		for at := range 400 { // the tables' names and roots, and the small ones inline
			places = append(places, int(m.Root)*int(m.PageSize)+at, random.IntN(len(good)))
		}
		for _, at := range places {
			bad, bit := bytes.Clone(good), random.IntN(8)
			bad[at] ^= 1 << bit
			ok(t, errors.Join(s.Close(), os.WriteFile(s.folder.path(fileName), bad, 0o600)))
			err := crash(t, s)
			if _, later := errors.AsType[format.VersionError](err); errors.Is(err, kv.ErrDamaged) || later {
				if refused++; !bytes.Equal(read(t, s, fileName), bad) {
					t.Fatalf("bit %d of byte %d: the file was written to", bit, at)
				}
				continue
			} else if err != nil {
				t.Fatalf("bit %d of byte %d: %v", bit, at, err)
			}
			more := someWrites(random, 10, 5000)
			if err := cmp.Or(s.Commit(more), crash(t, s)); err != nil {
				t.Fatalf("bit %d of byte %d, after a commit: %v", bit, at, err)
			}
			want.with(more).check(t, s)
		}
		if refused < 300 {
			t.Errorf("only %d of %d flips hit anything", refused, len(places))
		}
	}
}

func metaIn(t *testing.T, s *Store) meta {
	file, err := os.Open(s.folder.path(fileName))
	ok(t, err)
	defer file.Close()
	m, err := latestMeta(file)
	ok(t, err)
	return m
}

func TestADamagedFreeListIsMadeAnew(t *testing.T) {
	s, want := grown(t)
	bad, m := read(t, s, fileName), metaIn(t, s)
	native.PutUint64(bad[m.FreeList*uint64(m.PageSize)+pageHeaderSize:], m.Root)
	cut(t, s, fileName, bad)
	ok(t, s.Commit(put(large)))
	ok(t, crash(t, s))
	want.with(put(large)).check(t, s)
}

// A disk that drops a write leaves an older page, whose checksums all hold.
func TestALostWriteIsDamage(t *testing.T) {
	s := fresh(t)
	ok(t, errors.Join(s.Commit(put("before")), s.Settle(), s.Close()))
	data := read(t, s, fileName)
	stale := bytes.ReplaceAll(data, checksum.Add([]byte{0}, []byte("before")), checksum.Add([]byte{0}, []byte("sooner")))
	ok(t, os.WriteFile(s.folder.path(fileName), stale, 0o600))
	if err := crash(t, s); !errors.Is(err, kv.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func TestAnEarlierReleaseMayWriteInBetween(t *testing.T) {
	s, want := grown(t)
	asAnEarlierRelease(t, s, func(tx *bolt.Tx) error { return apply(tx.Bucket(bucketName(kv.Bodies)), put("theirs")[0], new(tally)) })
	for _, value := range []string{"ours", large} {
		ok(t, crash(t, s))
		ok(t, s.Commit(put(value)))
	}
	ok(t, crash(t, s))
	want.with(put(large)).check(t, s)
}

func TestALargeHealthyStoreIsNotDamaged(t *testing.T) {
	s, want, random := fresh(t), model{}, rand.New(rand.NewPCG(13, 14))
	s.db.NoSync, s.folder.NoSync = true, true
	for round := range 40 {
		var writes []kv.Write
		for n, count := random.IntN(20_000), random.IntN(3000); count > 0; n, count = n+1+random.IntN(2), count-1 {
			w := kv.Write{Table: kv.Table(round % 5), Key: []byte{byte(n >> 8), byte(n)}}
			if size := random.IntN(200); round%3 < 2 && size == 0 {
				w.Value = make([]byte, random.IntN(2*apartSize))
			} else if round%3 < 2 {
				w.Value = make([]byte, size)
			}
			writes = append(writes, w)
		}
		ok(t, errors.Join(s.Commit(writes), s.Shrink()))
		if found, err := audit(s.db.file, nil); err != nil || found.badFreeList {
			t.Fatalf("round %d: %+v, %v", round, found, err)
		}
		if want = want.with(writes); round%16 == 15 {
			ok(t, s.Scrub())
		}
	}
	ok(t, crash(t, s))
	want.check(t, s)
}

func TestDamageSinceOpeningIsNotScrubbedAway(t *testing.T) {
	s := fresh(t)
	ok(t, errors.Join(s.Commit(put("precious")), s.Settle()))
	before := bytes.ReplaceAll(read(t, s, fileName), []byte("precious"), []byte("Precious"))
	_, err := s.db.file.WriteAt(before, 0)
	ok(t, err)
	if err := s.Scrub(); !errors.Is(err, kv.ErrDamaged) || !bytes.Equal(before, read(t, s, fileName)) {
		t.Fatalf("got %v", err)
	}
}

func TestTheStoreIsBehindOnlyIfItsFilesLackWhatWasStored(t *testing.T) {
	s := fresh(t)
	ok(t, s.Commit(put("only in the tail")))
	earlier := snap(t, s.folder.dir)
	ok(t, errors.Join(s.Tidy(), s.Commit(put(large)), s.Scrub(), s.Commit(put("later"))))
	later := snap(t, s.folder.dir)
	ok(t, s.Tidy())
	folded := snap(t, s.folder.dir)
	for _, c := range []struct {
		db, tail snapshot
		behind   bool
	}{
		{earlier, earlier, false}, {later, later, false}, {folded, earlier, false}, {folded, later, false}, {folded, nil, false},
		{earlier, later, true}, {later, earlier, true}, {later, nil, true},
	} {
		dir := t.TempDir()
		snapshot{fileName: c.db[fileName], tailName: c.tail[tailName]}.writeTo(t, dir)
		copied, err := openIn(t, dir)
		if ok(t, err); copied.Behind() != c.behind {
			t.Errorf("Behind is %v", !c.behind)
		}
	}
}

// Until a meta page is durable, a power cut brings back the one before, with pages that bbolt takes to be free.
func TestNoPageIsReusedWhileAMetaPageIsInDoubt(t *testing.T) {
	s := fresh(t)
	ok(t, s.Commit(put("a"+large)))
	metaPages := read(t, s, fileName)[:2*os.Getpagesize()]
	ok(t, s.Commit(put("b"+large)))
	s.folder.flush = func(*os.File) error { return syscall.EIO }
	ok(t, crash(t, s)) // Its flush fails, so that commit may not be on the disk.
	_, _ = s.Commit(put("c"+large)), s.Shrink()
	left := read(t, s, fileName)
	copy(left, metaPages)
	cut(t, s, fileName, left)
	model{}.with(put("a"+large)).check(t, s)
}

func FuzzAudit(f *testing.F) {
	s := fresh(f)
	ok(f, errors.Join(s.Commit(put(large[:apartSize])), s.Settle(), s.Close()))
	good, err := os.ReadFile(s.folder.path(fileName))
	ok(f, err)
	good = good[:min(len(good), 64<<10)]
	f.Add(uint16(3*4096), []byte{1})
	f.Fuzz(func(t *testing.T, at uint16, patch []byte) {
		bad := bytes.Clone(good)
		copy(bad[int(at)%len(bad):], patch)
		file, err := os.CreateTemp(t.TempDir(), "")
		ok(t, err)
		defer file.Close()
		_, err = file.Write(bad)
		ok(t, err)
		_, err = audit(file, nil)
		if _, later := errors.AsType[format.VersionError](err); err != nil && !later && !errors.Is(err, kv.ErrDamaged) {
			t.Fatal(err)
		}
	})
}
