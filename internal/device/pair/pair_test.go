package pair

import (
	"errors"
	"testing"
	"time"

	"keystead.example/keystead/internal/device/driver/drivertest"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/sync/pairing"
	"keystead.example/keystead/internal/vault/removal"
)

func TestAWithdrawnInvitationExpiresAndLetsTheDeviceGoOffline(t *testing.T) {
	d, _ := drivertest.New(t)
	i, err := Invite(d, error.Error)
	if err != nil {
		t.Fatal(err)
	}
	i.Close()
	if _, err := i.Wait(t.Context(), nil); !errors.Is(err, errs.ErrExpired) {
		t.Errorf("got %v", err)
	}
	_ = d.View(func(*core.Core) error {
		if d.Online() {
			t.Error("the device is still online")
		}
		return nil
	})
}

func TestASponsorCanPassOnOnlyTheErrorsOfAPairing(t *testing.T) {
	j := &joining{Request: Request{Reason: error.Error}}
	for kind, passes := range map[error]bool{errs.ErrDeclined: true, removal.ErrNameTaken: true, errs.ErrPassphrase: false, errs.ErrClosed: false} {
		if err := j.refusal(&pairing.Message{Refusal: "no", Reason: kind.Error()}); errors.Is(err, kind) != passes {
			t.Errorf("%v: got %v", kind, err)
		}
	}
}

func TestASponsorGivesUpANewcomerThatHasDied(t *testing.T) {
	d, _ := drivertest.New(t)
	i, err := Invite(d, error.Error)
	if err != nil {
		t.Fatal(err)
	}
	defer i.Close()
	dead, _, err := d.NewDevice("phone", []byte(drivertest.Passphrase))
	var frontier []format.Ref
	if err == nil {
		err = d.Do(func(c *core.Core) error {
			defer func() { frontier = c.Replica.Graph().Frontier() }()
			return c.Replica.Admit(dead.Identity, dead.Consent(i.code.Vault, i.code.Token()))
		})
	}
	if err == nil {
		err = awaitNewcomer(t.Context(), d, new(Newcomer), dead.Identity.ID(), frontier, time.Millisecond)
	}
	if !errors.Is(err, errs.ErrNoAnswer) {
		t.Errorf("got %v", err)
	}
}
