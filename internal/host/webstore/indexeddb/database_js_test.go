package indexeddb

import (
	"crypto/rand"
	"errors"
	"syscall"
	"syscall/js"
	"testing"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/storagetest"
	"keystead.example/keystead/internal/host/webstore"
	"keystead.example/keystead/internal/host/webstore/webstoretest"
	"keystead.example/keystead/internal/vault/kv"
)

// These run in a browser, by browser_linux_test.go.

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestSuite(t *testing.T) {
	db := New(rand.Text())
	storagetest.Run(t, func(t *testing.T) *storagetest.Medium {
		m := webstoretest.Medium(t, db)
		m.Clear()
		return m
	})
}

func newStore() (*Database, storage.Folder, storage.Store) {
	db := New(rand.Text())
	folder := must(webstore.New(db, db).Lock("phone", true))
	s := must(folder.Stage())
	must(0, s.Install())
	return db, folder, s
}

func save(s storage.Store, value string) error {
	return s.Commit([]kv.Write{{Table: kv.Log, Key: []byte("a"), Value: []byte(value)}, {Table: kv.Log, Key: []byte("b"), Value: []byte(value)}})
}

func has(t *testing.T, s storage.Store, want string) {
	t.Helper()
	if a, b := must(s.Get(kv.Log, []byte("a"))), must(s.Get(kv.Log, []byte("b"))); string(a) != want || string(b) != want {
		t.Fatalf("the store has %q and %q, want %q", a, b, want)
	}
}

// meddle runs a script after each call of one of the browser's methods, until undo. It sees that call's this and result.
func meddle(class, method, script string) (undo func()) {
	prototype := js.Global().Get(class).Get("prototype")
	original := prototype.Get(method)
	wrap := js.Global().Get("Function").New("original", "let calls = 0; return function (...args) { const result = original.apply(this, args); calls++; "+script+"; return result }")
	prototype.Set(method, wrap.Invoke(original))
	return func() { prototype.Set(method, original) }
}

func TestASaveIsConfirmedOnlyOnceAStrictTransactionIsComplete(t *testing.T) {
	_, _, s := newStore()
	defer meddle("IDBDatabase", "transaction", `result.addEventListener("complete", () => { globalThis.completed = result.mode + " " + result.durability })`)()
	if must(0, save(s, "1")); js.Global().Get("completed").String() != "readwrite strict" {
		t.Fatalf("the last transaction to complete was %v", js.Global().Get("completed"))
	}
}

func TestAConnectionDroppedWhileIdleCostsNothing(t *testing.T) {
	db, folder, s := newStore()
	db.conn.Call("close")
	must(0, save(s, "1"))
	db.conn.Call("close")
	must(0, s.Check())
	has(t, must(folder.Open()), "1")
}

func TestAConnectionDroppedInASaveIsReported(t *testing.T) {
	_, folder, s := newStore()
	must(0, save(s, "1"))
	undo := meddle("IDBObjectStore", "put", `if (calls == 2) result.onsuccess = () => { this.transaction.abort(); this.transaction.db.close() }`)
	err := save(s, "2")
	if undo(); !errors.Is(err, webstore.ErrDisconnected) || !errors.Is(err, storage.ErrMaybeSaved) {
		t.Fatal(err)
	}
	t.Log(err)
	must(0, s.Trim())
	has(t, s, "1")
	must(0, save(s, "3"))
	has(t, must(folder.Open()), "3")
}

// A transaction that begins as the site is cleared gets no event at all, in both engines. Only its connection does.
func TestAConnectionThatTheBrowserClosesEndsTheWait(t *testing.T) {
	db, _, s := newStore()
	must(0, save(s, "1"))
	undo := meddle("IDBDatabase", "transaction", `if (calls == 1) {
		result.addEventListener("complete", (event) => { event.stopImmediatePropagation(); this.dispatchEvent(new Event("close")) })
	}`)
	defer undo()
	before := db.conn
	if must(0, s.Check()); db.conn.Equal(before) {
		t.Error("the closed connection is still in use")
	}
}

func TestAnExceptionAmidTheWritesUndoesThem(t *testing.T) {
	_, folder, s := newStore()
	must(0, save(s, "1"))
	undo := meddle("IDBObjectStore", "put", `if (calls == 2) throw new DOMException("planted", "DataError")`)
	err := save(s, "2")
	if undo(); err == nil || errors.Is(err, storage.ErrMaybeSaved) {
		t.Fatal(err)
	}
	has(t, s, "1")
	has(t, must(folder.Open()), "1")
}

func TestAValueThatTheBrowserHasLostIsDamage(t *testing.T) {
	_, folder, s := newStore()
	must(0, save(s, "1"))
	const lost = `throw new DOMException("planted", "NotReadableError")`
	defer meddle("IDBObjectStore", "getAll", `if (args[0].lower.endsWith("/e/")) `+lost)()
	if _, err := folder.Open(); err == nil || errors.Is(err, kv.ErrDamaged) {
		t.Fatalf("with each value still there: %v", err)
	}
	defer meddle("IDBObjectStore", "get", `if (/\/e\/.61$/.test(args[0])) `+lost)() // The key "a".
	if _, err := folder.Open(); !errors.Is(err, kv.ErrDamaged) {
		t.Fatal(err)
	}
	left := must(folder.Salvage(func(_, _ []byte) (kv.Table, bool) { return kv.Log, true }))
	if a, b := must(left.Get(kv.Log, []byte("a"))), must(left.Get(kv.Log, []byte("b"))); a != nil || string(b) != "1" || left.Found().Whole {
		t.Fatalf("the salvage has %q and %q, and found %+v", a, b, left.Found())
	}
}

func TestADeletedDatabaseIsReportedAsCleared(t *testing.T) {
	db, folder, s := newStore()
	must(0, save(s, "1"))
	w := newWaiter()
	w.on(js.Global().Get("indexedDB").Call("deleteDatabase", db.name), "success", func() { w.end(nil) })
	must(0, w.wait())
	if err := save(s, "2"); !errors.Is(err, webstore.ErrCleared) || folder.HasVault() {
		t.Fatal(err)
	}
}

// The browser must have been given a small quota.
func TestFullQuota(t *testing.T) {
	db, folder, s := newStore()
	must(0, save(s, "1"))
	var err error
	saved := 0
	for ; err == nil && saved < 400; saved++ {
		chunk := make([]byte, 256<<10)
		_, _ = rand.Read(chunk) // A browser may compress it.
		err = s.Commit([]kv.Write{{Table: kv.Chunks, Key: kv.PosKey(uint64(saved)), Value: chunk}})
	}
	if saved--; !errors.Is(err, syscall.ENOSPC) || errors.Is(err, storage.ErrMaybeSaved) {
		t.Fatalf("after %d chunks: %v", saved, err)
	}
	t.Logf("after %d chunks, with %+v: %v", saved, db.Space(), err)
	must(0, s.Trim())
	s = must(folder.Open())
	has(t, s, "1")
	if must(0, s.Scan(kv.Chunks, func(_, _ []byte) error { saved--; return nil })); saved != 0 {
		t.Fatalf("%d chunks are missing", saved)
	}
}
