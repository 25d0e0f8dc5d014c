package mailload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/lab/gauge"
)

// seed returns a mailbox's folder in which each slot has counter 1. It checks
// in through the real mailbox, without sockets.
func seed(ctx context.Context, parent string, boxes []box) (string, error) {
	dir := filepath.Join(parent, fmt.Sprint("seeded-with-edits-", len(boxes)))
	if _, err := os.Stat(dir); err == nil {
		return dir, nil
	}
	partial, err := os.MkdirTemp(parent, "seeding-")
	if err != nil {
		return "", err
	}
	key, err := server.LoadKey(partial)
	if err != nil {
		return "", err
	}
	service, err := mailbox.Open(mailbox.Config{Dir: partial, Key: key})
	if err != nil {
		return "", err
	}
	err = gauge.Each(ctx, len(boxes)*slotsPerBox, 256, func(i int) error {
		b, slot := &boxes[i%len(boxes)], i/len(boxes)
		request := &wire.CheckIn{Slot: wire.NewSlot(b.key(slot), b.name(), 1, b.head(slot, 1))}
		if slot == 0 {
			request.Keep, request.Upload = []wire.PartID{b.edit().ID}, []wire.Part{b.edit()}
		}
		if r, refused := service.Serve(gauge.Seeder{Box: b.name()}, request).(*wire.Refusal); refused {
			return fmt.Errorf("seeding was refused with code %d; is the disk full?", r.Code)
		}
		return nil
	})
	if err = errors.Join(err, service.Close()); err != nil {
		return "", errors.Join(err, os.RemoveAll(partial))
	}
	return dir, os.Rename(partial, dir)
}

// copyDurably syncs the copy, or the mailbox's own fsyncs would pay for it.
func copyDurably(to, from string) error {
	if err := os.CopyFS(to, os.DirFS(from)); err != nil {
		return err
	}
	return filepath.WalkDir(to, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		f, err := os.Open(path) //nolint:gosec // A folder that only this run uses.
		if err != nil {
			return err
		}
		return errors.Join(f.Sync(), f.Close())
	})
}
