package certificate

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var quiet = slog.New(slog.DiscardHandler)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// write puts a new certificate and its key in one file.
func write(file, name string) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: []string{name}, NotAfter: time.Now().Add(time.Hour)}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, template, public, private))})
	must(0, os.WriteFile(file, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(private))})...), 0o600))
}

func TestARenewedFileIsTakenUpAndABrokenOneIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := filepath.Join(t.TempDir(), "site.pem")
		write(file, "first.example")
		config, _, err := Source{CertFile: file}.Open("", nil, quiet)
		must(0, err)
		expect := func(want string) {
			t.Helper()
			if time.Sleep(rereadEvery); must(config.GetCertificate(nil)).Leaf.DNSNames[0] != want {
				t.Errorf("it does not serve %s", want)
			}
		}
		must(0, os.WriteFile(file, []byte("half written"), 0o600))
		expect("first.example")
		write(file, "second.example")
		expect("second.example")
	})
}

func TestASourceThatCannotWorkIsRefusedAtTheStart(t *testing.T) {
	const nowhere = "https://127.0.0.1:1/"
	for _, c := range []struct {
		Source
		name, want string
	}{
		{Source{ACME: true, Directory: nowhere, CertFile: "x"}, "a.example", "either"},
		{Source{ACME: true, Directory: nowhere}, "192.0.2.1", "public host name"},
		{Source{ACME: true, Directory: nowhere}, "nas", "public host name"},
		{Source{ACME: true}, "a.example", "an authority"},
		{Source{KeyFile: "x"}, "a.example", "needs --cert-file"},
		{Source{CertFile: filepath.Join(t.TempDir(), "missing")}, "a.example", "reading the certificate"},
	} {
		if _, _, err := c.Open(t.TempDir(), []string{c.name}, quiet); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
