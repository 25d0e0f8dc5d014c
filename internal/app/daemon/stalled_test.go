package daemon

import (
	"bytes"
	"context"
	"crypto/rand"
	"testing"
	"time"

	"keystead.example/keystead/internal/app/ops"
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

	out := &pager{stalled: func() {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := ops.Get.Call(ctx, other, "mail")
		check(t, err, nil)
		_, err = Lock.Call(ctx, other, ops.None{})
		check(t, err, nil)
	}}
	_, err = ops.Backup.Stream(t.Context(), newClient(t, cfg, Brief, ""), ops.None{}, ops.Streams{Out: out})
	check(t, err, nil)
}
