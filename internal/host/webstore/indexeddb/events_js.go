package indexeddb

import (
	"errors"
	"fmt"
	"syscall/js"
	"time"

	"keystead.example/keystead/internal/host/webstore"
)

// patience bounds each wait, since a browser that has lost its database's process may never answer.
const patience = time.Minute

var errSilent = fmt.Errorf("%w: it did not answer for %v", webstore.ErrDisconnected, patience)

// errUnreadable is for good. Chromium keeps each large value in a file of its own, and says this once that is gone.
var errUnreadable = errors.New("the browser has lost a value of its database")

// waiter turns some callbacks into one result.
type waiter struct {
	result  chan error
	release []func()
}

func newWaiter() *waiter { return &waiter{result: make(chan error, 1)} }

// end gives the result, unless there is one.
func (w *waiter) end(err error) {
	select {
	case w.result <- err:
	default:
	}
}

// on handles an event, until wait returns. Several waiters may share a target.
func (w *waiter) on(target js.Value, event string, handle func()) {
	f := js.FuncOf(func(js.Value, []js.Value) any { handle(); return nil })
	target.Call("addEventListener", event, f)
	w.release = append(w.release, func() { target.Call("removeEventListener", event, f); f.Release() })
}

func (w *waiter) wait() error {
	timer := time.NewTimer(patience)
	defer func() {
		timer.Stop()
		for _, release := range w.release {
			release()
		}
	}()
	select {
	case err := <-w.result:
		return err
	case <-timer.C:
		return errSilent
	}
}

// await returns what a promise gives.
func await(promise js.Value) (value js.Value, err error) {
	w := newWaiter()
	var kept, broken js.Func // A promise's callbacks cannot be taken back, so they release themselves.
	settle := func(err error) any {
		w.end(err)
		kept.Release()
		broken.Release()
		return nil
	}
	kept = js.FuncOf(func(_ js.Value, args []js.Value) any { value = args[0]; return settle(nil) })
	broken = js.FuncOf(func(_ js.Value, args []js.Value) any { return settle(explain(args[0])) })
	promise.Call("then", kept, broken)
	err = w.wait()
	return value, err
}

// try turns an exception into an error.
func try(f func()) (err error) {
	defer func() {
		switch thrown := recover().(type) {
		case nil:
		case js.Error:
			err = explain(thrown.Value)
		default:
			panic(thrown)
		}
	}()
	f()
	return nil
}

// explain names the cause of a DOMException. A transaction that is aborted from outside may have none.
func explain(exception js.Value) error {
	if !exception.Truthy() {
		return webstore.ErrDisconnected
	}
	said := errors.New(exception.Call("toString").String())
	switch exception.Get("name").String() {
	case "QuotaExceededError":
		return webstore.ErrFull
	case "NotReadableError":
		return fmt.Errorf("%w (%w)", errUnreadable, said)
	case "InvalidStateError", "AbortError", "UnknownError":
		return fmt.Errorf("%w (%w)", webstore.ErrDisconnected, said)
	}
	return fmt.Errorf("the browser's storage failed: %w", said)
}

func toJS(data []byte) js.Value {
	array := uint8Array.New(len(data))
	js.CopyBytesToJS(array, data)
	return array
}

var uint8Array = js.Global().Get("Uint8Array")

// fromJS returns nil for no value. One that is not bytes comes as empty, and so fails its checksum.
func fromJS(value js.Value) []byte {
	if value.IsUndefined() {
		return nil
	} else if !value.InstanceOf(uint8Array) {
		return []byte{}
	}
	data := make([]byte, value.Length())
	js.CopyBytesToGo(data, value)
	return data
}
