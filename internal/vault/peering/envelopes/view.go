package envelopes

import (
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peering/mail"
	"keystead.example/keystead/internal/vault/peering/peers"
)

// View is all that the layers above the replica may call of the Post.
type View interface {
	Open(envelope []byte) (*mail.Mail, error)
	OpenEarlier(envelope []byte) (m *mail.Mail, stated *format.SignedStatement)
	OpenSent(envelope []byte) *mail.Mail
	Seal(letter *format.Letter, readers ...format.PublicKey) []byte
	PairSecret(p *peers.Peer) (crypt.Secret, error)
	KnownPairSecret(p *peers.Peer) (crypt.Secret, error)
	Prepare()
	SetRelease(release string)
}
