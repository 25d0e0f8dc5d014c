package store

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/kv"
)

type model map[cell][]byte

func (m model) with(writes []kv.Write) model {
	next := maps.Clone(m)
	for _, w := range writes {
		if next[cell{w.Table, string(w.Key)}] = w.Value; w.Value == nil {
			delete(next, cell{w.Table, string(w.Key)})
		}
	}
	return next
}

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func fresh(t testing.TB) *Store {
	folder, err := Lock(t.TempDir(), true)
	ok(t, err)
	s, err := folder.Stage()
	ok(t, err)
	ok(t, s.Install())
	ok(t, s.Commit(nil))
	t.Cleanup(func() { _, _ = s.Close(), folder.Unlock() })
	return s
}

// crash opens the store anew from its files alone.
func crash(t testing.TB, s *Store) error {
	ok(t, s.Close())
	next, err := s.folder.Open()
	*s = *next
	return err
}

func (m model) check(t *testing.T, s *Store) {
	t.Helper()
	got := model{}
	for table := range kv.NumTables {
		var keys []string
		ok(t, s.Scan(table, func(key, value []byte) error {
			got[cell{table, string(key)}], keys = value, append(keys, string(key))
			return nil
		}))
		if !slices.IsSorted(keys) || len(slices.Compact(slices.Clone(keys))) != len(keys) {
			t.Fatalf("table %d is visited as %q", table, keys)
		}
		ok(t, s.Sizes(table, func(key []byte, size int) {
			if want := len(m[cell{table, string(key)}]); size != want {
				t.Fatalf("%q has size %d, want %d", key, size, want)
			}
		}))
		for key := range byte(keyCount) {
			value, err := s.Get(table, []byte{key})
			ok(t, err)
			if want := m[cell{table, string([]byte{key})}]; !bytes.Equal(value, want) || (value == nil) != (want == nil) {
				t.Fatalf("Get of %d in table %d is wrong", key, table)
			}
		}
	}
	if !maps.EqualFunc(got, m, bytes.Equal) {
		t.Fatalf("the store has %d values, want %d, or other ones", len(got), len(m))
	}
}

const keyCount = 6

func someWrites(random *rand.Rand, sizes ...int) (writes []kv.Write) {
	for range 1 + random.IntN(3) {
		w := kv.Write{Table: kv.Table(random.IntN(3)), Key: []byte{byte(random.IntN(keyCount))}}
		if size := sizes[random.IntN(len(sizes))]; size >= 0 {
			w.Value = bytes.Repeat([]byte{byte(random.Uint32())}, size)
		}
		writes = append(writes, w)
	}
	return writes
}

func TestStoreFollowsItsModelAcrossCrashes(t *testing.T) {
	s, want, random := fresh(t), model{}, rand.New(rand.NewPCG(1, 2))
	for range 700 {
		writes := someWrites(random, -1, 0, 10, 10, 5000, 5000, apartSize)
		if random.IntN(150) == 0 {
			writes = someWrites(random, recordLimit)
		}
		ok(t, s.Commit(writes))
		want = want.with(writes)
		switch n := random.IntN(300); {
		case n == 0:
			ok(t, s.Scrub())
		case n == 1:
			ok(t, s.Settle())
		case n < 4:
			ok(t, s.Tidy())
		case n < 10:
			ok(t, s.Trim())
		case n < 40:
			ok(t, crash(t, s))
		}
		want.check(t, s)
	}
}

func TestPreparingLosesNothing(t *testing.T) {
	s, want, random := fresh(t), model{}, rand.New(rand.NewPCG(5, 6))
	for range 300 {
		switch random.IntN(5) {
		case 0:
			ok(t, s.Settle())
		case 1:
			ok(t, crash(t, s))
		case 2:
			ok(t, s.Tidy())
		default:
			writes := someWrites(random, -1, 10, 9000)
			ok(t, s.Commit(writes))
			want = want.with(writes)
		}
		s.Prepare()
		want.check(t, s)
	}
	ok(t, s.Settle())
	if _, err := os.Stat(s.folder.path(tailName)); err == nil {
		t.Fatal("the tail outlived Settle")
	}
}

