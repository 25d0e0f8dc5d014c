package browser

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/go-webauthn/webauthn/protocol"
	"github.com/go-webauthn/webauthn/webauthn"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/importer"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/passkey"
)

// account is what the bank keeps of a passkey that another product has registered.
type account struct {
	handle     passkey.Bytes
	credential webauthn.Credential
}

func (a account) WebAuthnID() []byte        { return a.handle }
func (account) WebAuthnName() string        { return "ada" }
func (account) WebAuthnDisplayName() string { return "Ada" }
func (a account) WebAuthnCredentials() []webauthn.Credential {
	return []webauthn.Credential{a.credential}
}

// registerElsewhere returns a new account, and its private key.
func (r *rig) registerElsewhere() (account, passkey.Bytes) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	r.ok(err)
	point, err := private.PublicKey.Bytes()
	r.ok(err)
	public, err := cbor.Marshal(map[int]any{1: 2, 3: -7, -1: 1, -2: point[1:33], -3: point[33:]})
	r.ok(err)
	der, err := x509.MarshalPKCS8PrivateKey(private)
	r.ok(err)
	flags := webauthn.CredentialFlags{UserPresent: true, UserVerified: true, BackupEligible: true, BackupState: true}
	return account{random(20), webauthn.Credential{ID: random(16), PublicKey: public, Flags: flags}}, der
}

func (r *rig) importFile(text string) keystead.Imported {
	r.Helper()
	file, err := importer.Read([]byte(text), importer.Options{})
	r.ok(err)
	return do(r, ops.Import, ops.Importing{Entries: file.Entries})
}

// signInAtBank has go-webauthn ask for a sign-in and judge the answer.
func (x *extension) signInAtBank(a account, path string) error {
	bank, err := webauthn.New(&webauthn.Config{RPID: "bank.example", RPDisplayName: "Bank", RPOrigins: []string{bankOrigin}})
	x.ok(err)
	request, session, err := bank.BeginLogin(a, webauthn.WithUserVerification(protocol.VerificationRequired))
	x.ok(err)
	var options fields
	text, err := json.Marshal(request.Response)
	x.ok(err)
	x.ok(json.Unmarshal(text, &options))
	answer := x.begin(actionSignIn, bankOrigin, options)
	x.ok(x.allow(path, passphrase))
	c := answer(0)
	text, err = json.Marshal(fields{"id": c.ID, "rawId": c.ID, "type": c.Type, "response": c.Response}) // The extension adds rawId.
	x.ok(err)
	parsed, err := protocol.ParseCredentialRequestResponseBytes(text)
	x.ok(err)
	_, err = bank.ValidateLogin(a, *session, parsed)
	return err
}

func TestImportedPasskeysSignIn(t *testing.T) {
	bitwarden := func(id string, a account, key passkey.Bytes, year int) string {
		return fmt.Sprintf(`{"encrypted": false, "items": [{"id": "1", "type": 1, "name": "bank", "revisionDate": "%d-01-01T00:00:00Z",
			"login": {"fido2Credentials": [{"credentialId": %q, "keyValue": %q, "rpId": "bank.example", "userHandle": %q, "counter": "0"}]}}]}`, year, id, key, a.handle)
	}
	for name, export := range map[string]func(a account, key passkey.Bytes, year int) string{
		"made by Bitwarden": func(a account, key passkey.Bytes, year int) string {
			id := a.credential.ID
			return bitwarden(fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:]), a, key, year)
		},
		"imported by Bitwarden": func(a account, key passkey.Bytes, year int) string {
			return bitwarden("b64."+passkey.Bytes(a.credential.ID).String(), a, key, year)
		},
		"CXF": func(a account, key passkey.Bytes, year int) string {
			return fmt.Sprintf(`{"version": {"major": 1, "minor": 0}, "exporterRpId": "phone.example", "accounts": [{"id": "QQ", "items": [{"id": "MQ",
				"title": "bank", "modifiedAt": %d, "credentials": [{"type": "passkey", "credentialId": %q, "key": %q, "rpId": "bank.example", "userHandle": %q}]}]}]}`,
				(year-1970)*365*86400, passkey.Bytes(a.credential.ID), key, a.handle)
		},
	} {
		t.Run(name, func(t *testing.T) {
			x := newRig(t).approved()
			first, key := x.registerElsewhere()
			x.importFile(export(first, key, 1990))
			x.ok(x.signInAtBank(first, "bank"))

			// The owner replaces the passkey in the other product, and exports again.
			second, key := x.registerElsewhere()
			if got := x.importFile(export(second, key, 1991)); got.Added != 0 {
				t.Errorf("the second import gave %+v", got)
			}
			x.ok(x.signInAtBank(second, "bank"))

			second.credential.PublicKey = first.credential.PublicKey
			if x.signInAtBank(second, "bank") == nil {
				t.Error("the bank took a signature by another key")
			}
		})
	}
}
