package meeting

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/peering/mail"
	"keystead.example/keystead/internal/vault/peering/peers"
)

// View is all that the layers above the replica may call of the Writer.
type View interface {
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
