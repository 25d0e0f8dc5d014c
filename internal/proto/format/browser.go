package format

import "strings"

// MaxOrigin has room for a scheme, the longest name of a host, and a port.
const MaxOrigin = 280

// Browser says that a device lives in a browser, which may clear its storage and gets its code from elsewhere.
// It is part of the identity, so the ID and the check code cover it, and no sponsor can leave it out of an admission.
type Browser struct {
	_ struct{} `cbor:",toarray"`
	// Origin is the address from which it gets its code. It is empty if a signer pins that, as in an extension.
	Origin string
	// Host is the device that serves that address, or nil if none of the vault's does.
	Host *DeviceID
}

func (b *Browser) validate() error {
	if b != nil && (len(b.Origin) > MaxOrigin || strings.ContainsFunc(b.Origin, func(r rune) bool { return r <= ' ' || r > '~' })) {
		return malformed("a browser's origin")
	}
	return nil
}

// plainIdentity is encoded as an array of five, which is all that a device outside a browser has.
type plainIdentity Identity

type browserIdentity struct {
	_                        struct{} `cbor:",toarray"`
	Name                     string
	LinkSign, LinkDH, Author PublicKey
	KEM                      []byte
	Browser                  Browser
}

// arrayOfSix begins a browserIdentity.
const arrayOfSix = 0x86

// MarshalCBOR implements cbor.Marshaler.
func (i Identity) MarshalCBOR() ([]byte, error) {
	if i.Browser == nil {
		return encoder.Marshal(plainIdentity(i))
	}
	return encoder.Marshal(browserIdentity{Name: i.Name, LinkSign: i.LinkSign, LinkDH: i.LinkDH, Author: i.Author, KEM: i.KEM, Browser: *i.Browser})
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (i *Identity) UnmarshalCBOR(data []byte) error {
	if *i = (Identity{}); len(data) == 0 || data[0] != arrayOfSix {
		return decoder.Unmarshal(data, (*plainIdentity)(i))
	}
	var b browserIdentity
	err := decoder.Unmarshal(data, &b)
	*i = Identity{Name: b.Name, LinkSign: b.LinkSign, LinkDH: b.LinkDH, Author: b.Author, KEM: b.KEM, Browser: &b.Browser}
	return err
}

// Persistent is added to a statement's Reads by a browser that has promised to keep the device's storage.
const Persistent = 0x80

// IsPersistent reports whether the statement is marked Persistent.
func (s *Statement) IsPersistent() bool { return s.Reads&Persistent != 0 }

// HighestRead returns the highest protocol that its signer reads.
func (s *Statement) HighestRead() uint8 { return s.Reads &^ Persistent }
