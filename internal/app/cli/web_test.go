package cli

import (
	"crypto/tls"
	"crypto/x509"
	"testing"

	"keystead.example/keystead/internal/host/certificate"
	"keystead.example/keystead/internal/proto/wire"
)

func TestTheWebAppSharesNoNameOrCertificateWithAServer(t *testing.T) {
	servers := []wire.Server{{Addr: "home.example.org:7443", Also: "wss://Relay.example.org:7443/relay"}}
	for _, c := range []struct {
		name, certified string
		apart           bool
	}{
		{"vault.example.org", "", true}, {"", "vault.example.org", true}, {"home.example.org", "", true},
		{"relay.example.org", "", false}, {"vault.example.org", "*.example.org", false},
	} {
		secure := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &tls.Certificate{Leaf: &x509.Certificate{DNSNames: []string{c.certified}}}, nil
		}}
		if err := checkApart(servers, c.name, certificate.Source{CertFile: c.certified}, secure); (err == nil) != c.apart {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
