package sshagent

import (
	"context"
	"crypto/ed25519"
	"encoding/pem"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// savedKey is a vault whose every record has this text.
type savedKey string

func (text savedKey) Call(_ context.Context, r ops.Request) error {
	*r.Out.(*keystead.Record) = keystead.Record{Fields: map[string]string{"key": string(text)}}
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
