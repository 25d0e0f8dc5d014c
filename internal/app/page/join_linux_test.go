package page

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/testrun"
	lab "keystead.example/keystead/lab/rig"
)

func TestAJoinThatIsCancelledOnceAdmittedSaysThatItIsPaired(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	r, servers := newFolder(t), t.TempDir()
	lab.Servers(t, "keystead-server", servers)
	list, err := os.ReadFile(filepath.Join(servers, "servers.json"))
	r.ok(err)
	options := r.Daemon.Options
	options.Dir = filepath.Join(t.TempDir(), "vault")
	sponsor, _, err := keystead.Create(labhook.With(t.Context(), &labhook.Hooks{CheapKDF: true}), options, keystead.Setup{Name: "laptop", Passphrase: []byte(passphrase), Servers: list})
	r.ok(err)
	defer func() { r.ok(sponsor.Close()) }()
	_, err = sponsor.Import(logins(10), false)
	r.ok(err)
	invitation, err := sponsor.Invite()
	r.ok(err)
	waiting, leave := context.WithCancel(t.Context())
	defer leave()
	left := make(chan struct{})
	go func() {
		defer close(left)
		_, _ = invitation.Wait(waiting, func(keystead.Newcomer) bool { return true })
	}()

	admitted, cancelled := make(chan struct{}), make(chan struct{})
	labhook.From(r.ctx).OnJoin = func(any) { close(admitted); <-cancelled }
	joining := r.post("join", newDevice{"desktop", passphrase, invitation.Code}, "", string(list))
	l := r.next(joining)
	<-admitted
	leave()
	<-left
	r.do("answer", object{"question": l.Step["question"]}, nil)
	close(cancelled)
	for l.Step != nil {
		l = r.next(joining)
	}
	if string(l.Result) != `{"incomplete":true}` {
		t.Errorf("the join ended with %s %+v", l.Result, l.Error)
	}
	r.awaitPhase("open")
}

func TestADeviceThatHasNotHeardOfAMoveFollowsOnlyIfTheOwnerSaysSo(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	r, servers := newFolder(t), t.TempDir()
	lab.Servers(t, "keystead-server", servers)
	list, err := os.ReadFile(filepath.Join(servers, "servers.json"))
	r.ok(err)
	relays, err := serverlist.Parse(list)
	r.ok(err)
	relays.Mailboxes = nil // so that no word of the move waits for the phone
	ctx, options := labhook.With(t.Context(), &labhook.Hooks{CheapKDF: true}), r.Daemon.Options
	options.Dir = filepath.Join(t.TempDir(), "vault")
	laptop, _, err := keystead.Create(ctx, options, keystead.Setup{Name: "laptop", Passphrase: []byte(passphrase), Servers: relays.Marshal()})
	r.ok(err)
	invite := func() string {
		invitation, err := laptop.Invite()
		r.ok(err)
		go func() { _, _ = invitation.Wait(ctx, func(keystead.Newcomer) bool { return true }) }()
		return invitation.Code
	}
	phone, err := keystead.Join(ctx, r.Daemon.Options, keystead.Setup{Name: "phone", Passphrase: []byte(passphrase)}, invite(), func(keystead.JoinProgress) {})
	r.ok(err)
	r.ok(phone.Close())

	moving, skipFarewell := context.WithCancel(ctx)
	defer skipFarewell()
	r.ok(laptop.ReplacePaperKeyAnyway(moving, []byte(passphrase), func(string) error { skipFarewell(); return nil }))
	laptop, err = keystead.Open(ctx, options)
	r.ok(err)
	defer func() { r.ok(laptop.Close()) }()
	r.ok(laptop.Unlock([]byte(passphrase)))
	_, err = laptop.Import([]keystead.Entry{bank}, false)
	r.ok(err)
	code := invite()
	for _, follow := range []bool{false, true} {
		joining := r.post("join", object{"name": "phone", "passphrase": passphrase, "code": code, "follow": follow}, "", "")
		l := r.next(joining)
		for l.Step != nil {
			l = r.next(joining)
		}
		if (l.Result != nil) != follow {
			t.Fatalf("with follow %v the join ended with %s %+v", follow, l.Result, l.Error)
		}
	}
	r.awaitPhase("open")
	if r.record("bank").Fields["username"].Text != "ada" {
		t.Error("it lacks the new vault's record")
	}
}
