package passkey

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/weppos/publicsuffix-go/net/publicsuffix"

	"keystead.example/keystead/internal/vault/records"
)

const bank = "https://bank.example"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func creation(algorithm int) []byte {
	return fmt.Appendf(nil, `{"challenge":"AQID","user":{"id":"BAU","name":"ada"},"pubKeyCredParams":[{"type":"public-key","alg":-36},{"type":"public-key","alg":%d}]}`, algorithm)
}

func TestAnOriginSpeaksOnlyForItsOwnParty(t *testing.T) {
	for _, c := range []struct {
		origin, party string
		want          error
	}{
		{bank, "", nil},
		{"https://a.b.bank.example:8443", "bank.example", nil},
		{"https://www.bank.co.uk", "bank.co.uk", nil},
		{"http://localhost:3000", "localhost", nil},
		{"https://xn--bnk-qla.example", "xn--bnk-qla.example", nil},
		{"https://mybank.example", "bank.example", ErrParty},
		{"https://bank.example.evil.test", "bank.example", ErrParty},
		{bank, "www.bank.example", ErrParty},
		{bank, "example", ErrParty},
		{bank, bank, ErrParty},
		{"https://bank.co.uk", "co.uk", ErrParty},
		{"https://eve.github.io", "github.io", ErrParty},
		{"https://eve.s3.amazonaws.com", "amazonaws.com", ErrParty},
		{"http://bank.example", "", ErrOrigin},
		{"http://notlocalhost", "", ErrOrigin},
		{"http://127.0.0.1:61000", "", ErrOrigin},
		{"https://192.0.2.1", "", ErrOrigin},
		{"https://[::1]", "", ErrOrigin},
		{"https://evil.test@bank.example", "", ErrOrigin},
		{"ftp://bank.example", "", ErrOrigin},
		{"null", "", ErrOrigin},
		{"", "bank.example", ErrOrigin},
	} {
		options := fmt.Appendf(nil, `{"challenge":"AQID","rpId":%[1]q,"rp":{"id":%[1]q},"user":{"id":"AQ"}}`, c.party)
		_, signIn := ParseSignIn(c.origin, options)
		if _, register := ParseRegistration(c.origin, options); !errors.Is(signIn, c.want) || !errors.Is(register, c.want) {
			t.Errorf("%q for %q: %v and %v, want %v", c.origin, c.party, signIn, register, c.want)
		}
	}
}

func TestBadRegistrations(t *testing.T) {
	for options, want := range map[string]error{
		``: ErrOptions, `{"challenge":"+/"}`: ErrOptions, `{}`: ErrChallenge, `{"challenge":"AQ"}`: ErrUser, string(creation(-35)): ErrAlgorithm,
		`{"challenge":"AQ","user":{"id":"` + make(Bytes, 65).String() + `"}}`: ErrUser,
	} {
		if _, err := ParseRegistration(bank, []byte(options)); !errors.Is(err, want) {
			t.Errorf("%s: %v, want %v", options, err, want)
		}
	}
}

