package letters

import (
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// Until a peer has heard that this device has new keys, it seals its deposits and bundles to the earlier ones, and
// it may never come back to write them again. So the half of each earlier link key that opens envelopes is kept
// until every peer has heard, and its own slots are read. An identity that stays paired is another device, whose letters
// a thief of this one must not go on reading. So that key is kept only by a folder that is paired again or recovered from its backup, and only for its slots.

// earlierKeysKey is where Meta holds them. They are sealed under the present link key, so a keystore
// guards them as it does that one, and a backup does not give them away.
var earlierKeysKey = []byte("earlier link keys")

// maxEarlierKeys bounds the work that an envelope for others causes. The latest are kept.
const maxEarlierKeys = 16

// EarlierKeys returns those that are stored, oldest first. A store that was made from a backup can open none.
func (po *Envelopes) EarlierKeys() (keys []crypt.OpeningKey) {
	sealed := po.tx.Optional(earlierKeysKey)
	if sealed == nil {
		return nil
	}
	data, _ := po.earlierSeal.Open(sealed, nil)
	for key := range slices.Chunk(data, len(crypt.OpeningKey{})) {
		keys = append(keys, crypt.OpeningKey(key))
	}
	return keys
}

// KeepEarlierKeys stores those of some keys that are still of use, in place of all others.
func (po *Envelopes) KeepEarlierKeys(keys []crypt.OpeningKey) {
	keys = slices.DeleteFunc(keys, po.isSpent)
	var data, sealed []byte
	for _, key := range keys[max(len(keys)-maxEarlierKeys, 0):] {
		data = append(data, key[:]...)
	}
	if data != nil {
		sealed = po.earlierSeal.Seal(po.rand, nil, data, nil)
	}
	if sealed != nil || po.tx.Optional(earlierKeysKey) != nil {
		po.tx.Put(kv.Meta, earlierKeysKey, sealed)
		po.tx.Mark(txn.Scrub)
	}
}

// ForgetEarlierKeys erases the keys that have done their job.
func (po *Envelopes) ForgetEarlierKeys() {
	if po.trust.Roster().Of(format.Remove) == nil && po.trust.Self().Admission.Op.Was == nil && po.trust.Self().Admission.Author != po.trust.Roster().Paper.ID {
		return // There are none, so the disk need not be read.
	}
	if keys := po.EarlierKeys(); slices.ContainsFunc(keys, po.isSpent) {
		po.KeepEarlierKeys(keys)
	}
}

func (po *Envelopes) isSpent(key crypt.OpeningKey) bool {
	return po.peers.IsSpent(key) && !po.places.IsAbandonedKey(key.Public())
}

// OpenSentBy is OpenSent for a letter that earlier keys of this device have sealed. One of another device's must be
// sealed to the present or earlier keys. A thief may have those, so the caller must go by signatures.
func (po *Envelopes) OpenSentBy(sender *membership.Member, envelope []byte) *mail.Mail {
	for _, key := range po.EarlierKeys() {
		if key.Public() == sender.LinkDH {
			return po.openSent(sender, func(reader format.PublicKey) (crypt.Opened, error) {
				return key.OpenSent(po.places.HomeSecret(), envelope, reader)
			})
		}
	}
	m := po.OpenUnderAnyKeys(envelope)
	if m == nil || m.Key != sender.LinkDH {
		return nil
	}
	m.Sender = sender
	return m
}

// OpenUnderAnyKeys opens a letter to this folder's present or earlier keys, or returns nil. The caller must check its signature.
func (po *Envelopes) OpenUnderAnyKeys(envelope []byte) *mail.Mail {
	if m, err := po.Open(envelope); err == nil && m.Letter != nil {
		return m
	}
	for _, key := range po.EarlierKeys() {
		o, err := key.Open(po.places.HomeSecret(), envelope)
		if m := (&mail.Mail{Key: o.Sender}); err == nil && m.Parse(po.local.Vault, o.Version, o.Letter) == nil {
			return m
		}
	}
	return nil
}

// KnownPairSecret is PairSecret under the latest keys of this folder's that a peer has heard of.
func (po *Envelopes) KnownPairSecret(p *peers.Peer) (crypt.Secret, error) {
	known := po.trust.Roster().Latest(po.trust.Self(), func(m *membership.Member) bool { return po.peers.Confirmed(p, m.Admission) })
	for _, key := range po.EarlierKeys() {
		if known != nil && key.Public() == known.LinkDH {
			return key.Shared(po.places.HomeSecret(), p.LinkDH)
		}
	}
	return po.PairSecret(p)
}

// OpenEarlier opens an envelope that is addressed to earlier keys of this device, or returns nil.
//
// An envelope proves its sender only to a reader whose key nobody else has, and these may have been replaced because
// a thief has them. So the mail holds only what signatures and hashes prove: its sender's statement is among the
// gossip, and what the sender wants, has or runs is left out. The offer is a mere hint at where to find more.
// stated is that statement, if any, and is not yet checked.
func (po *Envelopes) OpenEarlier(envelope []byte) (m *mail.Mail, stated *format.SignedStatement) {
	for _, key := range slices.Backward(po.EarlierKeys()) {
		o, err := key.Open(po.places.HomeSecret(), envelope)
		whole := new(mail.Mail)
		if err != nil || o.Version != format.Version || whole.Parse(po.local.Vault, o.Version, o.Letter) != nil {
			continue
		}
		if whole.Purpose == format.Dismissal { // One for others may begin a bundle, and must not hide the rest.
			whole = &mail.Mail{Letter: new(format.Letter)}
		} else if whole.Purpose != format.Tell {
			continue
		}
		letter := &format.Letter{
			Gossip: whole.Gossip, Acts: whole.Acts, Revisions: whole.Revisions, Pin: whole.Pin, Chunks: whole.Chunks,
			Offer: whole.Offer, PartKey: whole.PartKey, EarlierParts: whole.EarlierParts,
		}
		if whole.Stated != nil {
			letter.Gossip = append(letter.Gossip, whole.Statement)
		}
		m = &mail.Mail{Letter: letter, Key: o.Sender, Sender: po.trust.Roster().ByLinkKey(o.Sender, whole.Claimed()), ParsedActs: whole.ParsedActs, ParsedRevisions: whole.ParsedRevisions}
		if m.Sender == nil || m.Sender.Paired() {
			return m, whole.Stated
		}
	}
	return nil, nil
}
