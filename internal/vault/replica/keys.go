package replica

import (
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/txn"
)

// Unlock hands the core this device's author keys.
func (r *Replica) Unlock(author *crypt.Author) {
	r.setUnlocked(unlocked{author: author, keys: keys.NewRing(r.self.Vault, nil)})
	r.openGrants()
	r.retryChecks()
	r.tx.Mark(txn.Upkeep | txn.Status)
}

// Lock forgets the author keys and all that they opened.
func (r *Replica) Lock() {
	r.countRecords()
	r.setUnlocked(unlocked{})
	r.tx.Mark(txn.Status)
	r.retryChecks()
}

// Author returns the keys given to Unlock, or nil while locked.
func (r *Replica) Author() *crypt.Author { return r.author }

func (r *Replica) openGrants() {
	if !r.local.Locked {
		r.keys.OpenGrants(r.trust.Roster(), r.local.ID, r.author)
	}
}

// shareKeys signs the grants that paired members lack. With forWriting it also settles on a key to write under.
func (r *Replica) shareKeys(forWriting bool) error {
	plan, err := r.keys.PlanGrants(keys.Facts{Roster: r.trust.Roster(), History: r.local.Graph, ForWriting: forWriting, Rand: r.cfg.Rand, Seal: r.cfg.Seal})
	if err != nil {
		return err
	}
	if plan.Op != nil {
		// This device's own grants change no record.
		merged := r.current.State()
		if _, err := r.write(r.asSelf(), format.Header{Kind: format.Keys, Op: plan.Op}, nil); err != nil {
			return err
		}
		r.current.Replace(merged)
	}
	if plan.WriteKey != nil {
		r.writeKey = plan.WriteKey
	}
	return nil
}

// setUnlocked replaces the keys at hand, and drops all that the earlier ones had opened.
func (r *Replica) setUnlocked(u unlocked) {
	r.unlocked, r.local.Locked = u, u.author == nil
	r.current.Forget()
	r.horizon.ForgetPurging()
}
