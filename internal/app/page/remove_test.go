package page

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead"
)

func TestRemovingSeveralDevicesGoesOnPastOneThatFails(t *testing.T) {
	t.Parallel()
	r := newFolder(t)
	v, _, err := keystead.Create(r.ctx, r.Daemon.Options, keystead.Setup{Name: "laptop", Passphrase: []byte(passphrase)})
	r.ok(err)
	for _, name := range []string{"second", "third", "fourth"} {
		r.ok(v.Renew(name, []byte(passphrase), true)) // The earlier keys stay paired, as another device.
	}
	r.ok(v.Close())
	r.do("start", object{}, nil)
	r.do("unlock", passphrase, nil)
	others := func() (ids []string) {
		var o overview
		r.do("overview", object{}, &o)
		for _, d := range o.Devices {
			if !d.Self && d.State == keystead.Paired {
				ids = append(ids, d.ID)
			}
		}
		return ids
	}
	ids := others()
	if l := r.next(r.post("remove", []string{ids[0], rand.Text(), ids[1]}, passphrase, "")); l.Result != nil || len(others()) != 1 {
		t.Fatalf("beside an unknown device: %+v, and %d are left", l.Error, len(others()))
	}
	if l := r.next(r.post("remove", ids, passphrase, "")); l.Result == nil || others() != nil {
		t.Errorf("beside removed ones: %+v, and %d are left", l.Error, len(others()))
	}
}
