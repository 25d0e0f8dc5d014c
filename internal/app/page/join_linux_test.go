package page

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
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
