package webpush

import (
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"time"
)

// MaxEndpoint is UnifiedPush's limit on an endpoint, in bytes.
const MaxEndpoint = 1000

// Subscription is all that a sender needs to reach one receiver.
type Subscription struct {
	Endpoint string `cbor:"1,keyasint"`
	Key      []byte `cbor:"2,keyasint"` // the receiver's public key on P-256, uncompressed
	Auth     []byte `cbor:"3,keyasint"`
	// Signer is the private key on P-256 that signs requests. A service may accept no other.
	Signer []byte `cbor:"4,keyasint"`
}

// Errors never quote an endpoint, since whoever knows one can wake its device.
var errEndpoint = fmt.Errorf("a push endpoint is an http or https URL of at most %d bytes, with no user name", MaxEndpoint)

// Validate checks a subscription's form. Whether its endpoint may be contacted is up to each sender's Client.
func (s *Subscription) Validate() error {
	if _, err := parseEndpoint(s.Endpoint); err != nil {
		return err
	}
	if _, err := ecdh.P256().NewPublicKey(s.Key); err != nil || len(s.Auth) != AuthSize {
		return fmt.Errorf("a subscription needs an uncompressed P-256 key and a secret of %d bytes", AuthSize)
	}
	if _, err := ecdh.P256().NewPrivateKey(s.Signer); err != nil {
		return errors.New("a subscription needs a key to sign with")
	}
	return nil
}

// Service returns the scheme, host and port of the endpoint, which are no secret.
func (s *Subscription) Service() string {
	u, err := parseEndpoint(s.Endpoint)
	if err != nil {
		return ""
	}
	return origin(u)
}

func parseEndpoint(text string) (*url.URL, error) {
	if len(text) > MaxEndpoint {
		return nil, errEndpoint
	}
	u, err := url.Parse(text)
	if err != nil || defaultPorts[u.Scheme] == "" || u.Hostname() == "" || u.User != nil || !plainASCII(u.Host) {
		return nil, errEndpoint
	}
	return u, nil
}

// plainASCII keeps a host the same to the eye, the resolver and the list of private services.
func plainASCII(host string) bool {
	for _, b := range []byte(host) {
		if b <= ' ' || b > '~' || b == '%' {
			return false
		}
	}
	return true
}

// NewKey returns the key on P-256 that a series of uniformly random candidates gives. About one
// candidate in four billion is out of range.
func NewKey(candidate func(try byte) []byte) *ecdh.PrivateKey {
	for try := byte(0); ; try++ {
		if key, err := ecdh.P256().NewPrivateKey(candidate(try)); err == nil {
			return key
		}
	}
}

// authorization returns the header of RFC 8292.
func (s *Subscription) authorization(now time.Time) (string, error) {
	const validFor = 12 * time.Hour // half of the most allowed, so that the sender's clock may be off either way
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), s.Signer)
	if err != nil {
		return "", err
	}
	text := base64.RawURLEncoding.EncodeToString
	public, publicErr := key.PublicKey.Bytes()
	claims, claimsErr := json.Marshal(map[string]any{"aud": s.Service(), "exp": now.Add(validFor).Unix()})
	signed := text([]byte(`{"typ":"JWT","alg":"ES256"}`)) + "." + text(claims)
	digest := sha256.Sum256([]byte(signed))
	r, t, err := ecdsa.Sign(rand.Reader, key, digest[:])
	if err := errors.Join(publicErr, claimsErr, err); err != nil {
		return "", err
	}
	signature := append(r.FillBytes(make([]byte, 32)), t.FillBytes(make([]byte, 32))...)
	return fmt.Sprintf("vapid t=%s.%s, k=%s", signed, text(signature), text(public)), nil
}
