// Package pairing is the one-time code and the messages by which a newcomer and its
// sponsor meet through servers that neither trusts. It does no I/O.
package pairing

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/proto/words"
	"keystead.example/keystead/internal/sync/routes"
)

// Tag is the first byte of every pairing message of this version.
const Tag = 0xA1

const (
	secretSize = 16
	// checkWords gives the check code 64 bits, too many to match while a code lasts.
	checkWords = 5
)

// Code is a one-time secret and the start of the vault's ID. The secret is a hash of
// the vault, the sponsor and a random seed, which the sponsor reveals with its welcome.
// So someone who has seen the code cannot lead the newcomer into another vault.
type Code struct {
	words   string
	servers []namedServer
	secret  crypt.Secret
	Vault   format.VaultHint
	Seed    *crypt.Secret // known to the sponsor alone
}

func code(raw []byte) *Code {
	return &Code{words: words.Encode(raw), secret: crypt.Extract(raw, nil), Vault: format.VaultHint(raw[secretSize:])}
}

// NewCode makes the code for a random seed.
func NewCode(seed crypt.Secret, vault format.Hash, sponsor format.DeviceID) *Code {
	secret, hint := seed.Derive("pairing code", vault[:], sponsor[:]), vault.Hint()
	c := code(slices.Concat(secret[:secretSize], hint[:]))
	c.Seed = &seed
	return c
}

// MadeBy reports whether this vault and sponsor are those that the code was made for.
func (c *Code) MadeBy(seed *crypt.Secret, vault format.Hash, sponsor format.DeviceID) bool {
	return seed != nil && NewCode(*seed, vault, sponsor).secret == c.secret
}

// ParseCode reads a code as a person has typed, pasted or scanned it.
func ParseCode(text string) (*Code, error) {
	typed, servers, whole := strings.Cut(text, serversMark)
	raw, err := words.Decode(typed, secretSize+len(format.VaultHint{}))
	if err != nil {
		return nil, fmt.Errorf("pairing code: %w", err)
	}
	c := code(raw)
	if whole {
		if err := c.parseServers(servers); err != nil {
			return nil, fmt.Errorf("pairing code: %w", err)
		}
	}
	return c, nil
}

// Token ties a newcomer's consent to this code.
func (c *Code) Token() format.Hash { return format.Hash(c.secret.Derive("pairing token")) }

// Direct is the secret under which the two find each other on a local network.
func (c *Code) Direct() [32]byte { return c.secret.Derive("pairing direct") }

// Paths returns where the two meet: the first depth relays and mailboxes, and the first of each that a browser can dial.
func (c *Code) Paths(list *serverlist.List, depth int) []wire.Path {
	if list == nil {
		return nil
	}
	list = list.InService()
	place := c.secret.Derive("pairing place")
	var paths []wire.Path
	for _, role := range []wire.Role{wire.Relay, wire.Mailbox} {
		paths = append(paths, routes.Paths(place, list, role, depth)...)
		for _, path := range routes.Paths(place, list.Without(role, func(s wire.Server) bool { return !s.HasWebSocket() }), role, 1) {
			if !slices.Contains(paths, path) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// Check returns the words that the owner compares on both screens.
func Check(newcomer *format.Identity) string {
	id := newcomer.ID()
	return words.Show(id[:], checkWords)
}

// Message is a newcomer's request, which has Device and Consent, or a sponsor's reply
// to the device named in To. A reply with neither Welcome nor Refusal means: wait.
type Message struct {
	Device  *format.Identity `cbor:"1,keyasint,omitempty"`
	Consent *format.Consent  `cbor:"2,keyasint,omitempty"`
	To      *format.DeviceID `cbor:"3,keyasint,omitempty"`
	Welcome []byte           `cbor:"4,keyasint,omitempty"`
	Refusal string           `cbor:"5,keyasint,omitempty"`
	Seed    *crypt.Secret    `cbor:"6,keyasint,omitempty"` // with Welcome
	// Reason is the Refusal for a program: the code of the sponsor's error.
	Reason string `cbor:"40,keyasint,omitempty"`
	// Returning, in a request, says that the newcomer's folder has been in the vault before.
	Returning bool `cbor:"7,keyasint,omitempty"`
	// Verdicts go with that, and DropRemovals says that the owner has agreed to lose them.
	Verdicts     *format.Verdicts `cbor:"8,keyasint,omitempty"`
	DropRemovals bool             `cbor:"9,keyasint,omitempty"`
	// Leaves, in a request, is the vault from which the newcomer's folder follows a move.
	Leaves *format.Hash `cbor:"43,keyasint,omitempty"`
	// Short, with Welcome, says that the sponsor may have lost edits, which the newcomer then lacks too.
	Short bool `cbor:"44,keyasint,omitempty"`
	// Far, in a request, asks for a head start. Follows, with Welcome, counts the parts of each of its envelopes.
	Far     bool     `cbor:"50,keyasint,omitempty"`
	Follows []uint16 `cbor:"51,keyasint,omitempty"`
	Part    *Part    `cbor:"52,keyasint,omitempty"`
	// Outdated says that its sender runs an earlier release, with which a pairing could never be completed.
	Outdated bool `cbor:"-"`
}

// gatedMessage is a message as it is sent. The consent's signature travels under a key that an earlier release
// ignores, so such a sponsor answers, and cannot admit the newcomer. Protocol 3 used key 42.
type gatedMessage struct {
	Message
	Protocol   uint8            `cbor:"41,keyasint,omitempty"`
	ConsentSig format.Signature `cbor:"45,keyasint,omitzero"`
}

// Seal encrypts a message under the code.
func (c *Code) Seal(rand io.Reader, m *Message) *wire.Packet {
	sent := gatedMessage{Message: *m, Protocol: format.Protocol}
	if m.Consent != nil {
		sent.Consent, sent.ConsentSig = &format.Consent{Token: m.Consent.Token}, m.Consent.Sig
	}
	return &wire.Packet{Data: c.secret.Derive("pairing channel").Seal(rand, []byte{Tag}, format.Encode(&sent), nil)}
}

// Open returns the well-formed message in a packet, or nil.
func (c *Code) Open(message wire.Message) *Message {
	packet, ok := message.(*wire.Packet)
	if !ok || len(packet.Data) == 0 || packet.Data[0] != Tag {
		return nil
	}
	var sent gatedMessage
	data, err := c.secret.Derive("pairing channel").Open(packet.Data[1:], nil)
	if err != nil || format.Decode(data, &sent) != nil {
		return nil
	}
	m := &sent.Message
	if m.Outdated = sent.Protocol < format.Protocol; m.Consent != nil {
		m.Consent.Sig = sent.ConsentSig
	}
	if m.To == nil && (m.Device == nil || m.Consent == nil || m.Device.Validate() != nil || m.Consent.Token != c.Token()) {
		return nil
	}
	return m
}
