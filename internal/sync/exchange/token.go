package exchange

import (
	"bytes"
	"crypto/hmac"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/replica"
)

// A token says one small thing in a few dozen bytes, where a letter takes several hundred. It is
//
//	kind | the sender's name | body | a MAC under the vault's home secret
//
// Names and the MAC differ from channel to channel. Past members know that secret too, so whatever matters
// in a token is proved again under a key that only its sender and reader share.
const (
	nameSize  = 4
	macSize   = 8
	proofSize = 16
	// maxToken fits a holders hint about every peer.
	maxToken = 1 + nameSize + 8 + format.MaxPaired*2*(nameSize+macSize) + macSize
	// upToDateFor bounds the age of the statement that an up-to-date reply renews, since its echo is how its author hears of the greeter.
	upToDateFor = time.Hour
)

// TokenKind is a token's first byte. No envelope starts with one.
type TokenKind byte

// The kinds of token.
const (
	// Call asks the peers that it names to greet its sender.
	Call TokenKind = 0xB1
	// UpToDate answers a greeting when there is nothing new.
	UpToDate TokenKind = 0xB2
	// HoldersHint says who holds its sender's revisions.
	HoldersHint TokenKind = 0xB3
)

var errToken = errors.New("a forged call, up-to-date reply or holders hint")

// Token is a token whose outer MAC has been checked.
type Token struct {
	Kind TokenKind
	// From is nil if its sender is no peer of this device.
	From    *replica.Peer
	channel wire.Name
	sender  []byte
	body    []byte
}

// IsToken tells a token from an envelope.
func IsToken(data []byte) bool {
	return len(data) > 0 && TokenKind(data[0]) >= Call && TokenKind(data[0]) <= HoldersHint
}

type named struct {
	channel wire.Name
	device  format.DeviceID
}

func (x *Exchange) name(channel wire.Name, id format.DeviceID) []byte {
	const most = 16 * format.MaxPaired
	key := named{channel, id}
	if x.names[key] == nil {
		if len(x.names) >= most {
			clear(x.names)
		}
		name := x.replica.Places.HomeSecret().Derive("poke name", channel[:], id[:])
		x.names[key] = name[:nameSize]
	}
	return x.names[key]
}

func (x *Exchange) peerNamed(channel wire.Name, name []byte) *replica.Peer {
	for _, p := range x.replica.Peers.All() {
		if bytes.Equal(x.name(channel, p.ID), name) {
			return p
		}
	}
	return nil
}

func (x *Exchange) mac(channel wire.Name, text []byte) []byte {
	mac := x.replica.Places.HomeSecret().Derive("poke", channel[:], text)
	return mac[:macSize]
}

func (x *Exchange) token(kind TokenKind, channel wire.Name, body []byte) []byte {
	text := slices.Concat([]byte{byte(kind)}, x.name(channel, x.replica.ID()), body)
	return append(text, x.mac(channel, text)...)
}

// IsOwn reports whether a token is in this device's name, as a copy's is.
func (x *Exchange) IsOwn(t Token) bool { return x.IsFrom(t, x.replica.ID()) }

// IsFrom reports whether a token is in a device's name. Any past member can make one that is.
func (x *Exchange) IsFrom(t Token, id format.DeviceID) bool {
	return bytes.Equal(t.sender, x.name(t.channel, id))
}

// OpenToken checks a token that came through a channel.
func (x *Exchange) OpenToken(channel wire.Name, data []byte) (Token, error) {
	end := len(data) - macSize
	if end < 1+nameSize || len(data) > maxToken || !hmac.Equal(data[end:], x.mac(channel, data[:end])) {
		return Token{}, errToken
	}
	sender := data[1:][:nameSize]
	return Token{TokenKind(data[0]), x.peerNamed(channel, sender), channel, sender, data[1+nameSize : end]}, nil
}

// proof returns a MAC that only this device and a peer can make.
func (x *Exchange) proof(p *replica.Peer, label string, context ...[]byte) []byte {
	shared, err := x.replica.Envelopes.PairSecret(p)
	if err != nil {
		return make([]byte, proofSize) // Nobody with an unusable key is admitted.
	}
	proof := shared.Derive(label, context...)
	return proof[:proofSize]
}

