package sshagent

import (
	"context"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/knownbug"
)

// savedKey is a vault whose every record has this text, and an attachment that has not arrived.
type savedKey string

func (text savedKey) Call(_ context.Context, r ops.Request) error {
	if r.Op == ops.ReadAttachment.Row {
		return keystead.ErrIncomplete
	}
	*r.Out.(*keystead.Record) = keystead.Record{
		Fields: map[string]string{"key": string(text), "password": "right"}, Attachments: []keystead.Attachment{{Name: "picture"}},
		Doubts: keystead.Doubts{{What: "the phone is ahead"}},
	}
	return nil
}

func TestAKeyIsReadAsWindowsSavesIt(t *testing.T) {
	block, err := ssh.MarshalPrivateKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), "")
	if err != nil {
		t.Fatal(err)
	}
	text := "\ufeff" + strings.ReplaceAll(string(pem.EncodeToMemory(block)), "\n", "\r\n")
	if keys, err := KeysOf(t.Context(), savedKey(text), "ssh"); len(keys) != 1 {
		t.Fatalf("got %d keys: %v", len(keys), err)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func keyIn(t *testing.T, text []byte) Key {
	t.Helper()
	keys, err := KeysOf(t.Context(), savedKey(text), "ssh")
	if len(keys) != 1 {
		t.Fatalf("got %d keys: %v", len(keys), err)
	}
	return keys[0]
}

func TestAKeyAfterAnotherBlockSignsAsItsFlagsAsk(t *testing.T) {
	block := must(ssh.MarshalPrivateKey(must(rsa.GenerateKey(rand.Reader, 2048)), ""))
	key := keyIn(t, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte{1}}), pem.EncodeToMemory(block)...))
	s := session{log: slog.New(slog.DiscardHandler)}
	for flags, want := range map[agent.SignatureFlags]string{0: "ssh-rsa", 2: "rsa-sha2-256", 4: "rsa-sha2-512", 5: "rsa-sha2-512", 6: "rsa-sha2-256"} {
		if got := must(s.sign([]Key{key}, key.Public, nil, flags)).Format; got != want {
			t.Errorf("flags %d give %s", flags, got)
		}
	}
}

func TestTheCopyThatOpensSignsAndItsDoubtIsLogged(t *testing.T) {
	good := keyIn(t, pem.EncodeToMemory(must(ssh.MarshalPrivateKeyWithPassphrase(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), "", []byte("right")))))
	stale := good
	stale.passphrase = []byte("wrong")
	if _, err := stale.Signer(); !errors.Is(err, errPassphrase) {
		t.Errorf("a wrong passphrase gives %v", err)
	}
	var log strings.Builder
	s := session{log: slog.New(slog.NewTextHandler(&log, nil))}
	if err := good.Public.Verify(nil, must(s.sign([]Key{stale, good}, good.Public, nil, 0))); err != nil || !strings.Contains(log.String(), "the phone is ahead") {
		t.Errorf("got %v, and the log %q", err, log.String())
	}
}

func TestAKeyInAnotherOfOpenSSHsCiphersSigns(t *testing.T) {
	if _, err := exec.LookPath("ssh-keygen"); err != nil {
		t.Skip("OpenSSH is not installed")
	}
	file := filepath.Join(t.TempDir(), "key")
	must(exec.Command("ssh-keygen", "-t", "ed25519", "-a", "1", "-N", "right", "-Z", "aes256-gcm@openssh.com", "-f", file).Output())
	_, err := keyIn(t, must(os.ReadFile(file))).Signer()
	if errors.Is(err, errPassphrase) {
		t.Error("the right passphrase is blamed")
	}
	knownbug.Shows(t, "ssh-agent-lacks-some-ciphers", err)

	must(exec.Command("ssh-keygen", "-p", "-Z", "aes256-ctr", "-f", file, "-P", "right", "-N", "right").Output())
	must(keyIn(t, must(os.ReadFile(file))).Signer())
}

// savedFields is a vault whose every record has these fields.
type savedFields map[string]string

func (fields savedFields) Call(_ context.Context, r ops.Request) error {
	*r.Out.(*keystead.Record) = keystead.Record{Fields: fields}
	return nil
}

func newPKCS8() string {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	return string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))}))
}

func TestAPasskeyIsNoKeyForSSH(t *testing.T) {
	for _, name := range []string{"KPEX_PASSKEY_PRIVATE_KEY_PEM", "other site: KPEX_PASSKEY_PRIVATE_KEY_PEM", "content.Passkeys.key", "passkey2"} {
		own := newPKCS8()
		keys, err := KeysOf(t.Context(), savedFields{name: newPKCS8(), "key": own}, "ssh")
		if err != nil || len(keys) != 1 || string(keys[0].pem) != own {
			t.Errorf("beside %q there are %d keys: %v", name, len(keys), err)
		}
	}
}

func TestAKeyThatIsSavedTwiceIsListedOnce(t *testing.T) {
	twice := newPKCS8()
	keys := must(KeysOf(t.Context(), savedFields{"privateKey": twice, "metadata.privateKey": twice, "other": newPKCS8()}, "ssh"))
	if listed := Distinct(keys); len(listed) != 2 {
		t.Errorf("%d keys are listed", len(listed))
	}
}
