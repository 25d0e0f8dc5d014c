package replica_test

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func wrongIf(wrong bool, what string) error {
	if wrong {
		return errors.New(what)
	}
	return nil
}

func TestThePaperKeyTrustsAFirstRemoverThatTheStolenDevicePaired(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 4)
	thief, phone, nas, tablet := d[0], d[1], d[2], d[3]
	v.ok(phone.Remove(thief.ID()))
	phone.commit()
	v.ok(thief.Remove(nas.ID()))
	thief.commit()
	meet(thief, tablet)
	v.ok(tablet.Remove(thief.ID()))
	tablet.commit()
	meet(tablet, phone)
	_, err := tablet.Overrule(v.paper, thief.ID())
	v.ok(err)
	knownbug.Shows(t, "S2-a-first-remover-that-the-stolen-device-paired", wrongIf(!tablet.Roster().Get(nas.ID()).Paired(), "the thief's victim stays removed"))
}
