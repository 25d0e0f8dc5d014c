package content

import (
	"bytes"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/trust"
)

// Replay merges checkpoints, and the edits and seals among nodes. It also counts those that it can still expect to read.
func (rd *Replayer) Replay(checkpoints []*checkpoint.Checkpoint, nodes []*history.Node, applies func(format.Ref) bool) (*records.State, int, error) {
	done, err := rd.ReplayAs(checkpoints, nodes, checkpoint.LineageJudge{Applies: applies, OldCuts: rd.lineage.OldCuts()})
	return done.State, done.Unreadable, err
}

// ReplayAs is Replay by another judgement of which edits apply, and with any more that are not in the history.
func (rd *Replayer) ReplayAs(checkpoints []*checkpoint.Checkpoint, nodes []*history.Node, by checkpoint.LineageJudge, more ...records.Batch) (Replayed, error) {
	begun, err := rd.BeginReplay(checkpoints, nodes, by, more...)
	if err == nil {
		begun.State.Complete()
	}
	return begun, err
}

// Replayed is a replay that lacks only its work.
type Replayed struct {
	State      *records.State
	Work       func()
	Unreadable int
	Old        *legacy.Merged // nil in a vault that version 2 made
}

// BeginReplay is ReplayAs, but leaves most of the merging to the result's Work.
func (rd *Replayer) BeginReplay(checkpoints []*checkpoint.Checkpoint, nodes []*history.Node, by checkpoint.LineageJudge, more ...records.Batch) (out Replayed, err error) {
	from, err := rd.ReadAtOnce(by.Applies).Inputs(checkpoints, nodes)
	if err != nil {
		return Replayed{}, err
	}
	bases, batches := from.Bases, slices.Concat(from.Batches, more)
	out.Unreadable = from.Unreadable
	begin := records.Begin
	if rd.trust.BeganOld() {
		old, unreadable := rd.mergeOld(checkpoints, bases, nodes, by)
		if rd.tx.Err() != nil {
			return Replayed{}, rd.tx.Err()
		}
		out.Old, out.Unreadable, begin = old, out.Unreadable+unreadable, old.Begin
	}
	out.State, out.Work, err = begin(bases, batches)
	return out, err
}

func (rd *Replayer) OpenEdit(n *history.Node, body []byte, held bool) (records.Batch, error) {
	data, err := rd.keys.Open(rd.local.ContentContext("body", n.Author), body)
	return BatchOf(n, held, data), err
}

func BatchOf(n *history.Node, held bool, plaintext []byte) records.Batch {
	b := records.Batch{Origin: local.OriginOf(n), Held: held, Body: plaintext}
	if n.Original != nil {
		b.Original = *n.Original
	}
	return b
}

func (rd *Replayer) SnapshotContext() format.Hash { return SnapshotContext(rd.local.Vault) }

// ReadAll reports whether some revisions may have a purge, and lists those that it cannot read.
func (rd *Replayer) ReadAll(nodes []*history.Node) (purges bool, unread []format.Hash, err error) {
	for _, n := range nodes {
		switch {
		case !n.Kind.HasValues():
		case rd.local.Locked:
			return false, nil, local.ErrLocked
		case n.Kind == format.Seal:
			purges = true
		default:
			b, err := rd.OpenEdit(n, rd.local.Body(n), false)
			if errors.Is(err, crypt.ErrNoKey) || codec.IsNewer(b.Body) {
				unread = append(unread, n.Hash)
			}
			purges = purges || records.HasPurge(b.Body)
		}
	}
	return purges, unread, rd.tx.Err()
}

// mergeOld works out what the seals among nodes add to some checkpoints, whose bases it extends.
// It also counts the seals and edits that it can still expect to read.
func (rd *Replayer) mergeOld(checkpoints []*checkpoint.Checkpoint, bases []records.Base, nodes []*history.Node, by checkpoint.LineageJudge) (*legacy.Merged, int) {
	seals, unreadable := rd.lineage.Unpack(trust.SealsAmong(nodes), by.Applies)
	in := legacy.Sources{Seals: seals, Cuts: by.OldCuts, IsNew: rd.local.Graph.Holds}
	for _, a := range rd.trust.Roster().Acts {
		if a.Version == legacy.Version {
			in.Acts = append(in.Acts, a.Ref())
		}
	}
	for _, k := range checkpoints {
		in.Summaries = append(in.Summaries, rd.checkpoints.SummaryOf(k))
	}
	opener := rd.keys.Opener()
	in.Open = func(rev *format.Revision) []byte {
		plain, lacksKey := rd.OpenOld(opener, rev, rd.local.ReadChunk)
		if lacksKey {
			unreadable++
		}
		return plain
	}
	merged := legacy.Merge(in)
	if by.SnapshotsOnly {
		merged.Batches = nil
	}
	for i := range checkpoints {
		merged.Extend(&bases[i], i)
	}
	return merged, unreadable
}

// OpenOld decrypts an edit or a snapshot of version 1, or else says whether its key can still be expected.
func (rd *Replayer) OpenOld(opener *crypt.Opener, rev *format.Revision, chunk func(format.Hash) []byte) (plain []byte, lacksKey bool) {
	label, parts := "body", slices.Values([][]byte{rev.Raw.Body})
	if rev.Kind == format.Checkpoint {
		label, parts = "snapshot", checkpoint.ContentsOf(legacy.SnapshotOf(rev), chunk)
	}
	for sealed := range parts {
		part, err := opener.OpenInPlace(rd.local.ContentContext(label, rev.Author), bytes.Clone(sealed))
		if err != nil {
			return nil, errors.Is(err, crypt.ErrNoKey) && (rd.trust.Roster().Get(rev.Author).Paired() || rd.access.ExpectsKey(sealed))
		}
		plain = append(plain, part...)
	}
	return plain, false
}
