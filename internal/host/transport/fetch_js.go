package transport

import (
	"context"
	"errors"
	"fmt"
	"syscall/js"
)

// BrowserGet has the browser fetch an address, and returns up to most bytes of the answer. It spares the download net/http's client.
// It sets no header, since the browser would first ask the other site's leave. The browser revalidates its own copy.
func BrowserGet(ctx context.Context, address string, most int) (body []byte, err error) {
	abort := js.Global().Get("AbortController").New()
	defer abort.Call("abort")
	defer context.AfterFunc(ctx, func() { abort.Call("abort") })()
	response, err := settle(js.Global().Call("fetch", address, map[string]any{
		"signal": abort.Get("signal"), "cache": "no-cache", "credentials": "omit", "referrerPolicy": "no-referrer",
	}))
	if err != nil {
		return nil, errors.Join(err, ctx.Err())
	}
	if status := response.Get("status").Int(); status != 200 {
		return nil, fmt.Errorf("the answer has status %d", status)
	}
	for reader := response.Get("body").Call("getReader"); len(body) < most; {
		read, err := settle(reader.Call("read"))
		if err != nil {
			return nil, errors.Join(err, ctx.Err())
		} else if read.Get("done").Bool() {
			break
		}
		part := make([]byte, min(read.Get("value").Length(), most-len(body)))
		js.CopyBytesToGo(part, read.Get("value"))
		body = append(body, part...)
	}
	return body, nil
}

// answers reports whether a plain request reaches a server, and not only a proxy before it.
func answers(ctx context.Context, address string) bool {
	abort := js.Global().Get("AbortController").New()
	defer abort.Call("abort")
	defer context.AfterFunc(ctx, func() { abort.Call("abort") })()
	response, err := settle(js.Global().Call("fetch", address, map[string]any{
		"signal": abort.Get("signal"), "cache": "no-store", "credentials": "omit", "referrerPolicy": "no-referrer", "redirect": "error",
	}))
	return err == nil && response.Get("status").Int() < 500
}

// settle waits for a promise.
func settle(promise js.Value) (value js.Value, err error) {
	settled := make(chan struct{})
	kept := js.FuncOf(func(_ js.Value, args []js.Value) any {
		value = args[0]
		close(settled)
		return nil
	})
	defer kept.Release()
	broken := js.FuncOf(func(js.Value, []js.Value) any {
		err = errors.New("the request failed, and a browser does not say why")
		close(settled)
		return nil
	})
	defer broken.Release()
	promise.Call("then", kept, broken)
	<-settled
	return value, err
}
