package mail

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/peers"
)

var (
	ErrUnpaired = errors.New("a letter from a device that is not paired")
	ErrImpostor = errors.New("a letter with another device's statement")
)

// Mail is an opened envelope. Its sender's link key is proved, and nothing else yet.
type Mail struct {
	*format.Letter // nil if the envelope is intact but meant for others
	Key            format.PublicKey
	Unaddressed    bool               // sealed to nobody: its sender could not tell who called it
	Sender         *membership.Member // nil if unknown
	Stated         *format.SignedStatement
	// Ignore, if set, picks statements to leave unread. That can only delay their news.
	Ignore func(*peers.Peer, *format.SignedStatement) bool

	// Progress says that the letter brought something new, and Skipped that it had revisions which could not be stored.
	Progress, Skipped bool
	// NewOutsider says that it has shown its unknown sender not to be paired, which peers have yet to hear.
	NewOutsider bool
	// Wasted counts the acts that were tried in vain, to learn who an unknown sender is.
	Wasted int
	// Refused lists what was rejected. It holds no secret.
	Refused []error

	ParsedActs, ParsedRevisions []*format.Revision
	pin                         *bool
	Vetted, Marked              bool
	HadEdition                  bool          // one of its chunks has been unpacked as an edition
	Old                         legacy.Letter // zero unless it is of version 1
	Later                       uint8         // the version of what it has that this release cannot read, or 0
	Repeats                     []format.Ref  // per author, the last revision that was held already
}

// Refuse notes that part of the letter was rejected.
func (m *Mail) Refuse(err error) { m.Refused = append(m.Refused, err) }

// Claimed returns the device that the letter's statement names, which is not yet checked.
func (m *Mail) Claimed() (id format.DeviceID) {
	if m.Stated != nil {
		id = m.Stated.Device
	}
	return id
}

// Pinned reports whether the sender has signed for the letter's revisions.
func (m *Mail) Pinned(vault format.Hash) bool {
	if m.pin == nil {
		var hashes []format.Hash
		for _, r := range slices.Concat(m.ParsedActs, m.ParsedRevisions) {
			hashes = append(hashes, r.Hash)
		}
		m.pin = new(m.Pin != nil && m.Sender.LinkSign.Signed(format.PinHash(vault, hashes), *m.Pin))
	}
	return *m.pin
}

func (m *Mail) Parse(vault format.Hash, version uint8, data []byte) (err error) {
	if version == legacy.Version {
		m.Old, err = legacy.ParseLetter(data)
		m.Letter = m.Old.Letter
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
	if m.ParsedActs, err = ParseRevisions(vault, m.Acts); err != nil {
		return err
	}
	m.ParsedRevisions, err = ParseRevisions(vault, m.Revisions)
	return err
}

func ParseRevisions(vault format.Hash, signed []format.Signed) ([]*format.Revision, error) {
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

// IsFromStranger reports whether an envelope's sender is unknown here, and has not sealed it to this device either.
func (m *Mail) IsFromStranger() bool { return m.Sender == nil && m.Letter == nil }

// Enclosed returns the revisions of a letter, which are not yet checked.
func (m *Mail) Enclosed() []*format.Revision { return m.ParsedRevisions }

// HasAdmission reports whether a letter carries one, which is not yet checked.
func (m *Mail) HasAdmission() bool {
	return slices.ContainsFunc(m.ParsedActs, func(a *format.Revision) bool { return a.Kind == format.Admit })
}

// setAsideLater takes out of a letter what this release cannot read. The rest, such as a removal, still counts.
func (m *Mail) setAsideLater() {
	later := func(s format.Signed) bool {
		m.Later = max(m.Later, format.LaterVersion(s.Header))
		return format.LaterVersion(s.Header) != 0
	}
	m.Acts, m.Revisions = slices.DeleteFunc(m.Acts, later), slices.DeleteFunc(m.Revisions, later)
	if version := format.LaterVersion(m.Statement); version != 0 {
		m.Later, m.Statement = max(m.Later, version), nil
	}
}
