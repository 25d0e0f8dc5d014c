package webdevice

import (
	"context"
	"io"
	"sync"
	"syscall/js"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/release"
)

var uint8Array = js.Global().Get("Uint8Array")

// Main runs the device for worker.js, and never returns.
func Main() {
	script := js.Global().Get("keystead")
	settings := script.Get("settings")
	d := newDevice(context.Background(), keystead.Options{
		Dir: "vault", Version: "keystead " + release.Build(),
		Browser: &keystead.Browser{Origin: settings.Get("origin").String(), Host: settings.Get("host").String()},
	}, settings.Get("persistent").Bool(), func(has bool) { script.Call("noteVault", has) })

	// A browser runs one callback at a time, and none of them may wait.
	var running sync.Map
	call := js.FuncOf(func(_ js.Value, args []js.Value) any {
		id, action := args[0].Int(), args[1].String()
		request := io.MultiReader(&arrayReader{args[2]}, &arrayReader{args[3]})
		ctx, cancel := context.WithCancel(context.Background())
		running.Store(id, cancel)
		go func() {
			defer running.Delete(id)
			defer cancel()
			script.Call("end", id, d.Answer(ctx, action, request, carrier{ctx, script, id}))
		}()
		return nil
	})
	abort := js.FuncOf(func(_ js.Value, args []js.Value) any {
		if cancel, ok := running.Load(args[0].Int()); ok {
			cancel.(context.CancelFunc)()
		}
		return nil
	})
	script.Call("ready", call, abort)
	select {}
}

// arrayReader copies a Uint8Array as it is read, since Go never gives memory back to the browser.
type arrayReader struct{ rest js.Value }

func (r *arrayReader) Read(p []byte) (int, error) {
	if r.rest.Length() == 0 {
		return 0, io.EOF
	}
	n := js.CopyBytesToGo(p, r.rest)
	r.rest = r.rest.Call("subarray", n)
	return n, nil
}

// carrier posts the answer to one call.
type carrier struct {
	ctx    context.Context
	script js.Value
	id     int
}

func (c carrier) Line(line []byte, _ bool) error { return c.send(append(line, '\n'), false) }

func (c carrier) File(part []byte) error { return c.send(part, true) }

func (c carrier) send(data []byte, isFile bool) error {
	array := uint8Array.New(len(data))
	js.CopyBytesToJS(array, data)
	c.script.Call("send", c.id, array, isFile)
	return c.ctx.Err()
}
