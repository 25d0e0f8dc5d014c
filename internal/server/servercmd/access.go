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

// read refuses a file with no tokens, which would leave the server open to all.
func (f AccessFiles) read() (a server.Access, err error) {
	err = eachLine(f.Tokens, func(token string) error {
		if a.Tokens = append(a.Tokens, token); len(token) > wire.MaxToken {
			return fmt.Errorf("a token can have at most %d bytes", wire.MaxToken)
		}
		return nil
	})
	if err == nil && f.Tokens != "" && len(a.Tokens) == 0 {
		err = fmt.Errorf("%s holds no token", f.Tokens)
	}
	err = errors.Join(err, eachLine(f.Deny, func(line string) error {
		text, _, _ := strings.Cut(line, "#")
		p, err := parseRange(strings.TrimSpace(text))
		if p.IsSingleIP() && !strings.Contains(text, "/") {
			p = netip.PrefixFrom(p.Addr(), min(p.Bits(), 64)) // An IPv6 host can take any address of its /64.
		}
		a.Denied = append(a.Denied, p)
		return err
	}))
	return a, err
}

// eachLine passes on the lines of a file that are neither empty nor comments.
func eachLine(path string, take func(string) error) error {
	if path == "" {
		return nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	text := string(data)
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

// accessWatch reads the files again when they change.
type accessWatch struct {
	files       AccessFiles
	log         *slog.Logger
	inForce     server.Access
	taken, last string // what the files looked like when they were read, and at the last look
}

// watchAccess reads the files for the first time.
func watchAccess(files AccessFiles, log *slog.Logger) (w *accessWatch, err error) {
	w = &accessWatch{files: files, log: log}
	for _, path := range []*string{&w.files.Tokens, &w.files.Deny} {
		if info, err := os.Stat(*path); err != nil || !info.Mode().IsRegular() {
			*path = "" // A pipe can be read only once.
		}
	}
	w.taken = w.looks()
	w.inForce, err = files.read()
	return w, err
}

func (w *accessWatch) looks() (text string) {
	for _, path := range []string{w.files.Tokens, w.files.Deny} {
		if info, err := os.Stat(path); err == nil {
			text += fmt.Sprintln(path, info.Size(), info.ModTime(), info.Mode())
		}
	}
	return text
}

// look reports whether it has replaced inForce. The files must be the same at two
// looks in a row, since one that is half written would shut devices out.
func (w *accessWatch) look() bool {
	before := w.last
	if w.last = w.looks(); w.last == w.taken || w.last != before {
		return false
	}
	w.taken = w.last
	a, err := w.files.read()
	if err != nil {
		w.log.Error("keeping the earlier tokens and deny list", "error", err)
		return false
	}
	if w.files.Tokens != "" {
		w.inForce.Tokens = a.Tokens
	}
	if w.files.Deny != "" {
		w.inForce.Denied = a.Denied
	}
	w.log.Info("reloaded", "tokens", len(w.inForce.Tokens), "denied", len(w.inForce.Denied))
	return true
}

// follow works on a copy of w, so that two servers can start from one reading.
func (w accessWatch) follow(ctx context.Context, srv *server.Server) {
	for w.files != (AccessFiles{}) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
		if w.look() {
			srv.SetAccess(w.inForce)
		}
	}
}
