package webstore

import (
	"crypto/rand"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
)

// tickets is only a cache, so a failure to read or write it is not reported.
type tickets struct {
	db   Backend
	name string
	key  crypt.Secret
}

// Tickets are for the datagrams that a browser sends through gateways.
func (m marks) Tickets(name format.DeviceID, key crypt.Secret) storage.Tickets {
	return tickets{m.db, m.prefix + name.String() + ".tickets", key}
}

func (t tickets) Load() []byte {
	sealed, _ := t.db.Get(t.name)
	data, _ := t.key.Open(sealed, []byte(t.name))
	return data
}

func (t tickets) Save(data []byte) {
	_ = t.db.Apply(Change{Put: []Entry{{t.name, t.key.Seal(rand.Reader, nil, data, []byte(t.name))}}, Lazy: true})
}
