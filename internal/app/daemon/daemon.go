package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
)

// Run keeps the vault open and connected until ctx ends. If passphrase is not
// nil the vault starts unlocked.
func Run(ctx context.Context, cfg Config, passphrase []byte) error {
	cfg.Role = resident
	given := lastLock(cfg)
	for ; ctx.Err() == nil; passphrase = nil {
		var h *host
		err := queue(ctx, cfg, func(conn net.Conn, w welcome) (err error) {
			if conn != nil {
				_ = conn.Close()
				if w.Role == resident {
					return ErrRunning
				}
			}
			h, err = openHost(ctx, cfg)
			return err
		})
		if lastLock(cfg) != given { // The owner locked while it waited.
			passphrase = nil
		}
		if err == nil && cfg.Opened != nil {
			if err = cfg.Opened(h.closing, h.vault); err != nil {
				_ = h.close()
			}
		}
		if err == nil {
			err = h.reside(ctx, passphrase)
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	cfg.logger().Info("stopped")
	return nil
}

// reside serves until ctx ends, or until the process that it yields to has finished.
func (h *host) reside(ctx context.Context, passphrase []byte) error {
	if passphrase != nil {
		if err := h.keys.share(ctx, passphrase, h.autoLock); err != nil {
			_ = h.close()
			return err
		}
	}
	h.vault.Connect()
	if err := h.listen(); err != nil {
		_ = h.close()
		return fmt.Errorf("%w: %w", ErrNoSocket, err)
	}
	go h.keepSocket()
	go h.keys.rest(h.closing)
	h.log.Info("ready", "dir", h.dir, "locked", h.keys.locked())
	select {
	case <-ctx.Done():
	case <-h.closing.Done():
	case <-h.vault.Done():
		// Staying would only pass for a device that syncs.
		if _, err := h.vault.Status(); h.closing.Err() == nil {
			return errors.Join(err, h.close())
		}
	}
	err := h.close()
	if conn := h.successor; conn != nil {
		h.log.Info("closed the vault while another command replaces this device's identity")
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		_, _ = io.Copy(io.Discard, conn)
		_ = conn.Close()
	}
	return err
}

// Alone runs work, which opens the vault itself, with no other process holding
// it. A daemon steps aside and comes back locked. Work is tried again if it
// fails with keystead.ErrInUse.
//
// Work that waits for a sponsor calls pairing once it holds the folder. Other
// commands then fail with ErrPairing instead of queueing.
func Alone(ctx context.Context, cfg Config, work func(pairing func()) error) error {
	cfg.Role = sole
	var held []net.Conn
	var listener *socket
	defer func() {
		listener.remove()
		for _, conn := range held {
			_ = conn.Close()
		}
	}()
	pairing := sync.OnceFunc(func() {
		if listener, _ = listen(cfg.Options.Dir); listener != nil { // without it, others queue
			go Accept(listener.Listener, cfg.logger(), turnAway)
		}
	})
	return queue(ctx, cfg, func(conn net.Conn, _ welcome) error {
		if conn != nil {
			held = append(held, conn)
		}
		return work(pairing)
	})
}

func turnAway(conn net.Conn) {
	defer conn.Close()
	_, _ = answerHello(conn, sole, func(hello) verdict { return occupied })
}
