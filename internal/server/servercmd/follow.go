package servercmd

import (
	"context"
	"fmt"
	"sync"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/listcopy"
)

// followList keeps a copy of the server's list up to date, until stop is called.
func (o *Options) followList(ctx context.Context) (list *listcopy.Copy, stop func(), err error) {
	if list, err = listcopy.Open(o.Dir, o.Follow, o.Logger); err != nil {
		return nil, nil, fmt.Errorf("--follow: %w", err)
	}
	via := o.Web
	if via == nil {
		web := transport.Dialer{}.HTTPS()
		web.DisableKeepAlives, via = true, web
	}
	ctx, cancel := context.WithCancel(ctx)
	var following sync.WaitGroup
	following.Go(func() { list.Follow(ctx, via) })
	return list, func() { cancel(); following.Wait() }, nil
}

// listing returns the server's line for the list, with what it can do.
func (o *Options) listing(s wire.Server) serverlist.Listing {
	e := serverlist.Listing{Server: s}
	if o.Follow != "" {
		e.Can = append(e.Can, serverlist.Editions)
	}
	if o.isGateway() {
		e.Can = append(e.Can, serverlist.Gateway)
	}
	return e
}
