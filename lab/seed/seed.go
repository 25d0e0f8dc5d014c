// Package seed makes the folders of a paired, synced vault without a network. It
// drives the real core, and gives the same bytes wherever it runs, so machines that
// each hold some of a vault's devices need not talk to each other.
package seed

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/lab/derand"
)

// batchBytes is how much is imported, or written to a store, at a time.
const batchBytes = 16 << 20

type device struct {
	disk disk
	*core.Core
	err error
}

func (d *device) flush(err error) {
	if d.err = errors.Join(d.err, err); d.err != nil {
		return
	}
	d.Scheduler.Settle()
	var out core.Output
	if out, d.err = d.Scheduler.Flush(); d.err == nil {
		d.err = d.disk.apply(out.Writes)
	}
}

// tell carries a bundle from d to others.
func (d *device) tell(others ...*device) {
	d.Replica.Restate()
	d.flush(nil)
	d.flush(d.Scheduler.Bundle(false, func(envelope []byte) error {
		for _, o := range others {
			o.flush(o.Scheduler.Unbundle(envelope))
		}
		return nil
	}))
}

// Vault makes one device for each name, all holding entries as of the time at, and
// writes those whose dir is not empty. Their passphrase hashing is cheap. Memory holds the
// records' fields, as an unlocked device's does, but only a few attachments at a time.
func Vault(secret [32]byte, at time.Time, dirs, names []string, passphrase, servers []byte, entries iter.Seq[keystead.Entry]) (err error) {
	values := &pool{dir: filepath.Dir(slices.Max(dirs)), values: map[[sha256.Size]byte]value{}}
	defer func() { err = errors.Join(err, values.close()) }()
	random := rand.NewChaCha8(secret)
	devices := make([]*device, len(names))
	var founder *device
	for i, name := range names {
		d, keys := &device{disk: disk{pool: values}}, crypt.NewDevice(random, name)
		wrapped := keys.Author.Wrap(random, passphrase, crypt.CheapCost)
		config := core.Config{
			Disk: &d.disk, Wall: func() time.Time { return at }, Mono: func() time.Duration { return 0 },
			Rand: random, Seal: derand.Sealer(random),
		}
		if devices[i] = d; i == 0 {
			founder = d
			d.Core, d.err = core.Create(config, keys, wrapped, crypt.PaperDevice(crypt.NewSecret(random)).Identity, servers)
		} else if d.err = founder.Replica.Admit(keys.Identity, keys.Consent(founder.Replica.Vault().Hint(), format.Hash{})); d.err == nil {
			var welcome []byte
			if welcome, d.err = founder.Replica.Letters.Welcome(keys.Identity.ID()); d.err == nil {
				d.Core, d.err = core.Join(config, keys, wrapped, founder.Replica.Vault().Hint(), welcome)
			}
		}
		if d.flush(nil); d.err != nil {
			return d.err
		}
	}
	var batch []keystead.Entry
	size := 0
	for e := range entries {
		if batch, size = append(batch, e), size+sizeOf(e); size >= batchBytes {
			founder.flush(fill(founder.Core, at, random, batch))
			batch, size = nil, 0
		}
	}
	founder.flush(fill(founder.Core, at, random, batch))
	if others := devices[1:]; len(others) > 0 {
		// Twice round, so that every device has echoed every other.
		for range 2 {
			founder.tell(others...)
			for _, d := range others {
				d.tell(founder)
			}
		}
		founder.tell(others...)
	}
	for i, d := range devices {
		for _, f := range d.Replica.Findings.Newest() {
			d.flush(d.Replica.Findings.Acknowledge(f.ID))
		}
		if d.err == nil && dirs[i] != "" {
			d.err = d.write(dirs[i])
		}
		if d.err != nil {
			return fmt.Errorf("seeding %s: %w", names[i], d.err)
		}
	}
	return nil
}

func sizeOf(e keystead.Entry) (size int) {
	for _, value := range e.Fields {
		size += len(value)
	}
	for _, f := range e.Files {
		size += len(f.Data)
	}
	return size
}

func fill(c *core.Core, at time.Time, random *rand.ChaCha8, entries []keystead.Entry) error {
	in := make([]transfer.Entry, len(entries))
	for i, e := range entries {
		in[i] = transfer.Entry{Path: e.Path, Fields: e.Fields}
		for _, f := range e.Files {
			file, err := codec.Seal(bytes.NewReader(f.Data), random, func(chunk []byte) error { c.Replica.Wanted.PutChunk(chunk); return nil })
			if err != nil {
				return err
			}
			in[i].Files = append(in[i].Files, transfer.NamedFile{Name: f.Name, File: file})
		}
	}
	state, err := c.Replica.Records()
	if err != nil {
		return err
	}
	draft, _, err := transfer.Import(state, at.UnixMilli(), random, in)
	if err != nil {
		return err
	}
	_, err = c.Replica.Save(draft)
	return err
}

func (d *device) write(dir string) error {
	folder, err := store.Lock(dir, true)
	if err != nil {
		return err
	}
	s, err := folder.Stage()
	if err == nil {
		if err = d.copyTo(s); err == nil {
			err = s.Install()
		}
		err = errors.Join(err, s.Close())
	}
	return errors.Join(err, folder.Unlock())
}

func (d *device) copyTo(s *store.Store) error {
	var batch []kv.Write
	size := 0
	for t := range kv.NumTables {
		err := d.disk.Scan(t, func(key, value []byte) (err error) {
			if size >= batchBytes {
				err = s.Commit(batch)
				batch, size = nil, 0
			}
			batch, size = append(batch, kv.Write{Table: t, Key: key, Value: value}), size+len(value)
			return err
		})
		if err != nil {
			return err
		}
	}
	return s.Commit(batch)
}
