package servercmd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"strings"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

// AccessFiles names the files that say who may use a server. Either may be empty, for none.
type AccessFiles struct{ Tokens, Deny string }

// parseTokens refuses a file with no tokens, which would leave the server open to all.
func parseTokens(path, text string, a *server.Access) error {
	a.Tokens = nil
	err := eachLine(path, text, func(token string) error {
		if a.Tokens = append(a.Tokens, token); len(token) > wire.MaxToken {
			return fmt.Errorf("a token can have at most %d bytes", wire.MaxToken)
		}
		return nil
	})
	if err == nil && len(a.Tokens) == 0 {
		err = fmt.Errorf("%s holds no token", path)
	}
	return err
}

func parseDenied(path, text string, a *server.Access) error {
	a.Denied = nil
	return eachLine(path, text, func(line string) error {
		text, _, _ := strings.Cut(line, "#")
		p, err := parseRange(strings.TrimSpace(text))
		if p.IsSingleIP() && !strings.Contains(text, "/") {
			p = netip.PrefixFrom(p.Addr(), min(p.Bits(), 64)) // An IPv6 host can take any address of its /64.
		}
		a.Denied = append(a.Denied, p)
		return err
	})
}

// eachLine passes on the lines of a file's text that are neither empty nor comments.
func eachLine(path, text string, take func(string) error) error {
	if strings.HasPrefix(text, "\xff\xfe") || strings.HasPrefix(text, "\xfe\xff") {
		return fmt.Errorf("%s is in UTF-16; save it as UTF-8", path)
	}
	for i, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		if err := take(line); err != nil {
			return fmt.Errorf("%s:%d: %w", path, i+1, err)
		}
	}
	return nil
}

func parseRange(text string) (netip.Prefix, error) {
	p, err := netip.ParsePrefix(text)
	if addr, addrErr := netip.ParseAddr(text); addrErr == nil {
		p = netip.PrefixFrom(addr, addr.BitLen())
	} else if err != nil {
		return p, errors.New("neither an IP address nor a CIDR range")
	}
	if p.Addr().Is4In6() && p.Bits() >= 96 {
		p = netip.PrefixFrom(p.Addr().Unmap(), p.Bits()-96)
	}
	return p, nil
}

// accessWatch reads the files again when they change. Each is followed by itself, so that a fault in one does not hold up the other.
type accessWatch struct {
	files   [2]watchedFile
	log     *slog.Logger
	inForce server.Access
}

type watchedFile struct {
	path        string // empty if it is not watched
	parse       func(path, text string, into *server.Access) error
	taken, last reading // what was last acted on, and what the last look found
}

// reading is a file's contents, or why it could not be read. Its size and date would not show every change.
type reading struct{ text, fault string }

// watchAccess reads the files for the first time.
func watchAccess(files AccessFiles, log *slog.Logger) (*accessWatch, error) {
	w := &accessWatch{files: [...]watchedFile{{path: files.Tokens, parse: parseTokens}, {path: files.Deny, parse: parseDenied}}, log: log}
	for i := range w.files {
		f := &w.files[i]
		if f.path == "" {
			continue
		}
		data, err := os.ReadFile(f.path)
		if f.taken.text = string(data); err == nil {
			err = f.parse(f.path, f.taken.text, &w.inForce)
		}
		if err != nil {
			return nil, err
		}
		if info, err := os.Stat(f.path); err == nil && !info.Mode().IsRegular() {
			f.path = "" // A pipe can be read only once.
		}
	}
	return w, nil
}

// look reports whether it has replaced inForce. A file must be the same at two
// looks in a row, since one that is half written would shut devices out.
func (w *accessWatch) look() (replaced bool) {
	for i := range w.files {
		f := &w.files[i]
		if f.path == "" {
			continue
		}
		before := f.last
		data, err := os.ReadFile(f.path)
		if f.last = (reading{text: string(data)}); err != nil {
			f.last.fault = err.Error()
		}
		if f.last == f.taken || f.last != before {
			continue
		}
		next := w.inForce
		if f.taken = f.last; err == nil {
			err = f.parse(f.path, f.taken.text, &next)
		}
		if err != nil {
			w.log.Error("keeping the earlier contents of a file", "error", err)
			continue
		}
		w.inForce, replaced = next, true
		w.log.Info("reloaded", "tokens", len(next.Tokens), "denied", len(next.Denied))
	}
	return replaced
}

// follow works on a copy of w, so that two servers can start from one reading.
func (w accessWatch) follow(ctx context.Context, apply func(server.Access)) {
	for w.files[0].path != "" || w.files[1].path != "" {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
		if w.look() {
			apply(w.inForce)
		}
	}
}
