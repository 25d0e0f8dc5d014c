package indexeddb

import (
	"sync"
	"syscall/js"
	"time"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/webstore"
)

// Lock takes a Web Lock, which all of the site's tabs and workers see, and which the browser frees when this one ends.
func (d *Database) Lock(name string) (unlock func() error, err error) {
	locks := js.Global().Get("navigator").Get("locks")
	if !locks.Truthy() {
		return nil, webstore.ErrNoLocks
	}
	// The lock is held until the promise that its callback returns is kept.
	var free js.Value
	keepFree := js.FuncOf(func(_ js.Value, args []js.Value) any { free = args[0]; return nil })
	held := js.Global().Get("Promise").New(keepFree)
	keepFree.Release()

	w := newWaiter()
	var answer js.Func
	answer = js.FuncOf(func(_ js.Value, args []js.Value) any {
		if answer.Release(); args[0].IsNull() {
			w.end(storage.ErrInUse)
		}
		w.end(nil)
		return held
	})
	ended := locks.Call("request", d.name+" "+name, map[string]any{"ifAvailable": true}, answer)
	refused := js.FuncOf(func(_ js.Value, args []js.Value) any { w.end(explain(args[0])); return nil })
	ended = ended.Call("catch", refused)
	unlock = func() error {
		free.Invoke()
		_, err := await(ended)
		if err == nil {
			refused.Release()
		}
		return err
	}
	if err := w.wait(); err != nil {
		free.Invoke()
		return nil, err
	}
	return unlock, nil
}

// room is the browser's last estimate, less what has been written since. Asking for one costs more than a commit.
type room struct {
	mu    sync.Mutex
	space storage.Space
	asked time.Time
}

const estimateLasts = 5 * time.Second

// Space returns the site's quota and what is left of it, or zero if the browser does not say.
func (d *Database) Space() storage.Space {
	r := &d.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if manager := js.Global().Get("navigator").Get("storage"); manager.Truthy() && time.Since(r.asked) > estimateLasts {
		r.space, r.asked = storage.Space{}, time.Now()
		if estimate, err := await(manager.Call("estimate")); err == nil {
			quota := int64(estimate.Get("quota").Float())
			r.space = storage.Space{Free: quota - int64(estimate.Get("usage").Float()), Total: quota}
		}
	}
	return r.space
}

func (r *room) took(change webstore.Change) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range change.Put {
		r.space.Free -= int64(len(e.Value))
	}
}
