package keystead_test

import (
	"bytes"
	"os"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func (w *world) reader(d *device, key []byte) *keystead.Reader {
	w.Helper()
	r, err := keystead.OpenReader(w.Context(), keystead.Options{Dir: d.options.Dir, StateDir: d.options.StateDir})
	w.ok(err)
	w.ok(r.UnlockWithKey(key))
	return r
}

func TestAReaderSeesWhatTheOpenVaultHasSaved(t *testing.T) {
	virtual(t, testAReaderSeesWhatTheOpenVaultHasSaved)
}

func testAReaderSeesWhatTheOpenVaultHasSaved(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("phone")
	d.options.Keystore = newChip()
	w.reopen(d)
	key, err := d.NewUnlockKey()
	w.ok(err)
	w.set(d, "bank", "one")
	file := bytes.Repeat([]byte("scan"), 100_000)
	_, err = d.Attach("bank", "card", bytes.NewReader(file))
	w.ok(err)

	r := w.reader(d, key)
	if r.Outdated() {
		t.Fatal("a new reader is outdated")
	}
	w.set(d, "bank", "two")
	var read bytes.Buffer
	w.ok(r.ReadAttachment("bank", "card", &read))
	if bank, _ := r.Get("bank"); bank.Fields["password"] != "one" || !r.Outdated() || !bytes.Equal(read.Bytes(), file) {
		t.Fatalf("the reader shows %+v, outdated: %v", bank, r.Outdated())
	}
	if bank, _ := w.reader(d, key).Get("bank"); bank.Fields["password"] != "two" {
		t.Fatalf("a later reader shows %+v", bank)
	}
	_, err = keystead.Open(w.context(d), d.options)
	w.is(err, keystead.ErrInUse)
	w.reopen(d)
	r.Close()
	_, err = r.Get("bank")
	w.is(err, keystead.ErrClosed)
}

// The writer uses the tail, folds it, grows the file, writes checkpoints, and replaces and reopens the file.
func TestAReaderNeverSeesHalfAnEditOrAnOlderOne(t *testing.T) {
	virtual(t, testAReaderNeverSeesHalfAnEditOrAnOlderOne)
}

func testAReaderNeverSeesHalfAnEditOrAnOlderOne(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 0, 0)
	d := w.create("phone")
	key, err := d.NewUnlockKey()
	w.ok(err)
	var saved atomic.Int64
	save := func(n int) error {
		set := map[string]string{"password": strconv.Itoa(n), "notes": strings.Repeat("x", n%7*8000)}
		_, err := d.Put(keystead.Change{Path: "a", Set: set}, keystead.Change{Path: "b", Set: set}, keystead.Change{Path: "junk", Set: set})
		if saved.Store(int64(n)); err == nil && n%20 == 0 {
			_, err = d.Purge("junk")
			d.Lock()
			if err == nil {
				err = d.UnlockWithKey(key)
			}
		}
		return err
	}
	w.ok(save(1))
	var writer sync.WaitGroup
	defer writer.Wait()
	// A reader that meets a change pauses, and the clock waits for the writer to end. So that writes in short runs.
	const edits, run = 201, 4
	for least, last := int64(0), int64(1); least < edits && !t.Failed(); {
		if least == last {
			writer.Wait()
			first := int(last) + 1
			last += run
			writer.Go(func() {
				for n := range run {
					if err := save(first + n); err != nil {
						t.Error(err)
					}
				}
			})
		}
		least = saved.Load()
		r := w.reader(d, key)
		a, errA := r.Get("a")
		b, errB := r.Get("b")
		n, _ := strconv.ParseInt(a.Fields["password"], 10, 64)
		if n < least || a.Fields["password"] != b.Fields["password"] || len(r.Findings()) > 0 {
			t.Fatalf("after edit %d: read %d (%v) and %s (%v), with findings %v", least, n, errA, b.Fields["password"], errB, r.Findings())
		}
	}
}

func TestAReaderNoticesASwappedFolder(t *testing.T) { virtual(t, testAReaderNoticesASwappedFolder) }

