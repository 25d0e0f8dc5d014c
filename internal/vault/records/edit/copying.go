package edit

import (
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A store that is paired again hands over the edits that the vault lacks as copies: new bodies
// whose changes keep their IDs and their parents. A copy and its original are then one change.

// HowToCopy says what becomes of a body that is handed over.
type HowToCopy struct {
	// Hold makes its writes wait for the owner's word.
	Hold bool
	// Had says that the vault has had the original, so a change that it lacks now was replaced or purged.
	Had bool
	// Links has a change copied even if it has been replaced, since it may be what ends an older one that is copied too.
	Links bool
	// Purged has the records of which nothing is to be copied.
	Purged map[uint64]bool
	// Folder, if not nil, is where a bare body comes from.
	Folder *EarlierFolder
	// Snapshot, if not nil, is the invalidated snapshot that a bare body comes from.
	Snapshot *records.State
	// AuthorSaw, if not nil, reports whether that body's author is proved to have had a revision when it wrote the body.
	AuthorSaw func(records.Origin) bool
}

// Copy drafts a copy of those changes of a body that s lacks, or that it holds and should apply.
// It also reports whether the copy is held, as that of a held copy always is.
func Copy(s *records.State, data []byte, how HowToCopy) (draft records.Draft, isHeld bool) {
	b, _ := codec.ParseBody(data)
	isHeld = how.Hold || codec.IsQuarantined(b.Kind)
	var p codec.Packer
	p.Begin(codec.CopyKind(codec.IsBare(b.Kind), isHeld), b.Salt)
	// An unproven change lacks what was dead in its snapshot, where a held edit may have replaced it.
	completes := func(known *records.Change) bool {
		return known.Unproven() && known.UnknownWrites() != 0 && !codec.IsBare(b.Kind)
	}
	var scratch []byte
	for _, item := range b.Changes {
		c := records.DecodeChange(b, &scratch, item)
		if how.Purged[c.Header().Record] {
			continue
		}
		if how.Folder != nil && codec.IsBare(b.Kind) {
			c = c.With(how.Folder.withoutUnsafePast(s, &c), 0)
			if c = c.With(c.Raw(), c.Blanks()); c.DeadWrites() == c.Header().All() {
				continue
			}
		}
		if known := s.Change(c.ID()); known == nil && !how.Had && (!s.Outlived(&c) || how.Links && !s.Purged(&c)) || known != nil && !isHeld && (awaitsOwner(s, known) || completes(known)) {
			if how.Folder != nil && codec.IsBare(b.Kind) {
				item = slices.Concat(c.ID().Bytes(), codec.WithMoreParents(c.Raw(), how.Folder.replacedBy(s, &c)))
			}
			if how.Snapshot != nil && codec.IsBare(b.Kind) {
				item = slices.Concat(c.ID().Bytes(), codec.WithMoreParents(c.Raw(), how.endedBy(s, &c)))
			}
			p.Add(item)
		}
	}
	return p.Draft, isHeld
}

// NotePurged adds the records of a body that have been purged since s had some of that body's changes. The
// purge has not named the changes that s lacked then, and yet it was meant for the whole record.
func NotePurged(s *records.State, data []byte, purged map[uint64]bool) {
	b, _ := codec.ParseBody(data)
	var scratch []byte
	for _, item := range b.Changes {
		c := records.DecodeChange(b, &scratch, item)
		id, known := c.Header().Record, s.Change(c.ID())
		if known == nil && !s.Purged(&c) || known != nil && !known.Spent() {
			continue
		}
		if r := s.Twin(id); r == nil || !slices.ContainsFunc(r.Live(), func(c *records.Change) bool { return !c.IsPurge() }) {
			purged[id] = true
		}
	}
}

// awaitsOwner reports whether a change has a held write that the owner has yet to accept or discard.
func awaitsOwner(s *records.State, c *records.Change) bool {
	r := s.Shown(c.Header().Record)
	return !c.Applied() && slices.ContainsFunc(r.Held(r.Heads(nil)), func(w records.Write) bool { return w.Of == c })
}
