package keys

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// ErrKeystore says that the link key is wrapped by a keystore which is absent or has failed.
var ErrKeystore = errors.New("this device's link key is wrapped by a keystore")

// Keystore wraps a secret under a key that is kept outside the device's folder.
type Keystore interface {
	Wrap(secret []byte) ([]byte, error)
	Unwrap(wrapped []byte) ([]byte, error)
}

// LinkGuard stands between a replica and its disk, so that the link key is stored only as a keystore
// wraps it. The replica sees the key itself, and knows nothing of this.
type LinkGuard struct {
	// Keystore may be nil, and then a key is stored as it is.
	Keystore Keystore
	// Optional lets a replica load without a key that cannot be unwrapped. It can then be read,
	// and can take a new identity, but nothing that it does under the old one is stored.
	Optional bool

	bare    bool // the stored key is not wrapped
	missing bool // the replica has loaded without its key
}

// storedIdentity is an identity as it lies on disk. If GuardedLink is set, Link is zero.
type storedIdentity struct {
	Identity
	GuardedLink []byte `cbor:"60,keyasint,omitempty"`
}

func readIdentity(d kv.Disk) (self storedIdentity, err error) {
	stored, err := d.Get(kv.Meta, IdentityKey)
	if err == nil && format.DecodeStored(stored, &self) != nil {
		err = kv.ErrDamaged
	}
	return self, err
}

func (s *storedIdentity) write() kv.Write {
	return kv.Write{Table: kv.Meta, Key: IdentityKey, Value: format.Encode(s)}
}

func isIdentity(w kv.Write) bool { return w.Table == kv.Meta && bytes.Equal(w.Key, IdentityKey) }

// Disk returns d as the replica should read it.
func (g *LinkGuard) Disk(d kv.Disk) kv.Disk { return guardedDisk{d, g} }

type guardedDisk struct {
	kv.Disk
	guard *LinkGuard
}

func (d guardedDisk) Get(t kv.Table, key []byte) ([]byte, error) {
	value, err := d.Disk.Get(t, key)
	if err != nil || value == nil || !isIdentity(kv.Write{Table: t, Key: key}) {
		return value, err
	}
	var self storedIdentity
	if format.DecodeStored(value, &self) != nil {
		return nil, kv.ErrDamaged
	}
	g := d.guard
	if g.bare, g.missing = self.GuardedLink == nil, false; g.bare {
		return value, nil
	}
	if self.Link, err = g.unwrap(self.Device, self.GuardedLink); err != nil && !g.Optional {
		return nil, err
	}
	g.missing, self.GuardedLink = err != nil, nil
	return format.Encode(&self), nil
}

// Missing reports whether the store was opened without its link key, as Optional allows.
func (g *LinkGuard) Missing() bool { return g.missing }

// unwrap checks the device's ID, which is wrapped with the key, since a keystore may not notice
// that it has been given another's bytes. Signing with the wrong key would ruin the device's chain.
func (g *LinkGuard) unwrap(device format.DeviceID, wrapped []byte) (crypt.Secret, error) {
	if bytes.Equal(wrapped, lostLink) {
		return crypt.Secret{}, ErrLost
	}
	if g.Keystore == nil {
		return crypt.Secret{}, fmt.Errorf("%w, so only the app that has that keystore can open it", ErrKeystore)
	}
	plain, err := g.Keystore.Unwrap(wrapped)
	if err != nil {
		return crypt.Secret{}, fmt.Errorf("%w, which did not unwrap it: %w", ErrKeystore, err)
	}
	var link crypt.Secret
	if copy(link[:], plain); !bytes.Equal(plain, withCheck(link, device)) {
		return crypt.Secret{}, fmt.Errorf("%w, which gave back something else", ErrKeystore)
	}
	return link, nil
}

func withCheck(link crypt.Secret, device format.DeviceID) []byte {
	check := link.Derive("guarded link", device[:])
	return slices.Concat(link[:], check[:])
}

// Writes returns a transaction's writes as they should be stored.
func (g *LinkGuard) Writes(writes []kv.Write) ([]kv.Write, error) {
	if !g.missing && (g.Keystore == nil || !slices.ContainsFunc(writes, isIdentity)) {
		return writes, nil
	}
	writes = slices.Clone(writes)
	for i, w := range writes {
		if !isIdentity(w) {
			continue
		}
		var self storedIdentity
		if err := format.DecodeStored(w.Value, &self); err != nil {
			return nil, err
		}
		if g.missing = self.Link == (crypt.Secret{}); g.missing || g.Keystore == nil {
			continue
		}
		if err := g.wrap(&self); err != nil {
			return nil, err
		}
		writes[i].Value = format.Encode(&self)
	}
	if g.missing {
		return nil, fmt.Errorf("%w, which did not unwrap it", ErrKeystore)
	}
	return writes, nil
}

// wrap tries the way back too, before the only other copy of the key is gone.
func (g *LinkGuard) wrap(self *storedIdentity) error {
	wrapped, err := g.Keystore.Wrap(withCheck(self.Link, self.Device))
	if err != nil {
		return fmt.Errorf("%w, which did not wrap it: %w", ErrKeystore, err)
	}
	// Bindings to other languages may lend a slice only for the call.
	self.Link, self.GuardedLink = crypt.Secret{}, append([]byte{}, wrapped...)
	_, err = g.unwrap(self.Device, self.GuardedLink)
	return err
}

// WantsRewrite reports whether the identity should be stored again, since there is now a keystore to wrap its link key.
func (g *LinkGuard) WantsRewrite() bool { return g.bare && g.Keystore != nil }

// Disarm returns the writes that take the keys out of a store which is no longer the folder's vault: the author keys under
// an unlock key, the bare link key if there is a keystore, and if asked the author keys under the passphrase.
func (g *LinkGuard) Disarm(d kv.Disk, passphrase bool) (writes []kv.Write, err error) {
	self, err := readIdentity(d)
	if err != nil {
		return nil, err
	}
	bare, opens := g.Keystore != nil && self.GuardedLink == nil, passphrase && len(self.Wrapped.Sealed) > 0
	if bare {
		if err := g.wrap(&self); err != nil {
			return nil, err
		}
	}
	if opens {
		self.Wrapped.Sealed = nil
	}
	if bare || opens {
		writes = append(writes, self.write())
	}
	keyed, err := d.Get(kv.Meta, keyedAuthorKey)
	if keyed != nil {
		writes = append(writes, kv.Write{Table: kv.Meta, Key: keyedAuthorKey})
	}
	return writes, err
}

// RewrapIn returns the write that has the author keys wrapped anew in a store which is no longer the folder's vault.
func RewrapIn(d kv.Disk, rewrap func(crypt.Wrapped) (crypt.Wrapped, error)) ([]kv.Write, error) {
	self, err := readIdentity(d)
	if err != nil {
		return nil, err
	}
	if self.Wrapped, err = rewrap(self.Wrapped); err != nil {
		return nil, err
	}
	return []kv.Write{self.write()}, nil
}
