package daemon

import (
	"bytes"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/testrun"
)

// lapse makes it as if the vault had gone unused for long, and the timer had fired.
func lapse(h *host) {
	h.keys.mu.Lock()
	h.keys.lastUse = time.Now().Add(-2 * time.Hour)
	h.keys.mu.Unlock()
	h.keys.autoLock()
}

// pager takes a stream, and calls stalled while the first part waits.
type pager struct {
	bytes.Buffer
	stalled func()
}

func (p *pager) Write(part []byte) (int, error) {
	if p.Len() == 0 {
		p.stalled()
	}
	return p.Buffer.Write(part)
}

func TestAStalledReaderDoesNotPutOffAutoLock(t *testing.T) {
	cfg, file := newVault(t), make([]byte, 4<<20)
	h := newHost(t, cfg)
	check(t, h.keys.share(t.Context(), []byte("horse"), time.Hour), nil)
	_, err := h.vault.Attach("mail", "file", bytes.NewReader(file))
	check(t, err, nil)
	out := &pager{stalled: func() {
		lapse(h)
		check(t, get(t, newClient(t, cfg, Brief, "")), keystead.ErrLocked)
		waitUntilLocked(t, h)
	}}
	_, err = ops.ReadAttachment.Stream(t.Context(), newClient(t, cfg, Brief, ""), ops.FileName{Path: "mail", Name: "file"}, ops.Streams{Out: out})
	if check(t, err, nil); !bytes.Equal(out.Bytes(), file) {
		t.Error("the stream was cut short")
	}
}

func TestALongCallKeepsTheKeysForItselfAlone(t *testing.T) {
	cfg := newVault(t)
	h := newHost(t, cfg)
	check(t, h.keys.share(t.Context(), []byte("horse"), time.Hour), nil)
	_, done := h.keys.use(nil, false)
	lapse(h)
	check(t, get(t, newClient(t, cfg, Brief, "")), keystead.ErrLocked)
	_, err := h.vault.Get("mail")
	check(t, err, nil)
	done()
	waitUntilLocked(t, h)
}

func TestLockWaitsForARunningCallButNotForEver(t *testing.T) {
	testrun.Long(t)
	h := newHost(t, newVault(t))
	check(t, h.keys.share(t.Context(), []byte("horse"), time.Hour), nil)
	_, done := h.keys.use(nil, false)
	defer done()
	began := time.Now()
	h.keys.lock()
	if waited := time.Since(began); waited < lockGrace {
		t.Errorf("the call lost the keys after %v", waited)
	}
	_, err := h.vault.Get("mail")
	check(t, err, keystead.ErrLocked)
}

func TestFillingAlonePutsOffAutoLockForAWorkingDay(t *testing.T) {
	cfg := newVault(t)
	h := newHost(t, cfg)
	check(t, h.keys.share(t.Context(), []byte("horse"), time.Hour), nil)
	for _, c := range []struct {
		sinceUse, sinceCall time.Duration
		putsOff             bool
	}{
		{time.Minute, maxFilling - time.Hour, true},
		{time.Minute, maxFilling, false},
		{time.Hour, time.Hour, false}, // It is locked, though the timer has yet to fire.
	} {
		used := time.Now().Add(-c.sinceUse)
		h.keys.mu.Lock()
		h.keys.lastUse, h.keys.lastCall = used, time.Now().Add(-c.sinceCall)
		h.keys.mu.Unlock()
		_, err := Filled.Call(t.Context(), newClient(t, cfg, Brief, ""), ops.None{})
		check(t, err, nil)
		h.keys.mu.Lock()
		if h.keys.lastUse.After(used) != c.putsOff {
			t.Errorf("not so: %+v", c)
		}
		h.keys.mu.Unlock()
	}
}
