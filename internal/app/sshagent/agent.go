// Package sshagent signs for SSH with the keys of marked records. It is a guest of the daemon and keeps no key
// between two requests, so a lock, an edit or a deletion holds from the next one.
package sshagent

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"syscall"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/host/memory"
)

// Listen opens the agent's socket. It takes the place of one that a dead process has left, and of nothing else.
func Listen(path string) (*net.UnixListener, error) {
	if info, err := os.Lstat(path); err == nil {
		conn, err := net.Dial("unix", path)
		if err == nil {
			_ = conn.Close()
		}
		if info.Mode().Type() != fs.ModeSocket || !errors.Is(err, syscall.ECONNREFUSED) {
			return nil, fmt.Errorf("%s is in use, by another agent or as a file", path)
		}
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	l, err := net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// Serve answers this user's programs until ctx ends, and removes the socket.
func Serve(ctx context.Context, l *net.UnixListener, cfg daemon.Config, log *slog.Logger) {
	defer context.AfterFunc(ctx, func() { _ = l.Close() })()
	daemon.Accept(l, log, func(conn net.Conn) {
		defer conn.Close()
		_ = agent.ServeAgent(&session{ctx, daemon.NewGuest(cfg), log}, conn) // It ends only with an error, also when the client just leaves.
	})
}

// session serves one connection. That may last for days if it is forwarded, so it lets go of the daemon after each request.
type session struct {
	ctx   context.Context
	vault *daemon.Client
	log   *slog.Logger
}

func (s *session) keys() []Key {
	memory.WipeStack()
	keys, err := Served(s.ctx, s.vault, func(path string, why error) { s.log.Warn("a key may be left out", "path", path, "error", why) })
	if err != nil { // With an empty list, ssh goes on to its other ways in.
		s.log.Warn("no key is offered without an unlocked daemon", "error", err)
	}
	return keys
}

func (s *session) release() {
	_ = s.vault.Release()
	memory.WipeStack()
	memory.Release()
}

func (s *session) List() (listed []*agent.Key, _ error) {
	defer s.release()
	for _, key := range Distinct(s.keys()) {
		listed = append(listed, &agent.Key{Format: key.Public.Type(), Blob: key.Public.Marshal(), Comment: key.Comment()})
	}
	doubts, _ := ops.Doubts.Peek(s.ctx, s.vault, ops.None{}) // keys has said if there is no daemon.
	for _, d := range doubts {
		s.log.Warn("the list of keys may be out of date", "why", d.What, "next", d.Next)
	}
	return listed, nil
}

func (s *session) Sign(key ssh.PublicKey, data []byte) (*ssh.Signature, error) {
	return s.SignWithFlags(key, data, 0)
}

// rsaAlgorithm reads a request's flags, which are bits. With neither, the client wants SHA-1.
func rsaAlgorithm(flags agent.SignatureFlags) string {
	switch {
	case flags&agent.SignatureFlagRsaSha256 != 0:
		return ssh.KeyAlgoRSASHA256
	case flags&agent.SignatureFlagRsaSha512 != 0:
		return ssh.KeyAlgoRSASHA512
	}
	return ssh.KeyAlgoRSA
}

func (s *session) SignWithFlags(public ssh.PublicKey, data []byte, flags agent.SignatureFlags) (*ssh.Signature, error) {
	defer s.release()
	return s.sign(s.keys(), public, data, flags)
}

// sign uses the first copy of a key that opens.
func (s *session) sign(keys []Key, public ssh.PublicKey, data []byte, flags agent.SignatureFlags) (*ssh.Signature, error) {
	why := errors.New("no such key is served")
	for _, key := range keys {
		if !bytes.Equal(key.Public.Marshal(), public.Marshal()) {
			continue
		}
		signer, err := key.Signer()
		if err != nil {
			why = fmt.Errorf("%q: %w", key.Path, err)
			continue
		}
		for _, d := range key.Doubts {
			s.log.Warn("signing with a key that may be out of date", "path", key.Path, "why", d.What, "next", d.Next)
		}
		if choosy, ok := signer.(ssh.AlgorithmSigner); ok && public.Type() == ssh.KeyAlgoRSA {
			return choosy.SignWithAlgorithm(rand.Reader, data, rsaAlgorithm(flags))
		}
		return signer.Sign(rand.Reader, data)
	}
	return nil, why
}

var errReadOnly = errors.New("keys are added, removed and locked with the keystead command")

func (*session) Add(agent.AddedKey) error       { return errReadOnly }
func (*session) Remove(ssh.PublicKey) error     { return errReadOnly }
func (*session) RemoveAll() error               { return errReadOnly }
func (*session) Lock([]byte) error              { return errReadOnly }
func (*session) Unlock([]byte) error            { return errReadOnly }
func (*session) Signers() ([]ssh.Signer, error) { return nil, errors.ErrUnsupported } // No request leads here.

func (*session) Extension(string, []byte) ([]byte, error) { return nil, agent.ErrExtensionUnsupported }
