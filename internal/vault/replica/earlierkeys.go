package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// Until a peer has heard that this device has new keys, it seals its deposits and bundles to the earlier ones, and
// it may never come back to write them again. So the half of each earlier link key that opens envelopes is kept
// until every peer has heard. It is kept only if that identity is removed: one that stays paired is another
// device, whose letters a thief of this one must not go on reading.

// earlierKeysKey is where Meta holds them. They are sealed under the present link key, so a keystore
// guards them as it does that one, and a backup gives nothing away.
var earlierKeysKey = []byte("earlier link keys")

// maxEarlierKeys bounds the work that an envelope for others causes. The latest are kept.
const maxEarlierKeys = 16

func (r *Replica) earlierKeysSeal() crypt.Secret { return r.link.Seed.Derive("earlier link keys") }

// earlierKeys returns those that are stored, oldest first. A store that was made from a backup can open none.
func (r *Replica) earlierKeys() (keys []crypt.OpeningKey) {
	sealed := r.tx.Optional(earlierKeysKey)
	if sealed == nil {
		return nil
	}
	data, _ := r.earlierKeysSeal().Open(sealed, nil)
	for key := range slices.Chunk(data, len(crypt.OpeningKey{})) {
		keys = append(keys, crypt.OpeningKey(key))
	}
	return keys
}

// openingKeys returns what to give to keepEarlierKeys once this device has taken new keys.
func (r *Replica) openingKeys() []crypt.OpeningKey {
	return append(r.earlierKeys(), r.link.OpeningKey())
}

// keepEarlierKeys stores those of some keys that are still of use, in place of all others.
func (r *Replica) keepEarlierKeys(keys []crypt.OpeningKey) {
	keys = slices.DeleteFunc(keys, r.peers.IsSpent)
	var data, sealed []byte
	for _, key := range keys[max(len(keys)-maxEarlierKeys, 0):] {
		data = append(data, key[:]...)
	}
	if data != nil {
		sealed = r.earlierKeysSeal().Seal(r.cfg.Rand, nil, data, nil)
	}
	if sealed != nil || r.tx.Optional(earlierKeysKey) != nil {
		r.tx.Put(kv.Meta, earlierKeysKey, sealed)
		r.tx.Mark(txn.Scrub)
	}
}

// forgetEarlierKeys erases the keys that have done their job.
func (r *Replica) forgetEarlierKeys() {
	if r.trust.Roster().Of(format.Remove) == nil {
		return // There are none, so the disk need not be read.
	}
	if keys := r.earlierKeys(); slices.ContainsFunc(keys, r.peers.IsSpent) {
		r.keepEarlierKeys(keys)
	}
}

// OpenEarlier opens an envelope that is addressed to earlier keys of this device, or returns nil.
//
// An envelope proves its sender only to a reader whose key nobody else has, and these may have been replaced because
// a thief has them. So the mail holds only what signatures and hashes prove: its sender's statement is among the
// gossip, and what the sender wants, has or runs is left out. The offer is a mere hint at where to find more.
// stated is that statement, if any, and is not yet checked.
func (r *Replica) OpenEarlier(envelope []byte) (m *Mail, stated *format.SignedStatement) {
	for _, key := range slices.Backward(r.earlierKeys()) {
		o, err := key.Open(r.places.HomeSecret(), envelope)
		whole := new(Mail)
		if err != nil || o.Version != format.Version || whole.Parse(r.self.Vault, o.Version, o.Letter) != nil || whole.Purpose != format.Tell {
			continue
		}
		letter := &format.Letter{
			Gossip: whole.Gossip, Acts: whole.Acts, Revisions: whole.Revisions, Pin: whole.Pin, Chunks: whole.Chunks,
			Offer: whole.Offer, PartKey: whole.PartKey,
		}
		if whole.Stated != nil {
			letter.Gossip = append(letter.Gossip, whole.Statement)
		}
		m = &Mail{Letter: letter, Key: o.Sender, Sender: r.trust.Roster().ByLinkKey(o.Sender, whole.Claimed()), ParsedActs: whole.ParsedActs, ParsedRevisions: whole.ParsedRevisions}
		if m.Sender == nil || m.Sender.Paired() {
			return m, whole.Stated
		}
	}
	return nil, nil
}
