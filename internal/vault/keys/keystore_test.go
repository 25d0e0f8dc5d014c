package keys

import (
	"bytes"
	"errors"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/lab/memdisk"
)

// mirror is a keystore that wraps nothing, so that a fuzzer chooses what it gives back.
type mirror struct{}

func (mirror) Wrap(secret []byte) ([]byte, error) { return secret, nil }

func (mirror) Unwrap(wrapped []byte) ([]byte, error) { return wrapped, nil }

func FuzzGuardedIdentity(f *testing.F) {
	key := crypt.Secret{1} // fixed, since the fuzzer's processes share their inputs
	guarded, err := (&LinkGuard{Keystore: mirror{}}).Writes([]kv.Write{{Table: kv.Meta, Key: IdentityKey, Value: format.Encode(&Identity{Link: key})}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(guarded[0].Value)
	f.Fuzz(func(t *testing.T, value []byte) {
		disk := new(memdisk.Tables)
		disk.Apply(kv.Write{Table: kv.Meta, Key: IdentityKey, Value: value})
		shown, err := (&LinkGuard{Keystore: mirror{}}).Disk(disk).Get(kv.Meta, IdentityKey)
		if link := linkIn(shown); err == nil && link != linkIn(value) && link != key {
			t.Fatal("an altered link key was unwrapped")
		}
	})
}

// linkIn returns the link key that a stored identity holds in the clear, or zero.
func linkIn(stored []byte) crypt.Secret {
	var self storedIdentity
	_ = format.Decode(stored, &self)
	return self.Link
}

// The wrapped key lies beside the identity's own fields, where earlier releases stored it.
func TestAGuardedIdentityIsStoredFlatAndReadBack(t *testing.T) {
	self := format.Encode(&Identity{Vault: format.Hash{1}, Link: crypt.Secret{2}})
	guard := &LinkGuard{Keystore: mirror{}}
	writes, err := guard.Writes([]kv.Write{{Table: kv.Meta, Key: IdentityKey, Value: self}})
	if err != nil {
		t.Fatal(err)
	}
	var flat struct {
		Vault   format.Hash  `cbor:"1,keyasint"`
		Link    crypt.Secret `cbor:"3,keyasint"`
		Guarded []byte       `cbor:"60,keyasint"`
	}
	if err := format.DecodeStored(writes[0].Value, &flat); err != nil || flat.Vault != (format.Hash{1}) || flat.Link != (crypt.Secret{}) || flat.Guarded == nil {
		t.Errorf("stored as %+v: %v", flat, err)
	}
	disk := new(memdisk.Tables)
	disk.Apply(writes...)
	if shown, err := guard.Disk(disk).Get(kv.Meta, IdentityKey); err != nil || !bytes.Equal(shown, self) {
		t.Errorf("read back as %x: %v", shown, err)
	}
	if _, err := new(LinkGuard).Disk(disk).Get(kv.Meta, IdentityKey); !errors.Is(err, ErrKeystore) {
		t.Errorf("without a keystore: %v", err)
	}
}
