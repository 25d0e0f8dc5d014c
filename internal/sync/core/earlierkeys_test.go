package core_test

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/kv"
)

// takeNewKeys renews a device, and returns a thief who has a copy from before that.
func takeNewKeys(m *member, name string, keepOld bool) *thief {
	thief := steal(m.copy())
	m.keys = crypt.NewDevice(rand.Reader, name)
	m.rig.ok(m.Replica.Renew(m.keys, crypt.Wrapped{}, keepOld))
	m.flush()
	return thief
}

// runFor lets time pass by the hour, as for a daemon that reaches no server.
func (m *member) runFor(d time.Duration) {
	for end := m.rig.elapsed + d; m.rig.elapsed < end; {
		m.rig.elapsed += time.Hour
		m.Replica.RequestUpkeep()
		m.flush()
	}
}

func opensEarlier(m *member, envelope []byte) bool {
	opened, _ := m.Replica.Envelopes.OpenEarlier(envelope)
	return opened != nil
}

func TestAnEarlierKeyIsKeptUntilEveryPeerHasHeard(t *testing.T) {
	r, all := newRig(t, 3)
	laptop, phone, tablet := all[0], all[1], all[2]
	envelope := phone.envelopes()[0]
	key := takeNewKeys(laptop, "d0", false).keys.Link.OpeningKey()
	r.ok(laptop.disk.Scan(kv.Meta, func(name, value []byte) error {
		if bytes.Contains(value, key[:]) {
			t.Errorf("%q has the key as it is, where a keystore would not guard it", name)
		}
		return nil
	}))
	laptop.runFor(wire.Retention + time.Hour) // No mailbox has the old key's slots any more.
	for i, peer := range []*member{phone, tablet} {
		if !opensEarlier(laptop.copy(), envelope) {
			t.Fatalf("the key is gone when %d of 2 peers have heard", i)
		}
		meet(laptop, peer)
		laptop.Replica.RequestUpkeep()
		laptop.flush()
	}
	if opensEarlier(laptop.copy(), envelope) {
		t.Error("the key is kept although every peer has heard")
	}
}

func TestAnEarlierKeyWhoseSlotsAreNeverReadIsKeptForAWeek(t *testing.T) {
	_, all := newRig(t, 2)
	laptop, envelope := all[0], all[1].envelopes()[0]
	takeNewKeys(laptop, "d0", false)
	meet(all...)
	for _, kept := range []bool{true, false} {
		if laptop.runFor(wire.Retention * 3 / 5); opensEarlier(laptop.copy(), envelope) != kept {
			t.Errorf("the key is kept: %v", !kept)
		}
	}
}

func TestTheKeyOfAnIdentityThatStaysPairedIsNotKept(t *testing.T) {
	_, all := newRig(t, 2)
	takeNewKeys(all[0], "clone", true)
	if opensEarlier(all[0], all[1].envelopes()[0]) {
		t.Error("a thief of the clone could read the original's letters")
	}
}

// Whoever has a reader's key can seal an envelope to it in anybody's name. The test seals with the
// phone's key, which gives the same bytes.
func TestAThiefWithTheEarlierKeyCannotSpeakForAPeer(t *testing.T) {
	_, all := newRig(t, 3)
	laptop, phone := all[0], all[1]
	thief := takeNewKeys(laptop, "d0", false)
	thief.put("planted")
	var revisions []format.Signed
	for _, rev := range steal(phone).revisionsIn(thief.envelopes()) {
		revisions = append(revisions, rev.Raw)
	}
	phone.put("genuine")
	letter := thief.letterIn(phone.envelopes()[0])
	letter.Revisions, letter.Release, letter.Want = revisions, "made up", []format.Hash{{1}}
	stored := len(laptop.Replica.Graph().Log())
	laptop.take(steal(phone).seal(thief.member, letter))
	for _, p := range laptop.Replica.Peers.All() {
		if p.ID == phone.Replica.ID() && (!laptop.Replica.Contact.MustFetchFrom(p) || p.Release == "made up" || p.AsOf == p.Stated.Counter) {
			t.Errorf("more or less than the signed statement was taken: %+v", p)
		}
	}
	if len(revisions) == 0 || len(laptop.Replica.Graph().Log()) != stored {
		t.Errorf("of the thief's %d revisions, %d were stored", len(revisions), len(laptop.Replica.Graph().Log())-stored)
	}
}
