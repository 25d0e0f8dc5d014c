package replica

import (
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/editions"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// welcome is what a newcomer needs to find and trust the other members.
type welcome struct {
	_        struct{}        `cbor:",toarray"`
	Acts     []format.Signed // the genesis first
	Frontier []format.Ref
	// Intro stands in for the changes of membership that are left out of Acts, if any are.
	Intro *trust.Introduction
	// Edition is the server list in use, packed. It is empty unless the vault follows a publisher.
	Edition []byte
}

func welcomeContext(device format.DeviceID) format.Hash { return format.Sum("welcome", device[:]) }

// Welcome returns the message that starts an admitted device, sealed to its keys.
func (r *Replica) Welcome(id format.DeviceID) ([]byte, error) {
	w := welcome{Frontier: r.trust.BriefFrontier()}
	var acts []*trust.Act
	for a := range r.trust.All() {
		if a.Kind.IsMembership() && r.trust.Holds(a.Hash) {
			acts = append(acts, a)
		}
	}
	short := len(Within(trust.RevisionsOf(acts), trust.ActSize, welcomeLimit)) < len(acts)
	if short {
		acts = []*trust.Act{r.trust.Get(r.self.Vault), r.trust.Get(r.trust.Roster().Get(id).Admission.Hash)}
		// By the end of its chain others can tell it that its sponsor was out, and it can check that.
		chain, _ := r.trust.ChainEnd(r.trust.Self(), func(*format.Revision) bool { return false }, welcomeLimit/4)
		for _, a := range chain {
			if a.Kind != format.Genesis {
				acts = append(acts, r.trust.Get(a.Hash))
			}
		}
		for _, a := range r.trust.Roster().Rolls() {
			if !slices.Contains(chain, a) {
				acts = append(acts, r.trust.Get(a.Hash))
			}
		}
		if _, removal := r.Rendezvous(); removal != nil {
			acts = append(acts, r.trust.Get(removal.Hash))
		}
	}
	if named, lists := r.ServerLists(1); lists != nil {
		acts = append(acts, r.trust.Get(named[0].Hash))
		for _, s := range lists[0].Mailboxes {
			if a := r.trust.Evidence(s.Key); a != nil && trust.ActSize(a) < InlineLimit {
				acts = append(acts, r.trust.Get(a.Hash))
			}
		}
	}
	if short {
		w.Intro = r.trust.Introduce(acts)
	}
	slices.SortFunc(acts, trust.ByArrival)
	w.Edition = r.editions.Packed(editions.EditionID(r.editions.Serial(), 0))
	for _, a := range acts {
		w.Acts = append(w.Acts, a.Raw)
	}
	data := format.Encode(&w)
	if len(data) > wire.MaxData-PartOverhead {
		return nil, errors.New("the server list and the last removal are too large to pair a device: set a shorter list")
	}
	return r.cfg.Seal(r.trust.Roster().Get(id).Identity, welcomeContext(id), data)
}

var errWelcome = errors.New("the inviting device's answer does not match the code")

// Join starts device d from a sponsor's welcome to the vault that the code named. It
// is unlocked, and refuses to read or write until it has reached the sponsor's frontier.
func (r *Replica) Join(d *crypt.Device, wrapped crypt.Wrapped, hint format.VaultHint, sealed []byte) error {
	data, err := d.Author.Open(welcomeContext(d.Identity.ID()), sealed)
	if err != nil {
		return err
	}
	var w welcome
	if err := format.Decode(data, &w); err != nil {
		return err
	}
	if len(w.Acts) == 0 || len(w.Frontier) == 0 {
		return errWelcome
	}
	genesis, err := format.ParseRevision(format.Hash{}, w.Acts[0])
	if err != nil {
		return err
	}
	acts, err := parseRevisions(genesis.Hash, w.Acts[1:])
	if err != nil {
		return err
	}
	if !w.Intro.Valid() {
		return errWelcome
	}
	r.self.Vault, r.link, r.state.Joining = genesis.Hash, d.Link, w.Frontier
	r.local.Vault = genesis.Hash
	r.setIntroduction(w.Intro)
	if err := r.audit(append([]*format.Revision{genesis}, acts...), r.trust.Introduction().Vouched()...); err != nil {
		return err
	}
	if genesis.Hash.Hint() != hint || slices.ContainsFunc(acts, func(rev *format.Revision) bool { return !rev.Whole() }) {
		return errWelcome
	}
	r.begin(genesis)
	for _, rev := range acts {
		r.storeAct(rev)
	}
	r.buildRoster()
	if r.vouchForRecoveries(); !r.trust.Roster().Get(d.Identity.ID()).Paired() {
		return errWelcome
	}
	r.adoptIdentity(d, wrapped)
	r.confirm(trust.HashesOfAll(r.trust.Roster().Of(format.Remove))...)
	if list, err := editions.UnpackList(w.Edition); err == nil {
		_ = r.TakeEdition(list) // It may be the pinned one itself.
	}
	return r.tx.Err()
}

// SponsorWaitLeft returns how much longer a newcomer waits for its sponsor alone, or zero.
func (r *Replica) SponsorWaitLeft() time.Duration {
	if r.state.Joining == nil {
		return 0
	}
	sponsor := r.peers.Get(r.trust.Self().Admission.Author)
	if sponsor == nil {
		return 0
	}
	return max(peers.SponsorWait-r.local.Since(sponsor.Arrived), 0)
}

// arrived reports whether a newcomer holds all that its sponsor did, or all that is left of it.
// Any answer from the sponsor is later than the welcome, and shows less only after a restore.
func (r *Replica) arrived() bool {
	if r.trust.Introduction() != nil {
		return false
	}
	return r.local.Graph.HoldsAll(r.state.Joining) || slices.ContainsFunc(r.peers.Sources(), r.isLevelWith)
}

func (r *Replica) isLevelWith(p *Peer) bool {
	return p.Echoed != 0 && !p.Stated.Restored && len(p.Frontier) > 0 && r.local.Graph.HoldsAll(p.Frontier)
}
