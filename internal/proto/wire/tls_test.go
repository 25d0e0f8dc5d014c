package wire

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"slices"
	"testing"
)

type countingConn struct {
	net.Conn
	bytes int
}

func (c *countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes += n
	return n, err
}

func (c *countingConn) Write(p []byte) (int, error) {
	c.bytes += len(p)
	return c.Conn.Write(p)
}

func shake(t *testing.T, server *tls.Config, pin Key) (bytes int, err error) {
	ln, err := tls.Listen("tcp", "127.0.0.1:0", server)
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	go func() {
		if c, err := ln.Accept(); err == nil {
			defer c.Close()
			_, _ = c.Write([]byte{0})
		}
	}()
	raw, err := net.Dial("tcp", ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close()
	counted := &countingConn{Conn: raw}
	_, err = tls.Client(counted, ClientTLS(pin)).Read(make([]byte, 1))
	return counted.bytes, err
}

func TestTLSIsSmallAndPinned(t *testing.T) {
	key, other := ed25519.NewKeyFromSeed(run(1, 32)), ed25519.NewKeyFromSeed(run(2, 32))
	config, err := ServerTLS(key)
	if err != nil {
		t.Fatal(err)
	}
	bytes, err := shake(t, config, Key(key[32:]))
	if t.Logf("a handshake, one byte and a close take %d bytes", bytes); err != nil || bytes > 850 {
		t.Errorf("%d bytes: %v", bytes, err)
	}
	if _, err := shake(t, config, Key(other[32:])); !errors.Is(err, ErrWrongKey) {
		t.Errorf("another server's key: %v", err)
	}
	impostor := config.Clone()
	impostor.Certificates = []tls.Certificate{{Certificate: config.Certificates[0].Certificate, PrivateKey: other}}
	if _, err := shake(t, impostor, Key(key[32:])); err == nil {
		t.Error("a copied certificate was accepted without its private key")
	}
}

func TestAClientWithoutX25519IsServedAndTheCertificateHasAnIssuer(t *testing.T) {
	key := ed25519.NewKeyFromSeed(run(1, 32))
	config, err := ServerTLS(key)
	if err != nil {
		t.Fatal(err)
	}
	if cert, err := x509.ParseCertificate(config.Certificates[0].Certificate[0]); err != nil || len(cert.Issuer.Names) == 0 {
		t.Errorf("no issuer: %v", err)
	}
	near, far := net.Pipe()
	defer near.Close()
	go func() { _ = tls.Server(far, config).Handshake() }()
	client := ClientTLS(Key(key[32:]))
	client.CurvePreferences = slices.DeleteFunc(client.CurvePreferences, func(c tls.CurveID) bool { return c == tls.X25519 })
	if err := tls.Client(near, client).Handshake(); err != nil || len(client.CurvePreferences) == 0 {
		t.Errorf("with the curves of FIPS mode, %v: %v", client.CurvePreferences, err)
	}
}