// The expected bytes are spelled out from the standards, with no use of the encoder.
func TestTheBytesThatASiteGets(t *testing.T) {
	party := sha256.Sum256([]byte("bank.example"))
	for algorithm, check := range map[int]x509.SignatureAlgorithm{-7: x509.ECDSAWithSHA256, -8: x509.PureEd25519, -257: x509.SHA256WithRSA} {
		r := must(ParseRegistration(bank, creation(algorithm)))
		key := must(Read(must(r.NewKey())))
		made := must(r.Attest(key, Facts{Verified: true}))
		public := must(x509.ParsePKIXPublicKey(made.Response.PublicKey))
		var cose string
		switch k := public.(type) {
		case *ecdsa.PublicKey:
			cose = fmt.Sprintf("a5010203262001215820%x225820%x", must(k.Bytes())[1:33], must(k.Bytes())[33:])
		case ed25519.PublicKey:
			cose = fmt.Sprintf("a4010103272006215820%x", []byte(k))
		case *rsa.PublicKey:
			cose = fmt.Sprintf("a401030339010020590100%x2143010001", k.N.Bytes())
		}
		if got, want := fmt.Sprintf("%x", []byte(made.Response.Data)), fmt.Sprintf("%x4d%040d0020%x%s", party, 0, []byte(made.ID), cose); got != want {
			t.Errorf("%d: the data are\n%s, want\n%s", algorithm, got, want)
		}
		if a := made.Response.Attestation; !bytes.HasPrefix(a, []byte("\xa3cfmtdnonegattStmt\xa0hauthData")) || !bytes.HasSuffix(a, made.Response.Data) {
			t.Errorf("%d: the attestation is %q", algorithm, []byte(a))
		}

		used := must(must(ParseSignIn(bank, []byte(`{"challenge":"-_8"}`))).Sign(key, Facts{BackedUp: true})).Response
		const client = `{"type":"webauthn.get","challenge":"-_8","origin":"https://bank.example","crossOrigin":false}`
		data, digest := append(party[:], 0x19, 0, 0, 0, 0), sha256.Sum256([]byte(client))
		err := (&x509.Certificate{PublicKey: public}).CheckSignature(check, slices.Concat(data, digest[:]), used.Signature)
		if err != nil || string(used.ClientData) != client || !bytes.Equal(used.Data, data) || used.UserHandle.String() != "BAU" {
			t.Errorf("%d: %+v: %v", algorithm, used, err)
		}
		if _, err := must(ParseSignIn("https://www.bank.example", []byte(`{"challenge":"AQ"}`))).Sign(key, Facts{}); !errors.Is(err, ErrParty) {
			t.Errorf("%d: signing for another party gave %v", algorithm, err)
		}
	}
}

func FuzzRequest(f *testing.F) {
	f.Add(bank, creation(es256))
	f.Add("https://a.bank.co.uk:8443", []byte(`{"challenge":"AQ","rpId":"bank.co.uk","allowCredentials":[{"type":"public-key","id":"AQ=="}]}`))
	f.Fuzz(func(t *testing.T, origin string, options []byte) {
		check := func(r Request, err error) {
			if err != nil {
				return
			}
			host := must(url.Parse(origin)).Hostname()
			suffix, _ := publicsuffix.PublicSuffix(host)
			if r.party != host && (!strings.HasSuffix(host, "."+r.party) || len(r.party) <= len(suffix)) {
				t.Fatalf("%q may speak for %q", origin, r.party)
			}
		}
		check(ParseSignIn(origin, options))
		r, err := ParseRegistration(origin, options)
		check(r.Request, err)
	})
}

func FuzzKey(f *testing.F) {
	for _, algorithm := range []int{es256, edDSA, rs256} {
		f.Add(must(Registration{algorithm: algorithm}.NewKey())[records.FieldPasskey], "AQ", "Ag==")
	}
	f.Fuzz(func(t *testing.T, text, id, handle string) {
		key, err := Read(map[string]string{FieldParty: "a", records.FieldPasskey: text, fieldID: id, fieldHandle: handle})
		if err != nil {
			return
		}
		if c, err := (Request{party: "a"}).Sign(key, Facts{}); err == nil && (len(c.ID) == 0 || len(c.Response.Signature) == 0) {
			t.Fatalf("signing gave %+v", c)
		}
	})
}

func TestAKeyIsReadWhateverHasBecomeOfItsLineEnds(t *testing.T) {
	fields := must(Registration{Request: Request{party: "a"}, algorithm: es256}.NewKey())
	text, want := fields[records.FieldPasskey], must(Read(fields)).private.(*ecdsa.PrivateKey)
	for _, end := range []string{"", " ", "\r\n"} {
		fields[records.FieldPasskey] = strings.ReplaceAll(text, "\n", end)
		if key, err := Read(fields); err != nil || !want.Equal(key.private) {
			t.Errorf("with line ends %q: %v", end, err)
		}
	}
}
