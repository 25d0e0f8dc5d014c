package serverlist

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	maxOperators = 256
	// maxSeats keeps one operator from having all three of a vault's usual mailboxes.
	maxSeats = 2
	// Under a charter a serial has serialBits, which last until the year 2527. See Edition.
	serialBits = 44
	maxCharter = 1<<16 - 1
)

// ErrCharter refuses a list whose keeper has said what only the publisher may.
var ErrCharter = errors.New("server list: the charter's signature does not match; it, the url or the succession was changed")

// Charter lets the publisher's key stay offline. It names a keeper, whose key signs the editions, and the operators that are vouched for.
// Its signature also covers the list's URL and succession. It has no expiry, since no clock may cut a vault off.
type Charter struct {
	Number    uint64 // rises with each charter
	Publisher wire.Key
	Keeper    wire.Key
	Operators map[string]Operator
	// Private lets the keeper list addresses that are not public.
	Private   bool
	Signature [64]byte
	Unknown   Unknown
}

// Operator is somebody whom the publisher vouches for. Its key vouches for its servers.
type Operator struct {
	Key wire.Key
	// Seats is how many of a vault's mailboxes it may have before each other operator has one. Zero counts as 1.
	Seats   uint8
	Unknown Unknown
}

// SignCharter gives the list its next charter. The list is then a draft, for the keeper to sign.
func (l *List) SignCharter(publisher ed25519.PrivateKey, keeper wire.Key, operators map[string]Operator, private bool) {
	c := &Charter{Number: 1, Publisher: publicHalf(publisher), Keeper: keeper, Operators: operators, Private: private}
	if l.Charter != nil {
		c.Number, c.Unknown = l.Charter.Number+1, l.Charter.Unknown
	}
	l.Charter, l.Publisher, l.Signature = c, wire.Key{}, [64]byte{}
	c.Signature = [64]byte(ed25519.Sign(publisher, l.charterText()))
	for _, role := range roles {
		for i := range l.Servers(role) {
			l.Servers(role)[i].PublicOnly = l.publicOnly()
		}
	}
}

func (l *List) publicOnly() bool { return l.HasKeeper() && !l.Charter.Private }

func publicHalf(key ed25519.PrivateKey) wire.Key { return wire.Key(key[ed25519.SeedSize:]) }

func (l *List) charterText() []byte {
	covered := l.Charter.fields().tree()
	return append([]byte("keystead v3 charter\x00"), format.Encode([]any{covered, l.URL, l.successionTree()})...)
}

// HasKeeper reports whether a key other than the publisher's signs the editions.
func (l *List) HasKeeper() bool { return l.Charter != nil && l.Charter.Keeper != l.Charter.Publisher }

func (l *List) charterNumber() uint64 {
	if l.Charter == nil {
		return 0
	}
	return l.Charter.Number
}

// Edition tells a publisher's editions apart in one number, for statements. Under a charter it has that one's number too,
// since a new keeper may start again at a lower serial.
func (l *List) Edition() uint64 { return l.charterNumber()<<serialBits | l.Serial }

func vouchText(server wire.Key) []byte { return append([]byte("keystead v3 vouch\x00"), server[:]...) }

// Vouch returns an operator's word that a server is its own.
func Vouch(operator ed25519.PrivateKey, server wire.Key) [64]byte {
	return [64]byte(ed25519.Sign(operator, vouchText(server)))
}

// VouchHolds reports whether the operator that a server names is in the charter, and has signed for it.
func (c *Charter) VouchHolds(s wire.Server, vouch [64]byte) bool {
	operator, ok := c.Operators[s.Operator]
	return ok && ed25519.Verify(operator.Key[:], vouchText(s.Key), vouch[:])
}

func (l *List) verifyCharter() error {
	c := l.Charter
	if !ed25519.Verify(c.Publisher[:], l.charterText(), c.Signature[:]) || l.Signed() && l.Publisher != c.Publisher {
		return ErrCharter
	}
	if l.Serial>>serialBits != 0 {
		return errors.New("server list: under a charter the serial must be below 2^44")
	}
	return nil
}

// verifyVouches is done when a list is taken in. It is most of the work of reading one, so it is not done at each start:
// what is in an act or a store was put there by a device that could set any list.
// Nor is it done again for a vouch that known has, which may be nil.
func (l *List) verifyVouches(known *List) error {
	c := l.Charter
	if c == nil {
		return nil
	}
	checked := map[vouching]bool{}
	if known != nil && known.Charter != nil {
		for _, role := range roles {
			for _, s := range known.Servers(role) {
				checked[known.vouchingOf(role, s)] = true
			}
		}
	}
	for _, role := range roles {
		for _, s := range l.Servers(role) {
			if v := l.vouchingOf(role, s); v.vouch != [64]byte{} && !checked[v] && !c.VouchHolds(s, v.vouch) {
				return fmt.Errorf("the vouch for %s %q is not by an operator %q of the charter", role, s.Addr, s.Operator)
			}
		}
	}
	return nil
}

// vouching is all that decides whether a vouch holds.
type vouching struct {
	operator, server wire.Key
	vouch            [64]byte
}

func (l *List) vouchingOf(role wire.Role, s wire.Server) vouching {
	return vouching{l.Charter.Operators[s.Operator].Key, s.Key, l.Traits(role, s.Key).Vouch}
}

func (c *Charter) fields() fields {
	operators := map[string]any{}
	for name, o := range c.Operators {
		operators[name] = fields{{"key", hex.EncodeToString(o.Key[:])}}.with("seats", o.Seats, o.Seats > 1).withUnknown(o.Unknown).tree()
	}
	return fields{{"number", c.Number}, {"publisher", hex.EncodeToString(c.Publisher[:])}, {"keeper", hex.EncodeToString(c.Keeper[:])}}.
		with("operators", operators, len(operators) > 0).with("private", true, c.Private).withUnknown(c.Unknown)
}

func readCharter(o object) *Charter {
	c := &Charter{Number: o.number("number", 1, maxCharter), Publisher: o.key("publisher"), Keeper: o.key("keeper"), Private: o.flag("private")}
	if c.Number == 0 {
		o.check("number", errors.New("is missing"))
	}
	o.hex("signature", c.Signature[:])
	operators := take[map[string]any](o, "operators", "an object in { }")
	if len(operators) > maxOperators {
		o.check("operators", fmt.Errorf("may have %d at most", maxOperators))
	} else if len(operators) > 0 {
		c.Operators = map[string]Operator{}
	}
	for _, name := range slices.Sorted(maps.Keys(operators)) {
		if o.check("operators", checkText(name)); name == "" {
			o.check("operators", errors.New("must each have a name"))
		}
		if one := o.object(operators[name], o.at("operators", name)); o.err == nil {
			c.Operators[name] = Operator{Key: one.key("key"), Seats: uint8(one.number("seats", 1, maxSeats)), Unknown: one.unknown()}
		}
	}
	c.Unknown = o.unknown()
	return c
}
