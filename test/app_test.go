package keystead_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func TestEachRecordSaysWhetherItIsSynced(t *testing.T) {
	virtual(t, testEachRecordSaysWhetherItIsSynced)
}

func testEachRecordSaysWhetherItIsSynced(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	a, b := all[0], all[1]
	w.ok(a.WaitSynced(w.context(a), w.set(a, "old", "one")))
	w.ok(a.WaitSynced(w.context(a), w.set(a, "trashed", "one")))
	w.set(b, "theirs", "one")
	w.converge(all...)
	b.Disconnect()
	w.set(a, "new", "one")
	edit, err := a.Delete("trashed")
	w.ok(err)
	localOnly := func() (paths []string) {
		list, err := a.List(true)
		w.ok(err)
		for _, r := range list {
			if r.Sync != keystead.RecordSynced {
				paths = append(paths, r.Path)
			}
		}
		return paths
	}
	if got := localOnly(); !slices.Equal(got, []string{"new", "trashed"}) {
		t.Fatalf("local-only: %q", got)
	}
	brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	err = a.WaitSynced(brief, edit)
	w.is(err, keystead.ErrLocalOnly)
	w.is(err, context.DeadlineExceeded)

	a.Disconnect() // WaitSynced goes online by itself.
	b.Connect()
	if w.ok(a.WaitSynced(w.context(a), edit)); localOnly() != nil {
		t.Fatalf("local-only: %q", localOnly())
	}
	w.is(a.WaitSynced(t.Context(), "nonsense"), keystead.ErrInvalid)
	w.ok(a.RemoveDevice("d1"))
	w.is(a.WaitSynced(t.Context(), edit), keystead.ErrLocalOnly)
	if got := localOnly(); len(got) != 4 {
		t.Fatalf("with no peer left, local-only: %q", got)
	}
}

func TestEventsNameWhatChanged(t *testing.T) { virtual(t, testEventsNameWhatChanged) }

func testEventsNameWhatChanged(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	a, b := all[0], all[1]
	events := b.Events(t.Context())
	expect := func(want keystead.ChangedRecords) {
		t.Helper()
		w.converge(all...)
		for e := range events {
			if e.Kind != keystead.Changed {
				continue
			}
			if e.Records.All != want.All || !slices.Equal(e.Records.Paths, want.Paths) {
				t.Fatalf("changed: %+v, want %+v", e.Records, want)
			}
			return
		}
	}
	w.set(a, "mail", "one")
	w.set(b, "bank", "one")
	expect(keystead.ChangedRecords{Paths: []string{"bank", "mail"}})
	_, err := a.Move("mail", "post")
	w.ok(err)
	expect(keystead.ChangedRecords{Paths: []string{"mail", "post"}})
	b.Lock()
	w.set(a, "bank", "two")
	expect(keystead.ChangedRecords{All: true})
}

// tryPair pairs a device that has no server list, and returns both sides' errors.
func (w *world) tryPair(sponsor *device, name string, confirm bool) (joinErr, waitErr error) {
	w.Helper()
	d := w.blank()
	invitation, err := sponsor.Invite()
	w.ok(err)
	done, ctx := make(chan error, 1), w.context(d)
	go func() {
		_, err := invitation.Wait(ctx, func(keystead.Newcomer) bool { return confirm })
		done <- err
	}()
	d.Vault, joinErr = keystead.Join(ctx, d.options, keystead.Setup{Name: name, Passphrase: passphrase}, invitation.Code, nil)
	if joinErr == nil {
		if list, err := d.Servers(); err != nil || string(list) != string(w.list) {
			w.Errorf("the newcomer's list is %s (%v)", list, err)
		}
	}
	return joinErr, <-done
}

func TestOneCodePairsADeviceAndBothSidesCanTellWhyNot(t *testing.T) {
	virtual(t, testOneCodePairsADeviceAndBothSidesCanTellWhyNot)
}

func testOneCodePairsADeviceAndBothSidesCanTellWhyNot(t *testing.T) {
	testrun.Long(t)
	for _, servers := range [][2]int{{4, 4}, {0, 1}} {
		w := newWorld(t, servers[0], servers[1])
		sponsor := w.fleet(1)[0]
		w.ok(errors.Join(w.tryPair(sponsor, "phone", true)))
		for name, want := range map[string]error{"phone": keystead.ErrNameTaken, "tablet": keystead.ErrDeclined} {
			joinErr, waitErr := w.tryPair(sponsor, name, false)
			w.is(joinErr, want)
			w.is(waitErr, want)
		}
		invitation, err := sponsor.Invite()
		w.ok(err)
		if !strings.HasPrefix(invitation.Code, invitation.Words+"@") {
			t.Fatalf("the code %q does not start with its words", invitation.Code)
		}
		_, err = keystead.Join(t.Context(), w.blank().options, w.setup("x"), invitation.Code[:len(invitation.Code)-4], nil)
		w.is(err, keystead.ErrInvalid)
		invitation.Close()
		invitation.Close()
		_, err = invitation.Wait(t.Context(), nil)
		w.is(err, keystead.ErrExpired)
	}
}

func TestErrorsAndChecksHaveCodes(t *testing.T) { virtual(t, testErrorsAndChecksHaveCodes) }

func testErrorsAndChecksHaveCodes(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("alone")
	_, missing := d.Get("bank")
	_, invalid := d.Put(keystead.Change{Path: "a\nb", Set: map[string]string{"password": "x"}})
	for code, err := range map[string]error{
		"": nil, "other": errors.New("x"), "not-found": missing, "invalid": invalid, "passphrase": d.Unlock([]byte("x")),
	} {
		if got := keystead.ErrorCode(err); got != code {
			t.Errorf("%v has the code %q, want %q", err, got, code)
		}
	}
	checks := d.Doctor(t.Context())
	if last := checks[len(checks)-1]; last.Remedy != keystead.RemedyInvite {
		t.Errorf("the last check is %+v", last)
	}
}

func TestEachPeersVersionIsShownAndRemembered(t *testing.T) {
	virtual(t, testEachPeersVersionIsShownAndRemembered)
}

func testEachPeersVersionIsShownAndRemembered(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	for _, version := range []string{"Acme 2.1", "Acme 2.2"} {
		all[1].options.Version = version
		w.reopen(all[1])
		all[0].Connect()
		w.ok(all[1].WaitSynced(w.context(all[1]), w.set(all[1], "bank", version)))
		w.reopen(all[0])
		if peer := w.status(all[0]).Devices[1]; peer.Version != version || peer.Format != 4 {
			t.Fatalf("the peer is %+v, want %s", peer, version)
		}
	}
}
