package fleet

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/workload"
)

// inspect reopens the device's store, with no network, and records what it holds.
func (d *device) inspect(ctx context.Context) {
	if d.plan.Wiped != workload.Never {
		return
	}
	final, err := d.readFinal(ctx)
	switch {
	case errors.Is(err, keystead.ErrNoVault) && d.plan.Sponsor >= 0 && !d.paired:
	case err != nil:
		d.log.add(d.node, &record.Exit{Reason: "its store could not be read afterwards: " + err.Error()})
	default:
		d.log.add(d.node, final)
	}
}

func (d *device) readFinal(ctx context.Context) (*record.Final, error) {
	final := &record.Final{LogSize: int(d.logged.Load())}
	hooks := &labhook.Hooks{NoSync: true, OnOpen: func(c labhook.Commit) { final.Frontier = refs(c.Frontier) }}
	v, err := keystead.Open(labhook.With(ctx, hooks), d.options())
	if err != nil {
		return nil, err
	}
	defer v.Close()
	status, err := v.Status()
	if err != nil {
		return nil, err
	}
	final.Head, final.MissingChunks = short(status.Head), status.MissingChunks
	if err := v.Unlock(passphrase); err != nil {
		return nil, err
	}
	r := reading{Vault: v, final: final, attached: d.attached}
	err = errors.Join(r.records(d.Vaults[d.plan.Vault].Total), r.undecided())
	if errors.Is(err, keystead.ErrJoining) {
		err = nil // it shows no records, which is judged like any other contents
	}
	return final, err
}

// reading fills in a Final through the library's public API.
type reading struct {
	*keystead.Vault
	final    *record.Final
	attached func(name string) record.Hash
}

// recordKey drops the suffix that a record gets if another takes its path.
func recordKey(path string) record.Hash {
	return record.Digest(path[:min(len(path), len(recordPath(0)))])
}

func (r reading) note(path, field string, value record.Hash, state record.State) {
	write := record.Write{Field: record.Digest(field), Value: value}
	r.final.Values = append(r.final.Values, record.Value{Record: recordKey(path), Write: write, State: state})
}

func (r reading) records(total int) error {
	list, err := r.List(true)
	if err != nil {
		return err
	}
	contents, live := sha256.New(), map[record.Hash]bool{}
	for _, item := range list {
		fmt.Fprintln(contents, item.ID, item.Path, item.Trashed, item.Conflicts)
		if item.Trashed {
			continue
		}
		live[recordKey(item.Path)] = true
		if err := r.record(item.Path, contents); err != nil {
			return fmt.Errorf("%s: %w", item.Path, err)
		}
	}
	r.final.Contents = record.Short(contents.Sum(nil))
	for i := range total {
		if key := recordKey(recordPath(i)); !live[key] {
			r.final.Deleted = append(r.final.Deleted, key)
		}
	}
	return nil
}

func (r reading) record(path string, contents io.Writer) error {
	item, err := r.Get(path)
	if err != nil {
		return err
	}
	for _, field := range slices.Sorted(maps.Keys(item.Fields)) {
		value := item.Fields[field]
		if fmt.Fprintln(contents, field, len(value), value); strings.HasPrefix(value, editMark) {
			r.note(path, field, record.Digest(value), record.Shown)
		}
	}
	for _, file := range item.Attachments {
		var data bytes.Buffer
		if err := r.ReadAttachment(path, file.Name, &data); err != nil {
			fmt.Fprintln(contents, file.Name, "unreadable")
			// After any other failure it is absent from Values, so it counts as lost.
			if errors.Is(err, keystead.ErrIncomplete) && strings.HasPrefix(file.Name, editMark) {
				r.note(path, file.Name, r.attached(file.Name), record.Awaited)
			}
			continue
		}
		digest := fileDigest(file.Name, data.Bytes())
		if fmt.Fprintln(contents, digest); strings.HasPrefix(file.Name, editMark) {
			r.note(path, file.Name, digest, record.Shown)
		}
	}
	return nil
}

// undecided notes the values that wait for the owner.
func (r reading) undecided() error {
	conflicts, err := r.Conflicts()
	if err != nil {
		return err
	}
	for _, c := range conflicts {
		for _, v := range c.Values {
			if !v.Current && strings.HasPrefix(v.Value, editMark) {
				r.note(c.Path, c.Field, record.Digest(v.Value), record.Conflicting)
			}
		}
	}
	held, err := r.Held()
	for _, v := range held {
		field, value := v.Field, record.Digest(v.Value)
		// A held file is listed by name, and cannot be read until it is chosen.
		if name, ok := strings.CutPrefix(v.Field, "@file/"); ok {
			field, value = name, r.attached(name)
		}
		r.note(v.Path, field, value, record.Held)
	}
	return err
}
