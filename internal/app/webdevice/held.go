package webdevice

import (
	"context"
	"sync"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/page"
	"keystead.example/keystead/internal/host/sleep"
)

// autoLock is how long the vault stays unlocked while nobody uses it. It is the daemon's default.
const autoLock = 15 * time.Minute

// held is an open vault, and whether the page may read it.
type held struct {
	vault *keystead.Vault
	news  *page.News

	// keying is held while the vault is locked or unlocked, which can be slow.
	keying sync.Mutex

	mu      sync.Mutex
	open    context.Context // ends at the next lock, and is nil while the vault is locked
	end     context.CancelFunc
	lastUse time.Time
	timer   *time.Timer
	retired bool
}

func newHeld(vault *keystead.Vault, news *page.News, unlocked bool) *held {
	h := &held{vault: vault, news: news}
	h.timer = time.AfterFunc(autoLock, h.lockIfIdle)
	if unlocked {
		h.noteUnlocked()
	}
	h.publish()
	return h
}

// publish has the page look again.
func (h *held) publish() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open != nil && !h.retired {
		h.news.Publish(page.Event{Phase: "open"})
	} else if !h.retired {
		h.news.Publish(page.Event{Phase: "locked"})
	}
}

func (h *held) noteUnlocked() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open == nil {
		h.open, h.end = context.WithCancel(context.Background())
	}
	h.lastUse = time.Now()
	h.timer.Reset(autoLock)
}

// unlock tries a passphrase or a key, and wipes it. With again, it only checks that of a vault which is unlocked.
func (h *held) unlock(with func(*keystead.Vault, []byte) error, secret []byte, again bool) error {
	defer clear(secret)
	h.lockIfIdle()
	h.keying.Lock()
	defer h.keying.Unlock()
	if again && h.use(true) == nil {
		return keystead.ErrLocked
	}
	if err := with(h.vault, secret); err != nil {
		return err
	}
	if h.noteUnlocked(); !again {
		h.publish()
	}
	return nil
}

func (h *held) lock() {
	h.keying.Lock()
	defer h.keying.Unlock()
	h.shut()
	h.vault.Lock()
	h.publish()
}

func (h *held) shut() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.timer.Stop(); h.open != nil {
		h.end()
		h.open = nil
	}
}

// retire ends its news, and leaves the last locking to Close.
func (h *held) retire() {
	h.shut()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.retired = true
}

// lockIfIdle comes before each use too, since a browser stops the timers of a page that is out of sight.
func (h *held) lockIfIdle() {
	h.mu.Lock()
	idle := h.open != nil && sleep.Since(h.lastUse) >= autoLock
	h.mu.Unlock()
	if idle {
		h.lock()
	}
}

// use returns a context that ends at the next lock, or nil if the vault is locked. Unless it is a peek, it puts off auto-lock.
func (h *held) use(peek bool) context.Context {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open != nil && !peek {
		h.lastUse = time.Now()
		h.timer.Reset(autoLock)
	}
	return h.open
}
