package importer

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"strings"
	"testing"

	"keystead.example/keystead/internal/app/passkey"
	"keystead.example/keystead/internal/vault/records"
)

func TestAPasskeyWithNoBackupFlagIsNamed(t *testing.T) {
	der, err := x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err != nil {
		t.Fatal(err)
	}
	for flag, warns := range map[string]bool{"": true, "0": false, "1": false} {
		var it item
		it.Fields = map[string]string{
			passkey.FieldParty: "shop.example", "KPEX_PASSKEY_CREDENTIAL_ID": "AQ", passkey.FieldEligible: flag,
			records.FieldPasskey: string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})),
		}
		it.checkPasskey()
		if said := strings.Join(it.doubts, "\n"); strings.Contains(said, passkey.FieldEligible) != warns || !warns && said != "" {
			t.Errorf("with the flag %q, the import says %q", flag, said)
		}
	}
}
