package servers

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/txn"
)

// A device that is newer than a deposit cannot open it, and one behind a firewall may reach no mailbox. So each device tells
// its peers what it has swept. Whoever holds that device's history has all that it found, and needs no doubt of its own.

const (
	day = 24 * time.Hour
	// wordFor is how long that is said, for a peer that is away.
	wordFor = 30 * day
)

func (pl *Places) today() uint32 { return uint32(max(pl.local.Wall, 0) / day.Milliseconds()) }

// Word returns what letters say, or nil.
func (pl *Places) Word() *format.Swept {
	if word := pl.found().Word; word.Removals != (format.Digest{}) || len(word.Writers) > 0 {
		word.Writers = slices.Clone(word.Writers)
		return &word
	}
	return nil
}

// WordFrom returns the counter of the first statement that goes with the latest news in it, or 0.
func (pl *Places) WordFrom() uint64 { return pl.found().WordFrom }

// AnnounceWord sets that.
func (pl *Places) AnnounceWord(counter uint64) {
	pl.found().WordFrom = counter
	pl.saveFound()
}

// covers reports whether a word stands for a deposit. After a restore the writer's later statements say nothing of its earlier ones.
// A counter of 0 is that of an unknown writer's deposit, which cannot be told, and so may be past any.
func covers(word format.SweptWriter, key format.Digest, counter uint64) bool {
	sameLife := counter/format.CounterEra == word.Counter/format.CounterEra
	return word.Key == key && (word.Counter == format.AllCounters || counter != 0 && counter <= word.Counter && sameLife)
}

func anyCovers(words []format.SweptWriter, key format.Digest, counter uint64) bool {
	return slices.ContainsFunc(words, func(w format.SweptWriter) bool { return covers(w, key, counter) })
}

// IsHeard reports whether nobody need copy a deposit.
func (pl *Places) IsHeard(key format.PublicKey, counter uint64) bool {
	return anyCovers(pl.found().Word.Writers, format.NameOfWriter(key), counter)
}

// isNamed reports whether some device has said that a writer is out.
func (pl *Places) isNamed(key format.PublicKey) bool {
	name := format.NameOfWriter(key)
	return slices.ContainsFunc(pl.found().Word.Writers, func(w format.SweptWriter) bool { return w.Key == name })
}

// NoteHeard says that this device's history has all that a writer which is out had left, up to a counter.
func (pl *Places) NoteHeard(key format.PublicKey, counter uint64) {
	pl.hear(format.SweptWriter{Key: format.NameOfWriter(key), Counter: counter, Day: pl.today()})
}

func (pl *Places) hear(word format.SweptWriter) (news bool) {
	pl.DropSealed(func(s *Sealed) bool { return covers(word, format.NameOfWriter(s.Writer), s.Counter) })
	f := pl.found()
	if word.Day = min(word.Day, pl.today()); word.Counter == 0 || pl.isOver(word) || anyCovers(f.Word.Writers, word.Key, word.Counter) {
		return false
	}
	f.Word.Writers = slices.DeleteFunc(f.Word.Writers, func(w format.SweptWriter) bool { return covers(word, w.Key, w.Counter) })
	if len(f.Word.Writers) >= format.MaxSwept { // The oldest gives way, or two full lists would push each other round for ever.
		oldest := slices.MinFunc(f.Word.Writers, func(a, b format.SweptWriter) int { return int(a.Day) - int(b.Day) })
		if oldest.Day >= word.Day {
			return false
		}
		f.Word.Writers = slices.DeleteFunc(f.Word.Writers, func(w format.SweptWriter) bool { return w == oldest })
	}
	f.Word.Writers = append(f.Word.Writers, word)
	pl.saveFound()
	return true
}

// isOver reports whether a word is too old, or is about a paired device. That one may yet leave more, and a thief must not speak for it.
func (pl *Places) isOver(word format.SweptWriter) bool {
	if int64(pl.today())-int64(word.Day) > int64(wordFor/day) {
		return true
	}
	if roster := pl.trust.Roster(); pl.pairedAsOf != roster {
		pl.pairedAsOf, pl.pairedWriters = roster, map[format.Digest]bool{}
		for _, m := range roster.Members {
			if m.Paired() {
				pl.pairedWriters[format.NameOfWriter(m.LinkDH)] = true
			}
		}
	}
	return pl.pairedWriters[word.Key]
}

func (pl *Places) isSuspended(writer format.Digest) bool {
	return slices.ContainsFunc(pl.trust.Roster().Members, func(m *membership.Member) bool {
		return m.Standing() == membership.Suspended && format.NameOfWriter(m.LinkDH) == writer
	})
}

