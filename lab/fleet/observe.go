package fleet

import (
	"context"
	"encoding/hex"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/lab/record"
)

// This file turns what a device stores, shows and logs into events of the record.

func short(hexID string) record.Hash {
	id, _ := hex.DecodeString(hexID) // nonsense gives a hash that matches nothing
	return record.Short(id)
}

func ref(r labhook.Ref) record.Ref {
	return record.Ref{Author: record.Short(r.Author[:]), Seq: r.Seq, Hash: record.Short(r.Hash[:])}
}

func each[T, U any](in []T, f func(T) U) (out []U) {
	for _, v := range in {
		out = append(out, f(v))
	}
	return out
}

func refs(in []labhook.Ref) []record.Ref { return each(in, ref) }

func hashes(in []format.Hash) []record.Hash {
	return each(in, func(h format.Hash) record.Hash { return record.Short(h[:]) })
}

func (s *session) key() record.Hash {
	status, _ := s.Status() // fails only once closed
	for _, d := range status.Devices {
		if d.Self {
			return short(d.ID)
		}
	}
	return record.Hash{}
}

func (d *device) committed(c labhook.Commit) {
	d.noteSizes(d.node, c.StatementBytes, c.StateBytes)
	event := &record.Commit{
		Revisions: each(c.Revisions, func(r labhook.Stored) record.Revision {
			return record.Revision{Ref: ref(r.Ref), Kind: r.Kind, Parents: refs(r.Parents), Chunks: hashes(r.Chunks), Size: r.Size}
		}),
		Exchanges: each(c.Exchanges, func(e labhook.Exchange) record.Exchange {
			return record.Exchange{Peer: record.Short(e.Peer[:]), Theirs: refs(e.Theirs), Ours: refs(e.Ours)}
		}),
		Chunks: hashes(c.Chunks), Frontier: refs(c.Frontier),
	}
	switch {
	case len(c.Revisions)+len(c.Chunks) > 0:
		d.log.addDurably(d.node, event)
	case len(c.Exchanges)+len(c.Frontier) > 0:
		d.log.add(d.node, event)
	}
}

// beginWatching records what the device shows, for as long as the session lasts.
// Asking for its status waits for the vault's lock, so that has a goroutine of
// its own, and a busy vault's findings are still timed when they are shown.
func (d *device) beginWatching(s *session) {
	s.queue.Store(new(s.Events(context.WithoutCancel(s.ctx)))) // Steps are recorded until the vault closes.
	events, changed := s.Events(s.ctx), make(chan struct{}, 1)
	go d.watchStatus(s, changed)
	go func() {
		defer close(changed)
		for e := range events {
			if e.Kind == keystead.Found {
				d.noteFinding(e.Finding)
			} else if e.Kind == keystead.StatusChanged && len(changed) == 0 && d.watchesStatus() {
				changed <- struct{}{}
			}
		}
	}()
}

// notePublished records the findings that an app could now read. It runs within the step, and so has
// a queue of its own: in a crowd, a goroutine that reads one may wait seconds behind those of other devices.
func (d *device) notePublished(s *session) {
	at := d.log.now()
	for queue := s.queue.Load(); queue != nil && len(*queue) > 0; {
		if e := <-*queue; e.Kind == keystead.Found {
			d.log.addAt(at, d.node, &record.Published{Kind: e.Finding.Kind, Devices: each(e.Finding.DeviceIDs, short)})
		}
	}
}

func (d *device) watchStatus(s *session, changed <-chan struct{}) {
	for _, f := range s.Findings() {
		if !f.Acknowledged { // those of seeding are
			d.noteFinding(&f)
		}
	}
	every := min(max(d.End()/6, 5*time.Second), time.Minute)
	sample := time.NewTimer(rand.N(every))
	defer sample.Stop()
	for open := true; open; {
		d.noteSynced(s)
		d.noteWithdrawn(s)
		select {
		case <-sample.C:
			d.noteClaims(s)
			sample.Reset(every)
		case _, open = <-changed:
		}
	}
}

// repeat tells one occurrence of a finding from the next. Counts alone begin again on a restored disk.
type repeat struct {
	count int
	at    int64
}

func (d *device) noteFinding(f *keystead.Finding) {
	d.mu.Lock()
	latest := repeat{f.Count, f.Last.UnixMilli()}
	known := d.findings[f.ID] == latest
	if d.findings[f.ID] = latest; f.Kind == "stale" {
		d.warnings[f.ID] = latest
	}
	d.mu.Unlock()
	if !known {
		d.log.add(d.node, &record.Finding{Kind: f.Kind, Devices: each(f.DeviceIDs, short), Server: d.serverAt[f.Server]})
	}
}

