package unread

import (
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/peering/mail"
	"keystead.example/keystead/internal/vault/peering/peers"
	"keystead.example/keystead/internal/vault/servers/boxes"
)

// View is all that the layers above the replica may call of the Deposits.
type View interface {
	NoteHead(box *boxes.Box, place crypt.Secret, slot *wire.Slot, m *mail.Mail)
	OwnLinkKeys() []format.PublicKey
	WasOwnKey(key format.PublicKey) bool
	NoteFormerKeys(keys []format.PublicKey)
	MayBeMet(u boxes.Unmet) bool
	HasUnmet() bool
	NoteUnopened(id format.DeviceID, counter uint64)
	NoteForgetful(p *peers.Peer, place crypt.Secret, counter, next uint64)
	NoteUnopenedStranger()
}
