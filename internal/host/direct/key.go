package direct

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
)

// nodeID tells endpoints apart: a device's Tag, then bytes that are random for each
// Endpoint. It is only ever sent encrypted, and proves no identity: envelopes do that.
type nodeID [8]byte

func newNodeID(tag Tag) (id nodeID) {
	_, _ = rand.Read(id[copy(id[:], tag[:]):])
	return id
}

func (id nodeID) tag() Tag { return Tag(id[:len(Tag{})]) }

// anyNode stands, in a list of nodes, for all of one device's.
func anyNode(tag Tag) (id nodeID) {
	copy(id[:], tag[:])
	return id
}

// dials reports whether id opens the link to other. Since only one end of a
// pair does, they never race to make two.
func (id nodeID) dials(other nodeID) bool { return string(id[:]) < string(other[:]) }

// A purpose keeps what was sealed or proved for one use from passing for another.
type purpose string

const (
	forKnock  purpose = "knock"
	forName   purpose = "name"
	forSpared purpose = "spared"
	forSignal purpose = "signal"
	forDialer purpose = "dialer"
	forCallee purpose = "callee"
)

const proofSize = sha256.Size

// key is what one meeting secret yields.
type key struct {
	secret [32]byte
	aead   cipher.AEAD
	mac    []byte
}

func newKey(secret [32]byte) *key {
	material := must(hkdf.Key(sha256.New, secret[:], nil, "keystead v1 direct", 64))
	return &key{secret, must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(material[:32])))), material[32:]}
}

func (k *key) seal(dst []byte, p purpose, plain []byte) []byte {
	return k.aead.Seal(dst, nil, plain, []byte(p)) //nolint:gosec // This AEAD draws its own random nonce.
}

// unseal returns the contents and the first of keys that opens them, or nil.
func unseal(keys []*key, p purpose, sealed []byte) ([]byte, *key) {
	for _, k := range keys {
		if plain, err := k.aead.Open(nil, nil, sealed, []byte(p)); err == nil {
			return plain, k
		}
	}
	return nil, nil
}

// prove shows that node knows the secret, in the TLS session that gave binding alone.
func (k *key) prove(p purpose, binding []byte, node nodeID) []byte {
	mac := hmac.New(sha256.New, k.mac)
	mac.Write([]byte(p))
	mac.Write(binding)
	mac.Write(node[:])
	return mac.Sum(nil)
}

// must is for calls that fail only on arguments that are constants here.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
