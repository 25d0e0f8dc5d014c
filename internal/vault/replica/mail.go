package replica

import (
	"bytes"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/legacy"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

var (
	errUnpaired = errors.New("a letter from a device that is not paired")
	errImpostor = errors.New("a letter with another device's statement")
)

// Mail is an opened envelope. Its sender's link key is proved, and nothing else yet.
type Mail struct {
	*format.Letter // nil if the envelope is intact but meant for others
	Key            format.PublicKey
	Unaddressed    bool               // sealed to nobody: its sender could not tell who called it
	Sender         *membership.Member // nil if unknown
	Stated         *format.SignedStatement
	// Ignore, if set, picks statements to leave unread. That can only delay their news.
	Ignore func(*Peer, *format.SignedStatement) bool

	// Progress says that the letter brought something new, and Skipped that it had revisions which could not be stored.
	Progress, Skipped bool
	// NewOutsider says that it has shown its unknown sender not to be paired, which peers have yet to hear.
	NewOutsider bool
	// Wasted counts the acts that were tried in vain, to learn who an unknown sender is.
	Wasted int
	// Refused lists what was rejected. It holds no secret.
	Refused []error

	acts, revisions []*format.Revision
	pin             *bool
	vetted, marked  bool
	hadEdition      bool          // one of its chunks has been unpacked as an edition
	old             legacy.Letter // zero unless it is of version 1
	later           uint8         // the version of what it has that this release cannot read, or 0
	repeats         []format.Ref  // per author, the last revision that was held already
}

func (m *Mail) refuse(err error) { m.Refused = append(m.Refused, err) }

func (m *Mail) claimed() (id format.DeviceID) {
	if m.Stated != nil {
		id = m.Stated.Device
	}
	return id
}

// pinned reports whether the sender has signed for the letter's revisions.
func (m *Mail) pinned(vault format.Hash) bool {
	if m.pin == nil {
		var hashes []format.Hash
		for _, r := range slices.Concat(m.acts, m.revisions) {
			hashes = append(hashes, r.Hash)
		}
		m.pin = new(m.Pin != nil && m.Sender.LinkSign.Signed(format.PinHash(vault, hashes), *m.Pin))
	}
	return *m.pin
}

// Open decrypts and decodes an envelope.
func (r *Replica) Open(envelope []byte) (*Mail, error) {
	o, err := r.post.Open(envelope)
	m := &Mail{Key: o.Sender, Unaddressed: o.Readers == 0}
	if errors.Is(err, crypt.ErrNotForUs) {
		err = nil
	} else if err == nil {
		r.tx.Trace().Opened++
		err = m.parse(r.self.Vault, o.Version, o.Letter)
	}
	if err != nil {
		return nil, err
	}
	m.Sender = r.trust.Roster().ByLinkKey(m.Key, m.claimed())
	return m, nil
}

func (m *Mail) parse(vault format.Hash, version uint8, data []byte) (err error) {
	if version == legacy.Version {
		m.old, err = legacy.ParseLetter(data)
		m.Letter = m.old.Letter
	} else {
		m.Letter, err = format.ParseLetter(data)
	}
	if err != nil {
		return err
	}
	m.setAsideLater()
	if m.Statement != nil {
		if m.Stated, err = format.ParseStatement(vault, m.Statement); err != nil {
			return err
		}
	}
	if m.acts, err = parseRevisions(vault, m.Acts); err != nil {
		return err
	}
	m.revisions, err = parseRevisions(vault, m.Revisions)
	return err
}

func parseRevisions(vault format.Hash, signed []format.Signed) ([]*format.Revision, error) {
	revisions := make([]*format.Revision, len(signed))
	for i, s := range signed {
		r, err := format.ParseRevision(vault, s)
		if err != nil {
			return nil, err
		}
		revisions[i] = r
	}
	return revisions, nil
}

// Vet decides whether to listen to the sender of a letter. With strangers, the admissions in the
// letter may make an unknown sender paired; checking them costs signatures.
func (r *Replica) Vet(m *Mail, strangers bool) bool {
	m.Sender = r.trust.Roster().ByLinkKey(m.Key, m.claimed())
	if m.Letter == nil || m.Sender != nil && m.Sender.ID == r.local.ID {
		return false
	}
	if !m.Sender.Paired() && strangers {
		r.takeRolls(m)
	}
	if !m.Sender.Paired() && strangers {
		r.introduce(m)
	}
	switch {
	case !m.Sender.Paired() || m.Sender.Paper:
		m.refuse(errUnpaired)
		r.contest(m, r.trust.Roster(), m.Sender)
	case r.peers.Get(m.Sender.ID) == nil: // The welcome did not name it, and its removal may be yet to come.
	case m.Stated != nil && m.Stated.Device != m.Sender.ID:
		m.refuse(errImpostor)
	default:
		m.vetted = true
	}
	return m.vetted
}

// Take stores what a letter that passed Vet holds, and returns its sender if that is still a peer.
func (r *Replica) Take(m *Mail) *Peer {
	if !m.vetted {
		panic("replica: a letter was taken without being vetted")
	}
	if m.Purpose == format.Dismissal {
		r.takeDismissal(m)
		return nil
	}
	if m.old.Letter != nil {
		r.takeOld(m)
		return nil
	}
	if m.Stated != nil {
		r.observe(m, m.Stated)
	}
	r.takeActs(m)
	p := r.peers.Get(m.Sender.ID)
	if p == nil {
		return nil
	}
	r.noteLater(p, m.later)
	r.noteRelease(p, m)
	r.noteHandovers(p, m)
	r.takeOutsiders(p, m)
	if m.Stated != nil && m.Stated != p.Stated {
		r.trust.CompleteAfter(p.Stated, m.Stated) // A request is answered from the statement that came with it.
	}
	r.takeGossip(m)
	r.wantEditions()
	r.takeRevisions(m)
	r.review()
	r.takeChunks(m)
	r.review()
	r.endIntroduction()
	r.tx.MarkIf(r.state.Joining != nil, txn.Upkeep)
	r.noteVersions()
	return r.peers.Get(p.ID)
}

func (r *Replica) takeGossip(m *Mail) {
	for _, raw := range m.Gossip {
		if r.peers.Any(func(p *Peer) bool { return bytes.Equal(p.Statement, raw) }) {
			continue
		}
		if s, err := format.ParseStatement(r.self.Vault, raw); err != nil {
			m.refuse(err)
		} else {
			r.observe(m, s)
		}
	}
}

var errOwnLetter = errors.New("a letter of this device's own that passes the limits of its readers")

// Seal closes a letter for some readers.
func (r *Replica) Seal(letter *format.Letter, readers ...format.PublicKey) []byte {
	r.tx.Trace().Sealed++
	letter.Release = r.Release
	data, err := letter.Marshal()
	envelope := r.post.Seal(r.cfg.Rand, readers, data)
	// Each list is bounded where it is made. If one is not, the sender's log must say so, and not only the readers'.
	if err != nil || len(envelope) > wire.MaxData {
		r.tx.Reject(errOwnLetter)
	}
	return envelope
}

// trial returns the acts of a letter that pass and are authentic, and the roster
// that they would lead to, without storing anything.
func (r *Replica) trial(m *Mail, pass func(*format.Revision) bool) ([]*format.Revision, *membership.Roster) {
	var acts []*format.Revision
	known, seen := trust.Signers{Roster: r.trust.Roster()}, map[format.Hash]bool{}
	for _, rev := range m.acts[:min(len(m.acts), maxTrial)] {
		if r.trust.Get(rev.Hash) != nil || seen[rev.Hash] || !rev.Kind.IsMembership() || !pass(rev) || r.authenticAmong(known, rev) != nil {
			continue
		}
		known.Learn(rev)
		acts, seen[rev.Hash] = append(acts, rev), true
	}
	if acts == nil {
		return nil, r.trust.Roster()
	}
	return acts, r.trust.RosterOf(slices.Concat(r.trust.Roster().Acts, acts))
}

// maxTrial bounds the work that a stranger's letter can cause.
const maxTrial = 4 * format.MaxPaired

// introduce stores the admission chain of a sender that is not paired in our view,
// and any removal that overrules its own or keeps that from reaching it, if those make it paired.
func (r *Replica) introduce(m *Mail) {
	clears := r.trust.Roster().Overruling
	pass := func(rev *format.Revision) bool { return (rev.Kind != format.Remove || clears(rev)) && rev.Whole() }
	acts, roster := r.trial(m, pass)
	sender := roster.ByLinkKey(m.Key, m.claimed())
	// The cuts that ended a recovered folder's earlier keys can show that a stored removal of those does not reach it.
	first := roster
	endsKeys := func(rev *format.Revision) bool {
		return rev.Kind == format.Remove && len(rev.Op.Cuts) > 0 && r.trust.Get(rev.Hash) == nil && first.Get(rev.Author) != nil && first.Replaces(rev, rev.Op.Cuts[0])
	}
	if sender != nil && !sender.Paired() && slices.ContainsFunc(m.acts[:min(len(m.acts), maxTrial)], endsKeys) {
		clears = func(rev *format.Revision) bool { return r.trust.Roster().Overruling(rev) || endsKeys(rev) }
		acts, roster = r.trial(m, pass)
		sender = roster.ByLinkKey(m.Key, m.claimed())
	}
	if !sender.Paired() {
		r.takeMembersRemovals(m, sender)
		if m.Sender == nil {
			r.contest(m, roster, sender)
			r.takeStrangersDismissal(m)
			r.notesUnapproved(m)
			r.noteOutsider(m, roster, sender)
		}
		// The deposits of a renewed device's earlier identities repeat stored acts, and must not use up its successor's turn.
		stored := func(rev *format.Revision) bool { return r.trust.Get(rev.Hash) != nil }
		m.Wasted = len(slices.DeleteFunc(slices.Clone(m.acts[:min(len(m.acts), maxTrial)]), stored))
		return
	}
	chain := roster.Chain(sender)
	if r.setsAside(chain, roster) {
		return
	}
	needed := func(rev *format.Revision) bool {
		signerIsKnown := r.trust.Roster().Get(rev.Author) != nil || slices.Contains(chain, roster.Get(rev.Author).Admission)
		return slices.Contains(chain, rev) || clears(rev) && signerIsKnown
	}
	r.enact(slices.DeleteFunc(acts, func(rev *format.Revision) bool { return !needed(rev) })...)
	m.Sender = r.trust.Roster().Get(sender.ID)
}
