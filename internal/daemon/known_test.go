package daemon

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"keystead.example/keystead/internal/knownbug"
)

func TestAStalledBackupDoesNotHoldUpOtherCommands(t *testing.T) {
	t.Parallel()
	cfg, file := newVault(t), make([]byte, 8<<20) // more than the socket takes unread
	h := newHost(t, cfg)
	check(t, h.keys.share(t.Context(), []byte("horse"), time.Hour), nil)
	rand.Read(file)
	_, err := h.vault.Attach("mail", "file", bytes.NewReader(file))
	check(t, err, nil)
	other := newClient(t, cfg, Brief, "")
	check(t, get(t, other), nil)

	var wrong error
	out := &pager{stalled: func() {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, wrong = Get.Call(ctx, other, "mail"); !errors.Is(wrong, context.DeadlineExceeded) {
			check(t, wrong, nil)
		}
	}}
	_, err = Backup.Stream(t.Context(), newClient(t, cfg, Brief, ""), None{}, Streams{Out: out})
	check(t, err, nil)
	check(t, get(t, newClient(t, cfg, Brief, "")), nil)
	knownbug.Shows(t, "H6-suspended-backup-freezes-the-daemon", wrong)
}