// A power cut leaves any sectors of the last write, over whatever was there before.
func TestATornCommitIsAllOrNothing(t *testing.T) {
	testrun.Long(t)
	s, want, random := fresh(t), model{}, rand.New(rand.NewPCG(3, 4))
	path, lost := s.folder.path(tailName), 0
	for range 300 {
		before, _ := os.ReadFile(path)
		writes, generation := someWrites(random, -1, 10, 9000), s.tail.generation
		ok(t, s.Commit(writes))
		whole, _ := os.ReadFile(path)
		if bytes.Equal(generation, s.tail.generation) && random.IntN(3) == 0 {
			torn, end := bytes.Clone(whole), s.tail.end
			before = append(before, make([]byte, len(whole))...)
			for at := end - len(s.tail.recordOf(writes)); at < end; at += 512 {
				if random.IntN(2) == 0 {
					copy(torn[at:at+512], before[at:])
				}
			}
			ok(t, os.WriteFile(path, torn, 0o600))
			if ok(t, crash(t, s)); s.tail.end < end {
				writes, lost = nil, lost+1
			}
		}
		want = want.with(writes)
		want.check(t, s)
	}
	if lost < 20 {
		t.Errorf("only %d commits were torn", lost)
	}
}

func (t *tail) recordOf(writes []kv.Write) []byte {
	return (&tail{generation: t.generation}).record(writes)
}

func put(value string) []kv.Write {
	return []kv.Write{{Table: kv.Bodies, Key: []byte{0}, Value: []byte(value)}}
}

func TestDamageInsideTheTailIsNoCrash(t *testing.T) {
	s := fresh(t)
	ok(t, s.Commit(put("first")))
	ok(t, s.Commit(put("second")))
	data, err := os.ReadFile(s.folder.path(tailName))
	ok(t, err)
	data[writesAt] ^= 1
	ok(t, os.WriteFile(s.folder.path(tailName), data, 0o600))
	if err := crash(t, s); !errors.Is(err, kv.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func TestACommitGoesToBoltIfTheTailFails(t *testing.T) {
	s := fresh(t)
	ok(t, s.Commit(put("first")))
	ok(t, s.tail.file.Close())
	ok(t, s.Commit(put("second")))
	ok(t, crash(t, s))
	model{}.with(put("second")).check(t, s)
}

func TestScrubLeavesNoOldValue(t *testing.T) {
	s := fresh(t)
	ok(t, s.Commit(put("erased value")))
	ok(t, s.Commit(put("kept")))
	ok(t, s.Scrub())
	files, err := os.ReadDir(s.folder.dir)
	ok(t, err)
	for _, f := range files {
		if data, _ := os.ReadFile(s.folder.path(f.Name())); bytes.Contains(data, []byte("erased value")) {
			t.Errorf("%s holds it", f.Name())
		}
	}
	model{}.with(put("kept")).check(t, s)
}

func TestScrubBeginsNoCopyThatCannotFit(t *testing.T) {
	s := fresh(t)
	ok(t, s.Commit([]kv.Write{{Table: kv.Chunks, Key: []byte("file"), Value: make([]byte, 1<<20)}}))
	s.folder.Space = func(string) storage.Space { return storage.Space{Free: 1 << 19, Total: 1 << 30} }
	if err := s.Scrub(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("with room for half of it: %v", err)
	}
	s.folder.Space = func(string) storage.Space { return storage.Space{Free: 2 << 20, Total: 1 << 30} }
	ok(t, s.Scrub())
}

func FuzzReplay(f *testing.F) {
	generation := make([]byte, generationSize)
	f.Add((&tail{generation: generation}).record(put("value")))
	f.Fuzz(func(t *testing.T, data []byte) {
		got := tail{generation: generation}
		if err := got.replay(data); err != nil && !errors.Is(err, kv.ErrDamaged) || got.end > wholeBlocks(len(data)) {
			t.Fatal(err, got.end)
		}
	})
}

func BenchmarkCommit(b *testing.B) {
	s := fresh(b)
	for i := 0; b.Loop(); i++ {
		key := []byte{byte(i >> 16), byte(i >> 8), byte(i)}
		ok(b, s.Commit([]kv.Write{
			{Table: kv.Log, Key: key, Value: make([]byte, 300)}, {Table: kv.Bodies, Key: key, Value: make([]byte, 300)},
			{Table: kv.Meta, Key: []byte("state"), Value: make([]byte, 3900)},
		}))
	}
}

func TestAVaultSetAsideStaysUntilAnotherIsInstalled(t *testing.T) {
	s, now := fresh(t), time.Now()
	ok(t, s.Commit(put("earlier")))
	ok(t, s.SetAside(now))
	ok(t, crash(t, s))
	model{}.with(put("earlier")).check(t, s)

	ok(t, s.SetAside(now)) // The name is taken, so this one is copied.
	next, err := s.folder.Stage()
	ok(t, err)
	defer next.Close()
	ok(t, next.Commit(put("later")))
	ok(t, next.Install())
	model{}.with(put("later")).check(t, next)
	ok(t, s.open(storage.KeptName(now, ".db")))
	model{}.with(put("earlier")).check(t, s)
}
