package sim

import (
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/sync/tally"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/lab/derand"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/model"
)

// Once a sync has said that an edit is left for the others until some date, then up to that date no sync succeeds on any
// member without it, and no run ends without it. No removal, restore, renewal, recovery or change of servers is an excuse.

// ledger is what syncs have promised.
type ledger struct {
	promises []*promise
	// leftAtEnd has only `kept` and `settle` look for the edits, which tells a lost edit from a late one.
	leftAtEnd bool
	moved     bool // some device has gone to a new vault
	// deferred is the first failure that waits for the script's end.
	deferred *env.Failure
}

// promise is the word of a sync that an edit is left.
type promise struct {
	*model.Write
	until, filesUntil int64
	// copies has, for each mailbox that took the edit, how often that had lost its data by then.
	copies map[*server]int
	moved  bool // a device has taken it to a new vault
}

// noteLeft records what `sync` prints: that the device's edits which some peer lacks are left.
func (w *world) noteLeft(d *device, v tally.Verdict) {
	if v.Left == nil || !v.Left.Enough() {
		return
	}
	copies := map[*server]int{}
	for _, s := range w.servers {
		if slices.ContainsFunc(v.Left.Holders, func(m tally.Mailbox) bool { return m.Addr == s.entry.Addr }) {
			copies[s] = s.wipes
		}
	}
	for _, write := range w.model.Writes {
		if r := write.Revision; write.Value == "" || r.Author != d.ID || !d.Disk.Whole.Has(r) || w.allPeersHold(d, r) {
			continue
		}
		i := slices.IndexFunc(w.promises, func(p *promise) bool { return p.Write == write })
		if i < 0 {
			i, w.promises = len(w.promises), append(w.promises, &promise{Write: write})
			w.env.Stats["edits called left"]++
			w.env.Logf("%s calls %s=%.20s left", d.Name, write.Path, write.Value)
		}
		p := w.promises[i]
		if p.until, p.copies = max(p.until, v.LeftUntil), copies; !v.FilesWait {
			p.filesUntil = max(p.filesUntil, v.LeftUntil)
		}
	}
}

func (w *world) allPeersHold(d *device, r *model.Revision) bool {
	return !slices.ContainsFunc(d.Core.Replica.Peers.All(), func(p *replica.Peer) bool { return !w.model.Closure(p.Frontier).Has(r) })
}

// standing returns the promises whose date has not passed and whose premises hold.
func (w *world) standing() []*promise {
	if slices.ContainsFunc(w.servers, func(s *server) bool { return s.lied }) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(w.promises), func(p *promise) bool {
		return p.until <= w.env.Time().UnixMilli() || len(p.wiped()) == len(p.copies) || w.model.Thiefs[p.Revision.Author]
	})
}

// wiped returns the mailboxes that have lost their copy.
func (p *promise) wiped() (wiped []*server) {
	for s, wipes := range p.copies {
		if s.wipes > wipes {
			wiped = append(wiped, s)
		}
	}
	return wiped
}

// Unknowing ends the name of the check if a sync has no mailbox in reach, beside a copy of the author that cannot know that it is one.
// That is a known issue.
const Unknowing = "-unknowing"

// breach fails a check. A failure of that kind waits for the script's end, so that it hides no other.
func (w *world) breach(p *promise, check, what string) {
	detail := fmt.Sprintf("%s %s=%.20s of %s, which was called left", what, p.Path, p.Value, w.model.Label(p.Revision))
	if check != "left-missed" || !w.isBeyondKnowing(p) {
		env.Fail(check, "%s", detail)
	}
	if w.deferred == nil {
		w.deferred = &env.Failure{Check: check + Unknowing, Detail: detail}
	}
}

// isBeyondKnowing reports whether an edit's mailboxes are all down, and its author runs on a whole disk from before the edit.
func (w *world) isBeyondKnowing(p *promise) bool {
	for s := range p.copies {
		if !s.down {
			return false
		}
	}
	return slices.ContainsFunc(w.devices, func(d *device) bool {
		return d.running() && d.ID == p.Revision.Author && !d.Disk.Holds.Has(p.Revision) && !d.raised(findings.Restored, "", true)
	})
}

// isOut reports whether any device that still exists knows a device to be removed or suspended. Such a one is owed nothing.
func (w *world) isOut(d *device) bool {
	return d.Stolen || slices.ContainsFunc(w.devices, func(o *device) bool {
		m := w.model.RosterOf(o.Disk.Acts).Get(d.ID)
		return !o.Destroyed && m != nil && !m.Paired()
	})
}

// checkSuccess requires that a device whose sync has succeeded has all that is promised.
func (w *world) checkSuccess(d *device) {
	if w.env.Stats["syncs that succeed"]++; w.leftAtEnd || w.moved || w.isOut(d) {
		return
	}
	// A mailbox that has lost its data can pass for one that never had any, unless the device has seen it do so.
	unnoticed := func(s *server) bool {
		return !slices.ContainsFunc(d.Core.Replica.Findings.Newest(), func(f findings.Finding) bool { return f.Kind == findings.ServerReset && f.Server == s.entry.Addr })
	}
	for _, p := range w.lackedBy(d) {
		if slices.ContainsFunc(p.wiped(), unnoticed) {
			w.env.Stats["successes excused by a mailbox that lost its data unnoticed"]++
			continue
		}
		w.breach(p, "left-missed", "a sync succeeds, but "+d.Name+" lacks")
	}
}

// lackedBy returns the standing promises that are not kept on a running device.
func (w *world) lackedBy(d *device) []*promise {
	kept := w.keptBy(d)
	return slices.DeleteFunc(w.standing(), func(p *promise) bool { return slices.Contains(kept, p) })
}

// keptBy returns the standing promises whose edit a device shows, holds or has seen replaced, with any attachment.
// A locked device is judged by what it would show once unlocked.
func (w *world) keptBy(d *device) []*promise {
	standing := w.standing()
	if len(standing) == 0 {
		return nil
	}
	c, has := d.Core, w.model.WithOriginals(d.Disk.Holds)
	if d.Locked {
		c = d.unlockedCopy()
	}
	var values []string
	if state, err := c.Replica.Records(); err == nil {
		current, trash := model.Everything(state)
		values = slices.Concat(current, trash, model.Held(state, "", ""))
	}
	lacksChunk := func(h format.Hash) bool { return !d.Disk.HasChunk(h) }
	return slices.DeleteFunc(standing, func(p *promise) bool {
		w.env.Stats["left edits looked for"]++
		switch {
		case p.ReplacedIn(has):
			return false
		case p.File != nil && p.filesUntil > w.env.Time().UnixMilli() && slices.ContainsFunc(p.Revision.Chunks, lacksChunk):
			return true
		case d.Locked && has.Has(p.Revision): // While locked it cannot tell that it lacks the key.
			return false
		}
		return !slices.Contains(values, p.Value)
	})
}

// unlockedCopy opens a copy of the device's disk, and lets it do what an unlock starts.
func (d *device) unlockedCopy() *core.Core {
	cfg, disk := d.config(), d.Disk.Copy()
	random := d.w.env.Stream("inspector")
	cfg.Disk, cfg.Rand, cfg.Seal = disk, random, derand.Sealer(random)
	c := env.Must(core.Open(cfg))
	c.Replica.Unlock(d.w.model.Keys[c.Replica.ID()].Author)
	for _, write := range env.Must(c.Scheduler.Flush()).Writes {
		disk.Apply(write)
	}
	c.Replica.Written()
	return c
}
