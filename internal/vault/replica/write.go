package replica

import (
	"cmp"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/compaction"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// writer is who signs a new revision: this device, or during a recovery the paper key.
type writer struct {
	id     format.DeviceID
	link   *crypt.Link
	author *crypt.Author
}

func (r *Replica) asSelf() writer { return writer{r.local.ID, r.link, r.author} }

// write completes, signs and stores a new revision.
func (r *Replica) write(w writer, h format.Header, body []byte) (*format.Revision, error) {
	h.Author, h.Seq, h.Time = w.id, r.local.Graph.Top(w.id)+1, r.local.Wall
	if h.Kind != format.Checkpoint { // A checkpoint's parents are what it stands for.
		h.Parents = r.local.Graph.Frontier()
	}
	if tips := r.local.Graph.Tips(w.id); len(tips) == 1 && h.Kind != format.Checkpoint {
		if last := r.local.Graph.Get(tips[0].Hash); last != nil && last.Local {
			h.Parents = slices.DeleteFunc(h.Parents, func(t format.Ref) bool {
				n := r.local.Graph.Get(t.Hash)
				return n == nil || n.Pos < last.Pos
			})
		}
	}
	rev, err := r.signed(w, h, body)
	if err != nil {
		return nil, err
	}
	r.findings.WhileSigning(rev, func() { err = r.attach(rev, true) })
	return rev, err
}

// signed signs a revision that has its number and its parents.
func (r *Replica) signed(w writer, h format.Header, body []byte) (*format.Revision, error) {
	if h.Kind != format.Checkpoint {
		h.Parents = r.trust.WithoutRetired(h.Parents)
	}
	sign := w.link.Sign
	if !h.ByLinkKey() {
		sign = w.author.Sign
	}
	rev := format.NewRevision(r.self.Vault, h, body, sign)
	// What no peer would accept must not enter this device's chain.
	if _, err := format.ParseRevision(r.self.Vault, rev.Raw); err != nil {
		return nil, err
	}
	if !r.trust.MaySign(rev) {
		return nil, trust.ErrAllowance
	}
	return rev, nil
}

// writable says why this device cannot sign with its author key now.
func (r *Replica) writable() error {
	r.Tick()
	switch {
	case r.local.Left:
		return local.ErrLeft
	case r.local.Locked:
		return local.ErrLocked
	case !r.trust.Self().Paired():
		return local.ErrNotPaired
	case r.state.Joining != nil:
		return local.ErrJoining
	}
	return r.tx.Err()
}

// changeable is writable for the owner's edits and pairings, which could cross the removal of a device that retires.
func (r *Replica) changeable() error {
	if err := r.writable(); err != nil || !r.Retiring() {
		return err
	}
	return ErrRetiring
}

// Save stores a draft as revisions of this device, and returns the hash of the last.
func (r *Replica) Save(draft records.Draft) (format.Hash, error) {
	if len(draft.Bodies) > 0 && r.Retiring() {
		return format.Hash{}, r.changeable()
	}
	return r.save(draft)
}

// save is also for upkeep, which must not fail.
func (r *Replica) save(draft records.Draft) (format.Hash, error) {
	for _, b := range draft.Bodies {
		if slices.ContainsFunc(b.Chunks, func(h format.Hash) bool { return !r.chunks.Knows(h) }) {
			return format.Hash{}, errors.New("the attachment's contents are no longer on this device")
		}
	}
	if len(draft.Bodies) > 0 && !draft.Purges && !draft.Leaves && !draft.Stays && r.summaries.IsNearlyTooLarge() {
		return format.Hash{}, compaction.ErrFull
	}
	if _, stranded := r.strandedEnd(); stranded && draft.Purges {
		return format.Hash{}, errPurgeBeforeRefill
	}
	last, err := r.saveAs(draft, nil)
	if err == nil && draft.Holds > 0 { // A locked device cannot tell from the edits that they are held.
		brought := format.Brought{Author: r.local.ID, Name: r.Self().Name, Edits: uint32(draft.Holds), Held: uint32(draft.Holds)}
		_, err = r.sign(format.Header{Kind: format.HandOver, Op: &format.Op{Brought: []format.Brought{brought}}})
	}
	return last, err
}

func (r *Replica) saveAs(draft records.Draft, op *format.Op) (last format.Hash, err error) {
	if err := r.writable(); err != nil || len(draft.Bodies) == 0 {
		return last, err
	}
	if r.writeKey == nil {
		if err := r.shareKeys(true); err != nil {
			return last, err
		}
	}
	if r.current.Merged() {
		_, _, held := r.current.State().Counts()
		r.tx.MarkIf(held > 0, txn.Upkeep)                          // This may settle the last of them.
		r.tx.MarkIf(len(r.current.State().Void()) > 0, txn.Upkeep) // A device that only syncs does not merge, and so cannot sweep.
	}
	if lost := r.wanted.MissingAmong(draft.GivesUp); draft.Leaves || draft.Stays || len(lost) > 0 {
		op = new(*cmp.Or(op, &format.Op{}))
		op.Leaves, op.Stays, op.GivesUp = draft.Leaves, draft.Stays, lost
	}
	for i, b := range draft.Bodies {
		h := format.Header{Kind: format.Edit, Chunks: b.Chunks, Op: op}
		if len(draft.Bodies) > 1 {
			h.Op = new(*cmp.Or(op, &format.Op{}))
			h.Op.More, h.Op.Continues = h.Op.More || i < len(draft.Bodies)-1, h.Op.Continues || i > 0
		}
		var listed []crypt.Span
		if len(draft.Bodies)*format.MaxBody <= records.MostCompressed {
			listed = records.ListedInBody(b.Data)
		}
		body := r.keys.SealBulk(r.cfg.Rand, *r.writeKey, r.local.ContentContext("body", r.local.ID), b.Data, listed)
		r.saving = b.Data
		rev, err := r.writeEdit(h, body, !draft.Purges && !draft.Leaves && !draft.Stays)
		if r.saving = nil; err != nil {
			// Part of the draft may be in memory, so this core must not be flushed.
			r.tx.Fail(err)
			return last, err
		}
		for _, h := range b.Chunks {
			r.chunks.Unstage(h)
		}
		last = rev.Hash
	}
	if draft.Purges {
		r.state.Purge = r.state.Pos
	}
	if r.summaries.CheckpointDue() {
		r.cfg.Observer.CheckpointDue()
	}
	return last, r.tx.Err()
}

// writeIfAllowed signs a keep or evidence, and reports whether the allowance had room for it.
func (r *Replica) writeIfAllowed(kind format.Kind, op *format.Op) bool {
	_, err := r.write(r.asSelf(), format.Header{Kind: kind, Op: op}, nil)
	if !errors.Is(err, trust.ErrAllowance) {
		r.tx.Fail(err)
	}
	return err == nil
}

// sign is write for a revision of this device's that has no body.
func (r *Replica) sign(h format.Header) (*format.Revision, error) { return r.write(r.asSelf(), h, nil) }

func (r *Replica) writingKey() format.KeyID { return *r.writeKey }

func (r *Replica) secrets() recovery.Secrets { return r.asSelf().secrets() }

func (w writer) secrets() recovery.Secrets {
	return recovery.Secrets{
		ID:     w.id,
		Open:   w.author.Open,
		Derive: func(label string) crypt.Secret { return w.author.Seed.Derive(label) },
		BelongTo: func(d *format.Identity) bool {
			challenge := format.Sum("own key")
			return d.Author.Signed(challenge, w.author.Sign(challenge))
		},
	}
}