func testAReaderNoticesASwappedFolder(t *testing.T) {
	w := newWorld(t, 0, 0)
	d, old := w.create("phone"), w.blank()
	key, err := d.NewUnlockKey()
	w.ok(err)
	w.ok(d.Close())
	w.ok(os.CopyFS(old.options.Dir, os.DirFS(d.options.Dir)))
	w.reopen(d)
	w.set(d, "bank", "new")
	old.options.StateDir = d.options.StateDir
	if all := w.reader(old, key).Findings(); len(all) != 1 || all[0].Remedy != keystead.RemedySync {
		t.Fatalf("the findings are %+v", all)
	}
}

// The first lookup in a large vault merges only some records. What the app then says of them must not depend on that.
// A first read merges only its own record, and the vault's doubts are about all.
func TestDoubtsAfterAFirstReadAreOfAllRecords(t *testing.T) {
	virtual(t, func(t *testing.T) {
		w := newWorld(t, 1, 0)
		all := w.fleet(2)
		laptop, phone := all[0], all[1]
		w.set(laptop, "bank", "1")
		w.set(laptop, "mail", "2")
		w.converge(all...)
		for _, d := range all {
			d.Disconnect()
		}
		key, err := phone.NewUnlockKey()
		w.ok(err)
		w.set(phone, "card", "3")
		_, err = phone.Move("card", "money")
		w.ok(err)
		_, err = laptop.Move("bank", "money")
		w.ok(err)
		phone.Lock()
		w.ok(phone.ReadBundle(bytes.NewReader(w.bundleFrom(laptop))))

		r := w.reader(phone, key)
		defer r.Close()
		_, err = r.Get("mail")
		w.ok(err)
		doubts, err := r.Doubts()
		if w.ok(err); len(doubts) != 1 || doubts[0].Reason != keystead.DoubtRival {
			t.Errorf("the doubts are %+v, and two records have one path", doubts)
		}
	})
}

func TestTheFirstLookupSaysAllThatTheSecondDoes(t *testing.T) {
	for name, cross := range map[string]func(w *world, laptop, phone, thief *device){
		"a rival": func(w *world, laptop, phone, _ *device) {
			w.set(phone, "card", "1234")
			_, err := phone.Move("card", "money")
			w.ok(err)
			_, err = laptop.Move("bank", "money")
			w.ok(err)
		},
		"an accepted side": func(w *world, laptop, phone, thief *device) {
			w.set(thief, "bank", "late")
			w.set(phone, "bank", "mine")
			w.ok(laptop.RemoveDevice("d2"))
			w.ok(phone.ReadBundle(bytes.NewReader(w.bundleFrom(thief))))
			w.ok(laptop.ReadBundle(bytes.NewReader(w.bundleFrom(phone))))
			held, err := laptop.Held()
			w.ok(err)
			_, err = laptop.Accept(held[0].ID)
			w.ok(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				w := newWorld(t, 1, 0)
				all := w.fleet(3)
				laptop, phone := all[0], all[1]
				_, err := laptop.Add("bank", map[string]string{"url": "https://bank.test", "password": "old"})
				w.ok(err)
				w.converge(all...)
				for _, d := range all {
					d.Disconnect()
				}
				key, err := phone.NewUnlockKey()
				w.ok(err)
				cross(w, laptop, phone, all[2])
				phone.Lock()
				w.ok(phone.ReadBundle(bytes.NewReader(w.bundleFrom(laptop))))

				r := w.reader(phone, key)
				defer r.Close()
				look := func() (logins []keystead.Record, doubts keystead.Doubts) {
					logins, err := r.Logins("https://bank.test")
					w.ok(err)
					doubts, err = r.Doubts()
					w.ok(err)
					return logins, doubts
				}
				first, firstDoubts := look()
				second, secondDoubts := look()
				if len(second) != 1 || len(second[0].Sides)+len(secondDoubts) == 0 {
					t.Fatalf("nothing has crossed: %+v", second)
				}
				if !reflect.DeepEqual(first, second) || !reflect.DeepEqual(firstDoubts, secondDoubts) {
					t.Errorf("the first lookup gives\n%+v\n%+v\nand the second\n%+v\n%+v", first, firstDoubts, second, secondDoubts)
				}
			})
		})
	}
}
