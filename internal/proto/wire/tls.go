package wire

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"
	"time"
)

// ALPN names the protocol in the TLS handshake, and as a WebSocket subprotocol.
// Over WebSocket, binary messages carry the same TLS stream, cut anywhere.
const ALPN = "keystead"

// RecordSize is the most that a client should put in one TLS record. A server
// keeps a buffer as large as the largest record for as long as the connection lasts.
const RecordSize = 2000

// ErrWrongKey means that a server does not hold the key of its list entry.
var ErrWrongKey = errors.New("server's key is not the one in the server list")

// ErrWebSite means that what answers at a server's address is no server at all.
var ErrWebSite = errors.New("a web site answers in the server's place, as a Wi-Fi sign-in page does")

// baseTLS leaves out post-quantum key exchange, which would triple the size of
// a handshake to protect envelopes that are sealed already, and session
// tickets, by which a server could follow a device from network to network.
func baseTLS() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519, tls.CurveP256}, // P-256 only where FIPS mode forbids the first
		NextProtos:                  []string{ALPN},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// ServerTLS returns a server's TLS settings. Its certificate is only a carrier
// for the key: it names no host and never expires.
func ServerTLS(key ed25519.PrivateKey) (*tls.Config, error) {
	der, err := certificate(key)
	if err != nil {
		return nil, fmt.Errorf("making a certificate: %w", err)
	}
	config := baseTLS()
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}
	return config, nil
}

// certificate leaves the signature empty. A signature by the key itself would
// prove nothing, and the handshake has its own.
func certificate(key ed25519.PrivateKey) ([]byte, error) {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: "k"}, // RFC 5280 requires an issuer, and some parsers insist
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	var parts struct {
		Contents, Algorithm asn1.RawValue
		Signature           asn1.BitString
	}
	if _, err := asn1.Unmarshal(der, &parts); err != nil {
		return nil, err
	}
	parts.Signature = asn1.BitString{}
	return asn1.Marshal(parts)
}

// ClientTLS returns TLS settings that accept only the server with this key.
func ClientTLS(server Key) *tls.Config {
	config := baseTLS()
	// The pin replaces the chain. crypto/tls still checks that the server holds its certificate's key.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		key, ours := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
		if !ours { // Browsers take no such key.
			return ErrWebSite
		}
		if !bytes.Equal(key, server[:]) {
			return ErrWrongKey
		}
		return nil
	}
	return config
}
