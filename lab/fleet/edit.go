package fleet

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/lab/person"
	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/workload"
)

const (
	// unlockAhead is how long before an edit its owner unlocks the vault. A
	// fleet's vaults do not all fit in memory unlocked.
	unlockAhead = 1500 * time.Millisecond
	// lastCall is how far into the settling an overdue edit may still begin. The
	// rest of that time is the devices', to converge in.
	lastCall = workload.Settle / 2
	// editMark starts every value and file name that an edit writes, and no seeded one.
	editMark = "edit-"
	// passwordBytes is the part of a record's size that is its password.
	passwordBytes = 24
)

func recordPath(i int) string { return fmt.Sprintf("site-%06d", i) }

func randomBytes(source *rand.ChaCha8, n int) []byte {
	b := make([]byte, n)
	_, _ = source.Read(b) // never fails
	return b
}

// randomText pads prefix to n bytes.
func randomText(source *rand.ChaCha8, prefix string, n int) string {
	return prefix + base64.RawStdEncoding.EncodeToString(randomBytes(source, max(0, n-len(prefix))*3/4))
}

// fields draws a record whose values all begin with prefix. An update is one field, so that concurrent edits both merge and conflict.
func (w *worker) fields(source *rand.ChaCha8, prefix string, size int, update bool) map[string]string {
	if !w.Realistic {
		fields := randomFields(source, prefix, size)
		if update {
			delete(fields, []string{"password", "notes"}[source.Uint64()%2])
		}
		return fields
	}
	fields := person.New(source.Uint64()).Login().Set
	if update {
		field := []string{"password", "password", "password", "username"}[source.Uint64()%4]
		fields = map[string]string{field: fields[field]}
	}
	for field, value := range fields {
		fields[field] = prefix + value
	}
	return fields
}

func randomFields(source *rand.ChaCha8, prefix string, size int) map[string]string {
	return map[string]string{
		"password": randomText(source, prefix, min(size, passwordBytes)),
		"notes":    randomText(source, prefix, max(1+len(prefix), size-passwordBytes)),
	}
}

// makeEdits saves each of the device's edits when it is due.
func (d *device) makeEdits(ctx context.Context) {
	var unlocked *session
	release := func() {}
	defer func() { release() }()
	prepare := func(s *session) {
		if s != unlocked {
			defer d.meter.forLab()()
			release()
			unlocked = s
			release, _ = s.unlock()         // the edit will fail, and say why
			_, _ = s.History(recordPath(0)) // This merges the vault. A first Get would leave that to the edit.
		}
	}
	resumed := d.log.now()
	for _, i := range d.plan.Edits {
		e := &d.Edits[i]
		if d.share.Resume && e.Due < resumed {
			continue
		}
		if d.log.now() > d.Duration.D()+lastCall {
			d.unmade.Add(1) // and not recorded, since the device was never asked
			continue
		}
		if e.Due-d.log.now() > 2*unlockAhead {
			release()
			unlocked, release = nil, func() {}
		}
		if s := d.usable(ctx, e.Due-unlockAhead); s != nil {
			prepare(s)
		}
		save, early := d.compose(i), d.log.now() < e.Due
		if !d.log.wait(ctx, e.Due) {
			return
		}
		if early {
			d.noteLate(d.log.now() - e.Due)
		}
		if s := d.usable(ctx, e.Due); s != nil {
			prepare(s)
			d.edit(s, e, save)
		} else {
			d.log.add(d.node, &record.Edit{Due: e.Due, Error: "the device was not running"})
		}
	}
}

// usable returns the device's program at time t, or nil if it is not about to run.
// On a busy machine a kill comes later than planned, and until then the device takes edits.
func (d *device) usable(ctx context.Context, t time.Duration) *session {
	const restart = 5 * time.Second
	if !d.log.wait(ctx, t) || d.plan.Down(d.log.now()) && d.killed.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, restart)
	defer cancel()
	return d.running(ctx)
}

// A saver makes one edit to the record at path, and describes it in event.
type saver func(s *session, path string, event *record.Edit) (keystead.Edit, error)

// compose makes up an edit's contents ahead of time.
func (d *device) compose(i int) saver {
	e, name := &d.Edits[i], fmt.Sprint(editMark, i, "-")
	source := rand.NewChaCha8(d.Secret("edit", i))
	switch e.Kind {
	case workload.Delete:
		return func(s *session, path string, event *record.Edit) (keystead.Edit, error) {
			event.Delete = true
			return s.Delete(path)
		}
	case workload.Attach:
		data := randomBytes(source, e.Bytes)
		write := record.Write{Field: record.Digest(name), Value: fileDigest(name, data)}
		return func(s *session, path string, event *record.Edit) (keystead.Edit, error) {
			event.Class, event.Writes, event.AttachedBytes = record.Attachment, []record.Write{write}, len(data)
			return s.Attach(path, name, bytes.NewReader(data))
		}
	}
	fields := d.fields(source, name, e.Bytes, e.Kind == workload.Update)
	return func(s *session, path string, event *record.Edit) (keystead.Edit, error) {
		for field, value := range fields {
			event.Writes = append(event.Writes, record.Write{Field: record.Digest(field), Value: record.Digest(value)})
		}
		return s.Put(keystead.Change{Path: path, Set: fields})
	}
}

// fileDigest includes the name, which makes even an empty file's value unique.
func fileDigest(name string, data []byte) record.Hash {
	return record.Digest(name + record.Digest(data).String())
}

// attached returns the digest of the file that an edit attached under this name.
func (w *worker) attached(name string) record.Hash {
	var i int
	if _, err := fmt.Sscanf(name, editMark+"%d-", &i); err != nil || i < 0 || i >= len(w.Edits) {
		return record.Hash{}
	}
	return fileDigest(name, randomBytes(rand.NewChaCha8(w.Secret("edit", i)), w.Edits[i].Bytes))
}

func (d *device) edit(s *session, e *workload.Edit, save saver) {
	event := &record.Edit{Due: e.Due}
	if e.Burst {
		event.Class = record.Burst
	}
	path, err := d.choose(s, e)
	var saved keystead.Edit
	if err == nil {
		saved, err = save(s, path, event)
	}
	if event.Record = record.Digest(path); err != nil {
		event.Error = err.Error()
		d.log.add(d.node, event)
		return
	}
	event.Revision = short(string(saved))
	d.log.addDurably(d.node, event)
	d.edits.Add(1)
	d.mu.Lock()
	d.unsynced[saved] = true
	d.mu.Unlock()
	if s.Synced(saved) { // too quickly for watch to have known of it
		d.noteSynced(s)
	}
}

// choose finds the record to edit: the planned one, or the next that this device shows.
func (d *device) choose(s *session, e *workload.Edit) (string, error) {
	if e.Kind == workload.Create {
		return recordPath(e.Record), nil
	}
	total := d.Vaults[d.plan.Vault].Total
	for i := range total {
		n := (e.Record + i) % total
		if r, err := s.Get(recordPath(n)); !errors.Is(err, keystead.ErrNotFound) {
			return r.Path, err
		}
	}
	return "", errors.New("the device shows no record to change")
}
