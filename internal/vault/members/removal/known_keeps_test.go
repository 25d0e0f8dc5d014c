package removal_test

import (
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestALinkKeyCannotExtendAnExactCut(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	laptop, nas, phone := d[0], d[1], d[2]
	laptop.Removes(phone.ID())
	phone.Put("late")
	replicatest.Meet(phone, nas)
	replicatest.Meet(laptop, nas)
	laptop.ExpectHeld("late")
	cut := format.Cut{Device: phone.ID(), Tips: nas.Graph().Tips(phone.ID())}
	op := &format.Op{Cuts: []format.Cut{cut}, After: trust.HashesOf(nas.Roster().Get(phone.ID()).Removals), Exact: true}
	header := nas.Forge(format.Header{Kind: format.Keep, Parents: nas.Graph().Frontier(), Op: op}).Header
	keep := format.NewRevision(nas.Vault(), header, nil, nas.Keys.Link.Sign)
	nas.Send(laptop, nas.Enclose(new(format.Letter), []*format.Revision{keep}, nil))
	state, err := laptop.Records()
	v.OK(err)
	_, err = state.Get("late")
	knownbug.Shows(t, "a-locked-devices-keep-applies-held-edits", replicatest.WrongIf(err == nil, "the held edit applies"))
}
