// Package certificate gives a program the certificate that browsers want of a web site: by ACME, or from files.
package certificate

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"

	"github.com/spf13/pflag"
	"golang.org/x/crypto/acme"
)

// Source says where a certificate comes from. Its zero value is nowhere.
type Source struct {
	ACME             bool
	Directory, Email string
	CertFile         string
	KeyFile          string
}

// AddFlags lets a command line fill in s.
func (s *Source) AddFlags(f *pflag.FlagSet) {
	// --acme lets browsers in with no reverse proxy. It is off because it needs a public name and port 443, and accepts
	// another party's terms. Turn it on where both are at hand. See journal/one-port.md.
	f.BoolVar(&s.ACME, "acme", false, "get and renew a certificate by ACME, and accept that authority's terms; port 443 of the name must lead here")
	f.StringVar(&s.Directory, "acme-directory", acme.LetsEncryptURL, "the authority's `URL`")
	f.StringVar(&s.Email, "acme-email", "", "an `address` to give the authority")
	f.StringVar(&s.CertFile, "cert-file", "", "PEM `file` with a certificate and its chain, in place of --acme; a renewed one is taken up")
	f.StringVar(&s.KeyFile, "key-file", "", "PEM `file` with its key (default: --cert-file)")
}

// Given reports whether s names a source.
func (s Source) Given() bool { return s.ACME || s.CertFile != "" || s.KeyFile != "" }

// Open returns the TLS settings of a site with these names, which speaks HTTP/1.1. ACME keeps its keys in dir, which nothing else may share.
// The caller runs obtain in a goroutine once the port listens, so that the first visitor need not wait, and a failure is logged at once.
func (s Source) Open(dir string, names []string, log *slog.Logger) (_ *tls.Config, obtain func(context.Context), err error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}}
	switch {
	case s.ACME && (s.CertFile != "" || s.KeyFile != ""):
		return nil, nil, errors.New("give either --acme or --cert-file")
	case s.ACME:
		a, err := newAuthority(s, dir, names, log)
		if err != nil {
			return nil, nil, err
		}
		config.GetCertificate, config.NextProtos = a.certificate, append(config.NextProtos, acme.ALPNProto)
		return config, a.obtain, nil
	case s.CertFile == "":
		return nil, nil, errors.New("--key-file needs --cert-file")
	}
	f := &files{cert: s.CertFile, key: cmp.Or(s.KeyFile, s.CertFile), log: log}
	config.GetCertificate = f.certificate
	return config, func(context.Context) {}, f.load()
}
