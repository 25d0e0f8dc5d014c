package servercmd

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

func TestAListBehindALinkIsChangedWhereItLies(t *testing.T) {
	published, link := filepath.Join(t.TempDir(), "published"), filepath.Join(t.TempDir(), "link")
	must(0, replaceFile(published, []byte("old")))
	must(0, os.Symlink(published, link))
	must(0, replaceFile(link, []byte("new")))
	if got := string(must(os.ReadFile(published))); got != "new" {
		t.Errorf("the published list is %q", got)
	}
}

func TestBothReplacesOnlyAListOfItsOwnAsItStarts(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	own := func() *serverlist.List {
		return &serverlist.List{Relays: []wire.Server{{Addr: "a.example:1", Key: wire.Key{1}}}, Mailboxes: []wire.Server{{Addr: "a.example:2", Key: wire.Key{2}}}}
	}
	moved, extended := own(), own()
	moved.Relays[0].Addr, moved.Relays[0].Token = "b.example:1", "revoked"
	extended.Mailboxes = append(extended.Mailboxes, wire.Server{Addr: "c.example:2", Key: wire.Key{3}})
	text := func(l *serverlist.List) string { return string(l.Marshal()) }
	for found, want := range map[string]string{"": text(own()), text(moved): text(own()), text(extended): text(extended), "{a typo": "{a typo"} {
		o := Options{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
		o.access = must(watchAccess(AccessFiles{}, o.Logger))
		path := filepath.Join(o.Dir, "servers.json")
		must(0, os.WriteFile(path, []byte(found), 0o600))
		must(0, o.keepList(ended, own(), func(string) {}))
		if got := must(os.ReadFile(path)); string(got) != want {
			t.Errorf("the list is %s, want %s", got, want)
		}
	}
}

func TestAListThatCannotBeReadCountsAsEdited(t *testing.T) {
	if dir := t.TempDir(); !isEdited(dir) || isEdited(filepath.Join(dir, "none")) {
		t.Error("only a missing list may be written unread")
	}
}
