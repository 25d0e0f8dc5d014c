package keystead_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func TestAJoinThatFailsNamesTheServersThatItCouldNotReach(t *testing.T) {
	virtual(t, testAJoinThatFailsNamesTheServersThatItCouldNotReach)
}

func testAJoinThatFailsNamesTheServersThatItCouldNotReach(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 0)
	invitation, err := w.create("laptop").Invite()
	w.ok(err)
	phone := w.blank()
	phone.dialBy(func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no such name here") })
	ctx, cancel := context.WithTimeout(w.context(phone), 3*time.Second)
	defer cancel()
	_, err = keystead.Join(ctx, phone.options, w.setup("phone"), invitation.Code, nil)
	if w.is(err, context.DeadlineExceeded); !strings.Contains(err.Error(), "reached no server: relay 127.0.0.1:") || !strings.Contains(err.Error(), "no such name here") {
		t.Fatal(err)
	}
}
