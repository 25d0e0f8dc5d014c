// Package listcopy keeps a server's copy of the list that it is on, so that it can hand editions to devices while the publisher is down.
package listcopy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/host/publisher"
	"keystead.example/keystead/internal/host/wholefile"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// File, in a server's folder, holds the latest edition.
const File = "edition.json"

const (
	// A server asks far more often than a vault, so that few devices find it behind the publisher.
	longestWait, asksPerRefresh = 5 * time.Minute, 4
	// firstWait is for a server that has no edition yet.
	firstWait, fetchTimeout = 15 * time.Second, time.Minute
)

// Copy is the latest edition that a server has. Its methods may be called from any goroutine, but Follow only once.
type Copy struct {
	path, url string
	publisher *serverlist.List
	log       *slog.Logger
	latest    atomic.Pointer[edition]
	validator string

	mu       sync.Mutex
	watchers []chan struct{}
}

type edition struct {
	list  *serverlist.List
	offer *serverlist.Offer
}

// Open reads the copy in dir, if there is one, of the list at address, which is URL#KEY.
func Open(dir, address string, log *slog.Logger) (*Copy, error) {
	url, key, err := serverlist.ParseAddress(address)
	if err == nil && key == (wire.Key{}) {
		err = errors.New("the list's address needs the publisher's key after a #")
	}
	if err != nil {
		return nil, err
	}
	c := &Copy{path: filepath.Join(dir, File), url: url, publisher: &serverlist.List{Publisher: key}, log: log}
	data, err := os.ReadFile(c.path)
	var list *serverlist.List
	if err == nil {
		list, err = serverlist.ParseEdition(data)
	}
	if err == nil {
		err = c.take(list)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("the stored server list is not used, and will be fetched again", "error", err)
	}
	return c, nil
}

// List returns the edition, or nil. The caller must not change it. It may require features that this release lacks.
func (c *Copy) List() *serverlist.List {
	if e := c.latest.Load(); e != nil {
		return e.list
	}
	return nil
}

// Answer returns what a device with an outline is sent, which may be nothing.
func (c *Copy) Answer(outline []byte) []byte {
	if e := c.latest.Load(); e != nil && e.offer != nil {
		return e.offer.Answer(outline)
	}
	return nil
}

func (c *Copy) take(list *serverlist.List) error {
	if !list.SamePublisher(c.publisher) {
		return serverlist.ErrPublisher
	}
	if err := list.MayReplace(c.List()); err != nil {
		return err
	}
	e := &edition{list: list}
	if !list.HasToken() { // Not everybody whom this server admits may know the others' tokens.
		e.offer = list.Offer()
	}
	c.latest.Store(e)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range c.watchers {
		if len(w) == 0 {
			w <- struct{}{}
		}
	}
	return nil
}

// Watch returns a channel that is ready at first, and after each new edition.
func (c *Copy) Watch() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := make(chan struct{}, 1)
	w <- struct{}{}
	c.watchers = append(c.watchers, w)
	return w
}

// Follow fetches editions until ctx ends.
func (c *Copy) Follow(ctx context.Context, via http.RoundTripper) {
	for failing := false; ; {
		err := c.fetch(ctx, via)
		if err != nil && !failing && ctx.Err() == nil {
			c.log.Warn("cannot get the latest server list", "error", err)
		}
		wait := firstWait
		if failing = err != nil; c.List() != nil {
			wait = min(c.List().RefreshEvery()/asksPerRefresh, longestWait)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait - rand.N(wait/4)):
		}
	}
}

func (c *Copy) fetch(ctx context.Context, via http.RoundTripper) error {
	urls := []string{c.url}
	if list := c.List(); list != nil && list.URL != "" {
		urls = slices.Compact([]string{list.URL, c.url})
	}
	list, validator, err := publisher.FetchAny(ctx, via, urls, c.validator, fetchTimeout)
	if list == nil {
		return err
	}
	if err := c.take(list); err != nil {
		return err
	}
	err = wholefile.Write(c.path, os.Rename, func(f *os.File) error {
		_, err := f.Write(list.Marshal())
		return err
	})
	if err != nil {
		return fmt.Errorf("store it: %w", err)
	}
	c.validator = validator
	return nil
}
