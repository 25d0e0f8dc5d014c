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
	"strings"

	"github.com/andybalholm/brotli"

	"keystead.example/keystead/internal/app/webapp"
)

// Program is the device's package.
const Program = "keystead.example/keystead/cmd/keystead-wasm"

// Into writes into a folder what webapp.New needs. quality is Brotli's, from 0 to 11.
func Into(ctx context.Context, dir string, quality int) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	plain := filepath.Join(dir, "plain.wasm")
	defer os.Remove(plain) //nolint:errcheck // It is not there after a failure.
	if _, err := runGo(ctx, "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-o", plain, Program); err != nil {
		return err
	}
	root, err := runGo(ctx, "env", "GOROOT")
	if err != nil {
		return err
	}
	loader, loaderErr := os.ReadFile(filepath.Join(strings.TrimSpace(root), "lib", "wasm", webapp.Loader))
	program, programErr := os.ReadFile(plain)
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
