package places

import (
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/peering/peers"
)

// View is all that the layers above the replica may call of the Places.
type View interface {
	OwesHomeVisit() bool
	VisitsHome() bool
	NoteHomeVisit()
	EarliestSerial() func(*peers.Peer) uint64
	EarlierLists() (earlier []EarlierList, outdated func() bool)
	KnowsList(p *peers.Peer) bool
	OwnServers() []Own
	EndedOwnServers() []EndedOwn
	AllServers() *serverlist.List
	HasChangedServers() bool
	Swept() int64
	SetSwept(wall int64)
	FormerPlaces() []Former
	Abandoned() []*Abandoned
	PlacesOfAbandoned(a *Abandoned) []crypt.Secret
	SetUnread(a *Abandoned, box wire.Name, left []wire.Mark)
	ForgetAbandoned(a *Abandoned)
	NoteTaken(a *Abandoned, bytes int)
	NoteRead(a *Abandoned, read bool)
	HomeSecret() crypt.Secret
	Convictions() []*format.Fault
	Convicted(server wire.Key) bool
	Rendezvous() (crypt.Secret, *format.Revision)
}
