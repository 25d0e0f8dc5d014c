package indexeddb

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"syscall/js"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/webstore"
)

const objectStore = "entries"

// Database is a webstore.Backend on one IndexedDB database. It connects when it is first used, and again after any failure.
type Database struct {
	name string
	mu   sync.Mutex
	conn js.Value // undefined while there is none
	room room
}

// New contacts nothing.
func New(name string) *Database { return &Database{name: name} }

// stepAside closes a connection that would keep its database from being deleted.
var stepAside = js.FuncOf(func(conn js.Value, _ []js.Value) any { conn.Call("close"); return nil })

// connect makes the database if there is none. A store then notices that its head is gone.
func (d *Database) connect() (js.Value, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.conn.Truthy() {
		return d.conn, nil
	}
	factory := js.Global().Get("indexedDB")
	if !factory.Truthy() {
		return d.conn, errors.New("this browser gives the site no database")
	}
	var request js.Value
	if err := try(func() { request = factory.Call("open", d.name, 1) }); err != nil {
		return d.conn, err
	}
	// These outlast a wait that is given up, or a late answer would leave a database without its object store.
	request.Set("onupgradeneeded", layOut)
	request.Call("addEventListener", "success", opened)
	w := newWaiter()
	w.on(request, "success", func() { w.end(nil) })
	w.on(request, "error", func() { w.end(explain(request.Get("error"))) })
	if err := w.wait(); err != nil {
		return d.conn, err
	}
	d.conn = request.Get("result")
	return d.conn, nil
}

var (
	layOut = js.FuncOf(func(request js.Value, _ []js.Value) any {
		_ = try(func() { request.Get("result").Call("createObjectStore", objectStore) }) // The request then fails too.
		return nil
	})
	opened = js.FuncOf(func(request js.Value, _ []js.Value) any {
		request.Get("result").Set("onversionchange", stepAside)
		return nil
	})
)

func (d *Database) disconnect(conn js.Value) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if conn.Call("close"); conn.Equal(d.conn) {
		d.conn = js.Undefined()
	}
}

// transact runs one transaction, whose requests begin makes, and waits for its end.
func (d *Database) transact(mode, durability string, begin func(w *waiter, entries js.Value)) error {
	conn, err := d.connect()
	if err != nil {
		return err
	}
	w := newWaiter()
	var tx js.Value
	err = try(func() {
		tx = conn.Call("transaction", objectStore, mode, map[string]any{"durability": durability})
		w.on(tx, "complete", func() { w.end(nil) })
		w.on(tx, "abort", func() { w.end(explain(tx.Get("error"))) })
		// A transaction that begins just as the browser closes the connection is never aborted.
		w.on(conn, "close", func() { w.end(webstore.ErrDisconnected) })
		begin(w, tx.Call("objectStore", objectStore))
	})
	if err != nil {
		w.end(err)
	}
	if err = w.wait(); err != nil && tx.Truthy() {
		abort(tx)
	}
	if errors.Is(err, webstore.ErrDisconnected) {
		d.disconnect(conn)
	}
	return err
}

func abort(tx js.Value) { _ = try(func() { tx.Call("abort") }) } // It throws if the transaction has ended.

// again reports whether a failure is worth one more try: a connection that was dropped while idle shows only when it is next used.
func again(err error) bool {
	return errors.Is(err, webstore.ErrDisconnected) && !errors.Is(err, errSilent)
}

// read returns the results of some requests.
func (d *Database) read(ask func(entries js.Value) []js.Value) (results []js.Value, err error) {
	begin := func(_ *waiter, entries js.Value) { results = ask(entries) }
	if err = d.transact("readonly", "default", begin); again(err) {
		err = d.transact("readonly", "default", begin)
	}
	if err != nil {
		return nil, err
	}
	return results, try(func() {
		for i, request := range results {
			if fault := request.Get("error"); fault.Truthy() {
				panic(js.Error{Value: fault})
			}
			results[i] = request.Get("result")
		}
	})
}

