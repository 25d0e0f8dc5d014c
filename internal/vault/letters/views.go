package letters

import (
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
)

// EnvelopesView is all that the layers above the replica may call of the Envelopes.
type EnvelopesView interface {
	Open(envelope []byte) (*mail.Mail, error)
	OpenEarlier(envelope []byte) (m *mail.Mail, stated *format.SignedStatement)
	OpenSent(envelope []byte) *mail.Mail
	Seal(letter *format.Letter, readers ...format.PublicKey) []byte
	PairSecret(p *peers.Peer) (crypt.Secret, error)
	KnownPairSecret(p *peers.Peer) (crypt.Secret, error)
	Prepare()
	SetRelease(release string)
}

// WriterView is all that the layers above the replica may call of the Writer.
type WriterView interface {
	Paginate(acts []*format.Revision, nodes []*history.Node, limit int, emit func(letter *format.Letter, last bool))
	Push(p *peers.Peer, limit int) []byte
	Welcome(id format.DeviceID) ([]byte, error)
}

// StrangersView is all that the layers above the replica may call of the Strangers.
type StrangersView interface {
	Outsiders() *format.Outsiders
	Unapproved() (members []*membership.Member)
	AwaitsApproval() bool
	Listed() []*membership.Member
	Find(id format.DeviceID) *membership.Member
	NeedsRoll() bool
	DoubtPairedBy(removed ...format.DeviceID)
	Doubted() (ousted, kept []format.DeviceID)
	InheritDoubts(ousted, kept []format.DeviceID)
	Vouch(ids ...format.DeviceID) (doubted bool)
}

// MeetingView is all that the layers above the replica may call of the Meeting.
type MeetingView interface {
	NoteStranger(m *mail.Mail) bool
	NoteUnpaired(m *mail.Mail)
	DismissalByBundle() []byte
	Introduction() []byte
	BarePages() [][]byte
	Dismissal(key format.PublicKey, removals []*format.Revision) []byte
	DismissalOf(m *mail.Mail) []byte
	DismissalOfDepositor(m *mail.Mail) []byte
	Dismissed() (members []*membership.Member)
	AskForChain(key format.PublicKey) []byte
	NextChainPage(m *mail.Mail) []byte
	ChainPages(readers []*peers.Peer) []*format.Letter
	AnswerCredentials(m *mail.Mail) []byte
}