func (x *Exchange) namesOf(channel wire.Name, peers []*replica.Peer) (names []byte) {
	for _, p := range peers {
		names = append(names, x.name(channel, p.ID)...)
	}
	return names
}

// Call returns the token that asks some peers to greet this device. Any message may have been dropped,
// and only asking again finds that out.
func (x *Exchange) Call(channel wire.Name, peers []*replica.Peer) []byte {
	return x.token(Call, channel, x.namesOf(channel, peers))
}

// Called returns the peers that a call names, and whether it names this device, and any that is not paired here.
func (x *Exchange) Called(t Token) (peers []*replica.Peer, self, unpaired bool) {
	for name := range slices.Chunk(t.body, nameSize) {
		switch p := x.peerNamed(t.channel, name); {
		case bytes.Equal(name, x.name(t.channel, x.replica.ID())):
			self = true
		case p != nil:
			peers = append(peers, p)
		default:
			unpaired = true
		}
	}
	return peers, self, unpaired
}

// digestOf hashes what a statement says, apart from when and to whom.
func digestOf(s format.Statement) format.Hash {
	s.Counter, s.Time, s.Stamp, s.Rows = 0, 0, 0, slices.Clone(s.Rows)
	for i, r := range s.Rows {
		r.Echo, r.EchoTime, r.EchoStamp, r.Diverged = 0, 0, 0, 0
		s.Rows[i] = r
	}
	return format.Sum("gist", format.Encode(&s))
}

// Signed notes a new statement of this device's.
func (x *Exchange) Signed(s *format.SignedStatement) {
	// A new key's edition may change nothing in the statement, and an up-to-date reply would not tell of it.
	if digest := digestOf(s.Statement); digest != x.digest || x.replica.Editions.Handovers() != x.digestHandovers {
		x.digest, x.digestFrom, x.digestHandovers = digest, s.Counter, x.replica.Editions.Handovers()
	}
}

func (x *Exchange) upToDateProof(p *replica.Peer, digest format.Hash, echo peering.Issued) []byte {
	counter := binary.BigEndian.AppendUint64(nil, echo.Counter)
	// The label is the reply's earlier name. It is hashed, so it stays.
	return x.proof(p, "nod", digest[:], binary.BigEndian.AppendUint64(counter, uint64(echo.Time)))
}

// UpToDate returns the token that echoes a greeting, and says that the statement which the greeter holds from
// this device is still true. It returns nil if there is more to say.
func (x *Exchange) UpToDate(channel wire.Name, p *replica.Peer, greeting *format.SignedStatement) []byte {
	row := greeting.Row(x.replica.ID())
	switch {
	case row == nil || row.Echo < x.digestFrom || row.Echo > x.replica.Rollback.Counter():
	case row.EchoTime > x.replica.Now() || x.replica.Since(row.EchoTime) > upToDateFor:
	case greeting.Hash != p.Stated.Hash || p.Stated.Restored || x.Copied() || p.Stranger:
	case p.Diverged != 0 || row.Diverged != 0:
	case x.replica.Offers.HasAnythingFor(p) || x.replica.Contact.MustFetchFrom(p) || len(x.replica.Wanted.MissingChunks()) > 0:
	case digestOf(x.replica.Statements.Draft()) == x.digest && x.replica.Editions.Handovers() == x.digestHandovers:
		return x.token(UpToDate, channel, x.upToDateProof(p, x.digest, peering.Issued{Counter: greeting.Counter, Time: greeting.Time}))
	}
	return nil
}

// TakeUpToDate reports whether an up-to-date reply answers a statement that its sender had not echoed, and if so takes it in.
func (x *Exchange) TakeUpToDate(t Token) bool {
	p := t.From
	if p == nil || p.Stated.Raw == nil {
		return false
	}
	digest := digestOf(p.Stated.Statement)
	for _, s := range slices.Backward(x.replica.Rollback.Recent()) {
		if s.Counter > p.Echoed && hmac.Equal(t.body, x.upToDateProof(p, digest, s)) {
			x.replica.Listener.Unchanged(p, s)
			return true
		}
	}
	return false
}
