package daemon

import (
	"os"
	"path/filepath"
	"testing"
)

func TestARemovedSocketIsMadeAgain(t *testing.T) {
	cfg := newVault(t)
	h := newHost(t, cfg)
	check(t, os.Remove(filepath.Join(cfg.Options.Dir, socketName)), nil)
	h.mendSocket()
	c := newClient(t, cfg, Brief, "horse")
	if check(t, get(t, c), nil); !c.ViaDaemon() {
		t.Error("the daemon did not answer")
	}
}

func TestTheSocketInASwappedFolderIsLeftToItsHost(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "vault")
	var sockets []*socket
	for _, aside := range []string{"", dir + ".old"} {
		if aside != "" {
			check(t, os.Rename(dir, aside), nil)
		}
		check(t, os.Mkdir(dir, 0o700), nil)
		s, err := listen(dir)
		check(t, err, nil)
		defer s.remove()
		sockets = append(sockets, s)
	}
	if sockets[0].remove(); !sockets[1].inPlace() {
		t.Error("the first host removed the second's socket")
	}
}

func TestAFolderWithoutSocketsIsExplained(t *testing.T) {
	cfg := newVault(t)
	check(t, os.MkdirAll(filepath.Join(cfg.Options.Dir, socketName, "in the way"), 0o700), nil)
	check(t, Run(t.Context(), cfg, nil), ErrNoSocket)
	check(t, get(t, newClient(t, cfg, Brief, "horse")), nil)
}
