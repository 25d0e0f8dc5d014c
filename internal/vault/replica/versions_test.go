package replica

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/trust"
)

// More of the Observer's methods that these tests reach.
func (deaf) Signed(*format.SignedStatement) {}

func (deaf) Heard(*peers.Peer, bool) {}

func (deaf) Echoed(*peers.Peer) {}

func (deaf) Diverged() {}

// tell delivers a letter, and returns what was refused.
func (f *folder) tell(to *folder, letter *format.Letter) error {
	m, err := to.Envelopes.Open(f.Envelopes.Seal(letter, to.trust.Self().LinkDH))
	if f.ok(err); to.Vet(m, false) {
		to.Take(m)
	}
	return errors.Join(m.Refused...)
}

func (f *folder) greet(to *folder) {
	f.Restate()
	f.ok(f.tell(to, &format.Letter{Statement: f.Statement().Raw}))
}

func (f *folder) currentWith(peer *folder) bool {
	return f.status.DeviceStatus(f.trust.Roster().Get(peer.local.ID)).Current
}

func (f *folder) saysOutdated() bool {
	return slices.ContainsFunc(f.findings.Newest(), func(found findings.Finding) bool {
		return found.Kind == findings.Outdated && !found.Resolved && found.Devices[0] == f.local.ID
	})
}

func TestALaterVersionStopsADeviceUntilItsWriterIsRemoved(t *testing.T) {
	later := []byte{format.Protocol + 1, 0xff}
	for name, letter := range map[string]*format.Letter{
		"statement": {Statement: later},
		"revision":  {Revisions: []format.Signed{{Header: later}}},
	} {
		t.Run(name, func(t *testing.T) {
			laptop := firstFolder(t)
			phone, desk := laptop.pair("phone", nil), laptop.pair("desk", nil)
			laptop.set("bank", "old")
			desk.take(laptop)
			laptop.greet(desk)
			desk.greet(laptop)
			if !laptop.currentWith(desk) {
				t.Fatal("the laptop is not current to begin with")
			}

			laptop.ok(phone.tell(laptop, letter))
			laptop.restart()
			if !laptop.saysOutdated() || laptop.currentWith(desk) || laptop.status.Unread().Newer == 0 {
				t.Errorf("a locked laptop takes no notice: %+v", laptop.status.Status())
			}
			laptop.unlock()
			draft, err := edit.Purge(laptop.state(), laptop.local.Wall, laptop.cfg.Rand, "bank")
			laptop.ok(err)
			_, err = laptop.Save(draft)
			laptop.ok(err)
			if laptop.background.WriteCheckpoint(); len(laptop.checkpoints.All()) > 0 || laptop.status.Unread().Newer == 0 {
				t.Error("the laptop has written a checkpoint, or does not warn")
			}

			laptop.ok(laptop.Remove(phone.local.ID))
			laptop.Upkeep(false)
			if laptop.background.WriteCheckpoint(); laptop.saysOutdated() || len(laptop.checkpoints.All()) == 0 || laptop.status.Unread().Newer > 0 {
				t.Error("a removed device still holds the laptop up")
			}
			if phone.tell(laptop, letter) == nil || laptop.saysOutdated() {
				t.Error("a removed device can raise the warning")
			}
		})
	}
}

func TestAnEditInALaterFormatRaisesTheWarning(t *testing.T) {
	laptop := firstFolder(t)
	phone := laptop.pair("phone", nil)
	_, err := phone.write(phone.asSelf(), format.Header{Kind: format.Edit, Op: &format.Op{BodyVersion: codec.Version + 1}}, []byte{1})
	phone.ok(err)
	laptop.take(phone)
	if laptop.restart(); !laptop.saysOutdated() || !laptop.peers.Outdated() || laptop.status.Unread().Newer != 1 {
		t.Errorf("the laptop takes no notice: %+v", laptop.status.Status())
	}
}

func TestAnOutdatedDeviceErasesNothing(t *testing.T) {
	laptop := firstFolder(t)
	phone := laptop.pair("phone", nil)
	edit := laptop.set("bank", "old")
	laptop.Replica.state.Purge = 1
	laptop.background.WriteCheckpoint()
	phone.take(laptop)
	for _, h := range laptop.checkpoints.All()[0].EssentialChunks() {
		phone.wanted.PutChunk(laptop.local.ReadChunk(h))
	}
	phone.Upkeep(false)
	phone.greet(laptop)
	laptop.ok(phone.tell(laptop, &format.Letter{Statement: []byte{format.Protocol + 1}}))
	if laptop.Upkeep(false); laptop.local.Graph.Get(edit.Hash) == nil {
		t.Error("the edit is erased")
	}
	laptop.peers.All()[0].Wrote = format.Protocol // as if this device had been upgraded
	if laptop.Upkeep(false); laptop.local.Graph.Get(edit.Hash) != nil || laptop.saysOutdated() {
		t.Error("the upgrade does not end the warning")
	}
}

func TestAVaultOfVersion2TakesNothingOfVersion1(t *testing.T) {
	laptop := firstFolder(t)
	phone := laptop.pair("phone", nil)
	seal, err := phone.write(phone.asSelf(), format.Header{Kind: format.Seal, Op: new(format.Op)}, nil)
	phone.ok(err)
	if err := phone.tell(laptop, &format.Letter{Revisions: []format.Signed{seal.Raw}}); !errors.Is(err, trust.ErrSeal) {
		t.Errorf("a seal gives %v", err)
	}

	header := format.Header{Kind: format.Approve, Author: phone.local.ID, Seq: 1, Body: sha256.Sum256(nil), Op: &format.Op{Target: &phone.local.ID}}
	act, err := format.ParseRevision(phone.Vault(), format.Signed{Header: append([]byte{1}, format.Encode(&header)...)})
	phone.ok(err)
	act.Raw.Sig = phone.author.Sign(act.Hash)
	if err := phone.tell(laptop, &format.Letter{Acts: []format.Signed{act.Raw}}); !errors.Is(err, mail.ErrOldVersion) {
		t.Errorf("an act gives %v", err)
	}
}
