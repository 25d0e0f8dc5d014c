package crypt

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

var (
	random  = rand.NewChaCha8([32]byte{})
	a, b, c = NewDevice(random, "a"), NewDevice(random, "b"), NewDevice(random, "c")
	letter  = []byte("a letter")
)

func post(d *Device) *Post { return NewPost(d.Link, Secret{1}) }

func bodySum(body []byte) []byte { sum := sha256.Sum256(body); return sum[:] }

func sealed(readers ...*Device) []byte {
	var keys []format.PublicKey
	for _, r := range readers {
		keys = append(keys, r.Identity.LinkDH)
	}
	return post(a).Seal(rand.NewChaCha8([32]byte{}), keys, letter)
}

func TestEnvelopeOpensOnlyForItsReaders(t *testing.T) {
	e := sealed(b)
	if o, err := post(b).Open(e); err != nil || o.Sender != a.Identity.LinkDH || !bytes.Equal(o.Letter, letter) {
		t.Fatalf("%+v, %v", o, err)
	}
	if o, err := post(c).Open(e); !errors.Is(err, ErrNotForUs) || o.Letter != nil {
		t.Errorf("another member gets %v", err)
	}
	if _, err := NewPost(b.Link, Secret{2}).Open(e); !errors.Is(err, ErrOpen) {
		t.Errorf("another vault gets %v", err)
	}
	for i := range e {
		e[i] ^= 1
		if _, err := post(b).Open(e); err == nil || errors.Is(err, ErrNotForUs) {
			t.Fatalf("a change to byte %d gives %v", i, err)
		}
		e[i] ^= 1
	}
}

// A reader knows the body's key and the vault secret, but not the other reader's stanza key.
func TestReaderCannotWriteInTheSendersName(t *testing.T) {
	e, thief := sealed(b, c), post(b)
	nonce, bodyAt := e[1:senderAt], stanzasAt+2*sealedKey
	key := must(must(thief.pair(a.Identity.LinkDH)).from.Open(nil, nonce, e[stanzasAt:][:sealedKey], bodySum(e[bodyAt:])))
	e = Secret(key).aead().Seal(e[:bodyAt], nonce, []byte("a forgery"), nil)
	rest := senderContext(e[0], bodySum(e[bodyAt:]), e[countAt:bodyAt])
	copy(e[senderAt:], thief.outer.Seal(nil, nonce, a.Identity.LinkDH[:], rest[:]))
	if o, err := post(c).Open(e); !errors.Is(err, ErrNotForUs) {
		t.Fatalf("%q, %v", o.Letter, err)
	}
}

func TestContentHidesLengthAndBindsContext(t *testing.T) {
	key := NewSecret(random)
	keys := Keyring{key.ID(): key}
	short, long := keys.Seal(random, key.ID(), format.Hash{1}, []byte("x")), keys.Seal(random, key.ID(), format.Hash{1}, make([]byte, 200))
	if got, err := keys.Open(format.Hash{1}, short); err != nil || string(got) != "x" || len(short) != len(long) {
		t.Errorf("%q, %v; sizes %d and %d", got, err, len(short), len(long))
	}
	if _, err := keys.Open(format.Hash{2}, short); !errors.Is(err, ErrOpen) {
		t.Errorf("another context gives %v", err)
	}
	if _, err := (Keyring{}).Open(format.Hash{1}, short); !errors.Is(err, ErrNoKey) {
		t.Errorf("no key gives %v", err)
	}
	if size := len(keys.Seal(random, key.ID(), format.Hash{}, make([]byte, format.ChunkSize))); size > format.MaxChunk {
		t.Errorf("a full piece of a snapshot takes %d bytes", size)
	}
}

func TestAnOpenerFollowsTheKeysAndSparesWhatAwaitsOne(t *testing.T) {
	first, second, late := NewSecret(random), NewSecret(random), NewSecret(random)
	keys := Keyring{first.ID(): first, second.ID(): second}
	seal := func(key Secret) []byte {
		return Keyring{key.ID(): key}.Seal(random, key.ID(), format.Hash{1}, []byte("secret"))
	}
	opener, waiting := keys.Opener(), seal(late)
	opens := func(content []byte) {
		t.Helper()
		if got, err := opener.OpenInPlace(format.Hash{1}, content); err != nil || string(got) != "secret" || !bytes.Contains(content, got) {
			t.Errorf("%q, %v", got, err)
		}
	}
	for _, key := range []Secret{first, first, second, first} {
		opens(seal(key))
		if _, err := opener.OpenInPlace(format.Hash{1}, waiting); !errors.Is(err, ErrNoKey) {
			t.Errorf("no key gives %v", err)
		}
		if _, err := opener.OpenInPlace(format.Hash{2}, seal(key)); !errors.Is(err, ErrOpen) {
			t.Errorf("another context gives %v", err)
		}
	}
	keys[late.ID()] = late
	opens(waiting)
}

func TestPassphraseIgnoresHowAccentsAreComposed(t *testing.T) {
	w := a.Author.Wrap(random, []byte("caf\u00e9"), CheapCost)
	if author, err := w.Unwrap([]byte("cafe\u0301")); err != nil || author.Seed != a.Author.Seed {
		t.Error(err)
	}
	if _, err := w.Unwrap([]byte("cafe")); !errors.Is(err, ErrOpen) {
		t.Errorf("a wrong passphrase gives %v", err)
	}
}

func FuzzEnvelope(f *testing.F) {
	genuine, reader := sealed(b, c), post(b)
	f.Add(genuine)
	f.Add(append([]byte{1}, genuine[1:]...))
	f.Fuzz(func(t *testing.T, e []byte) {
		if _, err := reader.Open(e); (err == nil) != bytes.Equal(e, genuine) {
			t.Fatal(err)
		}
	})
}

func TestNothingIsSealedUnderAMissingKey(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("content was sealed under a key of zeros")
		}
	}()
	Keyring{}.Seal(random, format.KeyID{1}, format.Hash{}, letter)
}