// NoteOpened follows the last page of a swept deposit.
func (pl *Places) NoteOpened(key format.PublicKey, counter uint64) {
	f, name := pl.found(), format.NameOfWriter(key)
	if !anyCovers(f.Opened, name, counter) && len(f.Opened) < maxSealedSlots {
		f.Opened = append(f.Opened, format.SweptWriter{Key: name, Counter: counter})
		pl.saveFound()
		pl.local.Tx.Mark(txn.Upkeep)
	}
}

// removalsDigest names all that a sweep is about.
func (pl *Places) removalsDigest() format.Digest {
	var hashes []format.Hash
	for _, r := range pl.removalsAndRolls() {
		hashes = append(hashes, r.Hash)
	}
	slices.SortFunc(hashes, format.Hash.Compare)
	return format.Sum("swept removals", format.Encode(hashes)).Short()
}

func (pl *Places) sayRemovals() (news bool) {
	f, digest := pl.found(), pl.removalsDigest()
	if f.Word.Removals == digest {
		return false
	}
	f.Word.Removals, f.WordAt = digest, pl.local.Wall
	pl.saveFound()
	return true
}

// TakeWord takes a peer's, once this device holds that peer's frontier. It reports whether the peer has had all that
// this device has found, so that an edit which still lacks its key is in the history already.
func (pl *Places) TakeWord(word *format.Swept) (hadAll bool) {
	for _, w := range word.Writers {
		if !pl.isOver(format.SweptWriter{Key: w.Key, Day: pl.today()}) {
			pl.hear(w)
		}
	}
	pl.endMissed()
	f, a := pl.found(), pl.sweep()
	if a == nil && !f.Unswept && !f.Bound && f.Opened == nil || word.Removals != pl.removalsDigest() {
		return false
	}
	if a != nil && a.SawLoss { // The peer may have taken those mailboxes for whole.
		return false
	}
	if pl.endUnswept(); f.Bound {
		f.Bound = false
		pl.saveFound()
	}
	if a != nil && !a.Own && !a.Vouched { // No peer reads this device's own slots.
		a.Vouched = true
		pl.local.Tx.Mark(txn.State | txn.Status)
	}
	return len(f.Opened) > 0 && !slices.ContainsFunc(f.Opened, func(o format.SweptWriter) bool { return !anyCovers(word.Writers, o.Key, o.Counter) })
}

// SettleWord follows the roster, the sweep and the clock. handedOver says that the history has every edit that was found.
// It reports whether there is news that a peer may be waiting for.
func (pl *Places) SettleWord(handedOver bool) (news bool) {
	f, a := pl.found(), pl.sweep()
	for _, s := range f.Copies {
		if m := pl.trust.Roster().ByLinkKey(s.Writer, format.DeviceID{}); m != nil && s.Counter == 0 && s.Place != (crypt.Secret{}) {
			s.Counter = s.Mark.Counter - CounterOffset(s.Place, s.Box, m.ID)
			pl.saveFound()
		}
	}
	pl.DropSealed(func(s *Sealed) bool {
		return pl.IsHeard(s.Writer, s.Counter) || pl.hasComeFromPeer(s) || !s.Listed && (a == nil || a.GivenUp || a.IsRead(s.Box))
	})
	if slices.ContainsFunc(f.Word.Writers, pl.isOver) {
		f.Word.Writers = slices.DeleteFunc(f.Word.Writers, pl.isOver)
		pl.saveFound()
	}
	if f.Word.Removals != (format.Digest{}) && pl.local.Since(f.WordAt) > wordFor {
		f.Word.Removals = format.Digest{}
		pl.saveFound()
	}
	if len(pl.unexpired()) == 0 {
		pl.dropGrants()
	}
	if !handedOver || f.Bound || a != nil && a.IsOwed() || pl.local.IsRestored() {
		return false
	}
	// One mailbox's deposit may be incomplete, so a writer counts as read only once enough of them are.
	if f.Opened != nil && (a == nil || a.Enough) {
		for _, o := range f.Opened {
			// A removed writer now finds word of that in the mailboxes, so nothing that it leaves later is promised. This device
			// will not read it, and a newcomer must not wait for that. But a copy of its own may be of a later deposit.
			copied := slices.ContainsFunc(f.Copies, func(s *Sealed) bool { return format.NameOfWriter(s.Writer) == o.Key })
			if copied && pl.hasAnnounced(a, o.Key) { // The copy may have what that deposit only told of.
				continue
			}
			if o.Day = pl.today(); a != nil && !copied && !pl.isSuspended(o.Key) {
				o.Counter = format.AllCounters
			}
			news = !pl.isOver(o) && pl.hear(o) || news
		}
		f.Opened = nil
		pl.saveFound()
	}
	if pl.endMissed(); a != nil && a.From <= a.Pos && (a.Vouched || pl.SealedWriters() == 0 && !pl.HasMissedSweep() && pl.sweptInTime(a)) {
		news = pl.sayRemovals() && !a.Vouched && pl.coversLoss(a) || news
	}
	return news
}
