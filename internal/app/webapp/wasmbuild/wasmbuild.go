// Package wasmbuild compiles the browser's device. The same sources and the same release of Go always give the same bytes.
package wasmbuild

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/andybalholm/brotli"

	"keystead.example/keystead/internal/app/webapp"
)

// Program is the device's package.
const Program = "keystead.example/keystead/cmd/keystead-wasm"

// inlining returns the flags that turn it off where little time is spent, which makes the download a ninth smaller.
// With none at all, the first read of the records takes twice as long (journal/the-web-apps-speed.md).
func inlining() (flags []string) {
	for _, cold := range []string{
		"keystead.example/...", "archive/...", "crypto/tls", "crypto/x509", "encoding/asn1", "encoding/xml", "image/...", "log/...", "net/...", "regexp/...",
		"github.com/quic-go/...", "github.com/skip2/...", "github.com/tobischo/gokeepasslib/...", "golang.org/x/net/...",
	} {
		flags = append(flags, "-gcflags="+cold+"=-l")
	}
	for _, hot := range []string{"lists", "names", "proto/crypt", "vault/records", "vault/records/codec"} { // The last match counts.
		flags = append(flags, "-gcflags=keystead.example/keystead/internal/"+hot+"=")
	}
	return flags
}

// Into writes into a folder what webapp.New needs. quality is Brotli's, from 0 to 11.
func Into(ctx context.Context, dir string, quality int) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	plain := filepath.Join(dir, "plain.wasm")
	defer os.Remove(plain) //nolint:errcheck // It is not there after a failure.
	if _, err := runGo(ctx, slices.Concat([]string{"build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-o", plain}, inlining(), []string{Program})...); err != nil {
		return err
	}
	root, err := runGo(ctx, "env", "GOROOT")
	if err != nil {
		return err
	}
	loader, loaderErr := os.ReadFile(filepath.Join(strings.TrimSpace(root), "lib", "wasm", webapp.Loader))
	program, programErr := os.ReadFile(plain)
	if programErr == nil {
		program, programErr = joinSegments(program)
	}
	var packed bytes.Buffer
	w := brotli.NewWriterOptions(&packed, brotli.WriterOptions{Quality: quality, LGWin: 24})
	_, err = w.Write(program)
	if err := errors.Join(loaderErr, programErr, err, w.Close()); err != nil {
		return err
	}
	sum := sha256.Sum256(program)
	write := func(name string, data []byte) error { return os.WriteFile(filepath.Join(dir, name), data, 0o600) }
	return errors.Join(write(webapp.Loader, loader), write(webapp.PackedProgram, packed.Bytes()), write(webapp.ProgramSum, sum[:]))
}

func runGo(ctx context.Context, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, "go", args...)
	var said strings.Builder
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOOS=js", "GOARCH=wasm", "CGO_ENABLED=0"), &said
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w: %s", args[0], err, &said)
	}
	return string(out), nil
}