// Get implements webstore.Backend. A value that the browser has lost comes as empty, and so fails its checksum.
func (d *Database) Get(key string) ([]byte, error) {
	results, err := d.read(func(entries js.Value) []js.Value { return []js.Value{entries.Call("get", key)} })
	if errors.Is(err, errUnreadable) {
		return []byte{}, nil
	} else if err != nil {
		return nil, err
	}
	return fromJS(results[0]), nil
}

// keysUnder is the range of keys with a prefix that follow another.
func keysUnder(prefix, after string) js.Value {
	return js.Global().Get("IDBKeyRange").Call("bound", max(prefix, after), prefix+"\uffff", after >= prefix, false)
}

// Range implements webstore.Backend.
func (d *Database) Range(prefix, after string, limit int) ([]webstore.Entry, error) {
	all := func(entries js.Value, method string) js.Value {
		if limit > 0 {
			return entries.Call(method, keysUnder(prefix, after), limit)
		}
		return entries.Call(method, keysUnder(prefix, after))
	}
	results, err := d.read(func(entries js.Value) []js.Value {
		return []js.Value{all(entries, "getAllKeys"), all(entries, "getAll")}
	})
	if lost := err; errors.Is(lost, errUnreadable) {
		if results, err = d.read(func(entries js.Value) []js.Value { return []js.Value{all(entries, "getAllKeys")} }); err == nil {
			return d.oneByOne(results[0], lost)
		}
	}
	if err != nil {
		return nil, err
	}
	keys, values := results[0], results[1]
	found := make([]webstore.Entry, keys.Length())
	for i := range found {
		found[i] = webstore.Entry{Key: keys.Index(i).String(), Value: fromJS(values.Index(i))}
	}
	return found, nil
}

// oneByOne reads around the values that the browser has lost. What it reads is not of one moment, which could look
// like damage. So it fails with lost unless there is damage in any case.
func (d *Database) oneByOne(keys js.Value, lost error) (found []webstore.Entry, err error) {
	for i := range keys.Length() {
		e := webstore.Entry{Key: keys.Index(i).String()}
		if e.Value, err = d.Get(e.Key); err != nil {
			return nil, err
		} else if e.Value != nil {
			found = append(found, e)
		}
	}
	if !slices.ContainsFunc(found, func(e webstore.Entry) bool { return len(e.Value) == 0 }) {
		return nil, lost
	}
	return found, nil
}

// Apply implements webstore.Backend. With strict durability, a transaction is complete only once the browser has flushed it.
func (d *Database) Apply(change webstore.Change) error {
	asked, err := d.apply(change)
	if again(err) && !asked {
		asked, err = d.apply(change)
	}
	d.room.took(change)
	if asked && !errors.Is(err, webstore.ErrFull) {
		return storage.MaybeSaved(err) // The browser may have lost only its answer.
	}
	return err
}

// apply also reports whether it had asked for all the writes, so that the browser was free to commit.
func (d *Database) apply(change webstore.Change) (asked bool, err error) {
	durability := "strict"
	if change.Lazy {
		durability = "relaxed"
	}
	err = d.transact("readwrite", durability, func(w *waiter, entries js.Value) {
		// Requests are answered in order. The writes are made within the last one's event, where the browser
		// cannot commit until all have been asked for.
		held := make([]js.Value, max(len(change.If), 1))
		for i := range held {
			key := ""
			if i < len(change.If) {
				key = change.If[i].Key
			}
			held[i] = entries.Call("get", key)
		}
		w.on(held[len(held)-1], "success", func() {
			var unmet error
			err := try(func() { unmet = write(entries, change, held) })
			if asked = err == nil && unmet == nil; !asked {
				abort(entries.Get("transaction"))
				w.end(errors.Join(err, unmet))
			}
		})
	})
	return asked, err
}

func write(entries js.Value, change webstore.Change, held []js.Value) error {
	for i, want := range change.If {
		if got := fromJS(held[i].Get("result")); !bytes.Equal(got, want.Value) || (got == nil) != (want.Value == nil) {
			return webstore.ErrUnmet
		}
	}
	for _, prefix := range change.Drop {
		entries.Call("delete", keysUnder(prefix, ""))
	}
	for _, e := range change.Put {
		if e.Value == nil {
			entries.Call("delete", e.Key)
		} else {
			entries.Call("put", toJS(e.Value), e.Key)
		}
	}
	return nil
}