// noteWithdrawn records the warnings of silent peers that the device has taken back.
func (d *device) noteWithdrawn(s *session) {
	d.mu.Lock()
	standing := maps.Clone(d.warnings)
	d.mu.Unlock()
	if len(standing) == 0 {
		return
	}
	asked := d.log.now()
	for _, f := range s.Findings() {
		was, stood := standing[f.ID]
		if !stood || !f.Resolved {
			continue
		}
		d.mu.Lock()
		if d.warnings[f.ID] == was {
			delete(d.warnings, f.ID)
			delete(d.findings, f.ID) // A crash can undo a withdrawal, and the warning is then recorded again.
		}
		d.mu.Unlock()
		d.log.addAt(asked, d.node, &record.Withdrawn{Peer: short(f.DeviceIDs[0])})
	}
}

// watchesStatus reports whether a change of status can matter. An edit that is listed
// only afterwards is looked at by whoever lists it.
func (d *device) watchesStatus() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.unsynced)+len(d.warnings) > 0
}

// noteSynced records the edits that the device has begun to show as synced.
func (d *device) noteSynced(s *session) {
	d.mu.Lock()
	waiting := slices.Collect(maps.Keys(d.unsynced))
	d.mu.Unlock()
	for _, e := range waiting {
		if !s.Synced(e) {
			continue
		}
		d.mu.Lock()
		first := d.unsynced[e]
		delete(d.unsynced, e)
		d.mu.Unlock()
		if first {
			d.log.addDurably(d.node, &record.Synced{Revision: short(string(e))})
		}
	}
}

// recallUnsynced resumes the watch on edits that were saved before the machine lost power.
func (d *device) recallUnsynced(stored []labhook.Stored) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range stored {
		if d.past.unsynced[record.Short(r.Hash[:])] {
			d.unsynced[keystead.Edit(r.Hash.String())] = true
		}
	}
	clear(d.past.unsynced)
}

func (d *device) noteClaims(s *session) {
	if d.brief(d.node) {
		return
	}
	_ = s.hooks.Inside.View(func(any) error { return nil }) // A step that is due is the device's own work.
	defer d.meter.forLab()()
	asked := d.log.now()
	before := d.plan.Offset(asked)
	status, err := s.Status()
	at := d.log.now()
	if err != nil || d.plan.Offset(at) != before {
		return
	}
	now, event := time.Now().Add(before), &record.Current{Took: at - asked}
	for _, peer := range status.Devices {
		if peer.Current && !peer.Self {
			var heard time.Time
			if peer.LastHeard != nil {
				heard = *peer.LastHeard
			}
			event.Claims = append(event.Claims, record.Claim{Peer: short(peer.ID), Age: now.Round(0).Sub(heard)})
		}
	}
	if len(event.Claims) > 0 {
		d.log.addAt(at, d.node, event)
	}
}

// noteLinks records whom the device talks to, if that has changed.
func (d *device) noteLinks(now time.Duration, scratch *record.Links) {
	if !d.plan.Awake(max(now, 0)) && d.sponsoring.Load() == 0 {
		return
	}
	// A record in brief names only the servers that the device starts the run with.
	if d.brief(d.node) && (now < -time.Second || len(d.shownLinks.Want) > 0) {
		return
	}
	if d.net.links(now, scratch); !slices.Equal(scratch.Want, d.shownLinks.Want) || !slices.Equal(scratch.Up, d.shownLinks.Up) {
		d.shownLinks = record.Links{Want: slices.Clone(scratch.Want), Up: slices.Clone(scratch.Up)}
		d.log.add(d.node, new(d.shownLinks))
	}
}

// deviceLog is the device's log. It keeps rejections and dropped servers, and ignores the rest.
type deviceLog struct {
	*device
	attrs []slog.Attr
}

func (deviceLog) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }
func (l deviceLog) WithGroup(string) slog.Handler                  { return l }

func (l deviceLog) WithAttrs(attrs []slog.Attr) slog.Handler {
	return deviceLog{l.device, slices.Concat(l.attrs, attrs)}
}

func (l deviceLog) Handle(_ context.Context, line slog.Record) error {
	rejected := line.Message == "rejected"
	if !rejected && line.Message != "path down" {
		return nil
	}
	var complaint record.Complaint
	count, size := 1, len(line.Message)
	line.AddAttrs(l.attrs...)
	line.Attrs(func(a slog.Attr) bool {
		text := a.Value.String()
		size += len(a.Key) + len("=") + len(text)
		switch {
		case a.Key == "path" || a.Key == "addr":
			complaint.Server = l.serverAt[text]
		case a.Key == "reason" || a.Key == "error":
			complaint.Reason = text
		case a.Key == "count" && a.Value.Kind() == slog.KindInt64:
			count = int(a.Value.Int64())
		}
		return true
	})
	if rejected {
		l.logged.Add(int64(size))
		l.log.add(l.node, &record.Rejected{From: complaint.Server, Count: count})
	}
	complaint.Dropped = !rejected && strings.HasPrefix(complaint.Reason, "dropped")
	if complaint.Server.IsServer() && (rejected || complaint.Dropped) {
		l.log.add(l.node, &complaint)
	}
	return nil
}
