package replica

import (
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// welcome is what a newcomer needs to find and trust the other members.
type welcome struct {
	_        struct{}        `cbor:",toarray"`
	Acts     []format.Signed // the genesis first
	Frontier []format.Ref
	// Intro stands in for the changes of membership that are left out of Acts, if any are.
	Intro *introduction
	// Edition is the server list in use, packed. It is empty unless the vault follows a publisher.
	Edition []byte
}

func welcomeContext(device format.DeviceID) format.Hash { return format.Sum("welcome", device[:]) }

// Welcome returns the message that starts an admitted device, sealed to its keys.
func (r *Replica) Welcome(id format.DeviceID) ([]byte, error) {
	w := welcome{Frontier: r.briefFrontier()}
	var acts []*act
	for _, a := range r.acts {
		if a.Kind.IsMembership() && r.holdsAct(a.Hash) {
			acts = append(acts, a)
		}
	}
	short := len(Within(revisionsOf(acts), ActSize, welcomeLimit)) < len(acts)
	if short {
		acts = []*act{r.acts[r.self.Vault], r.acts[r.roster.Get(id).Admission.Hash]}
		// By the end of its chain others can tell it that its sponsor was out, and it can check that.
		chain, _ := r.chainEnd(r.Self(), func(*format.Revision) bool { return false }, welcomeLimit/4)
		for _, a := range chain {
			if a.Kind != format.Genesis {
				acts = append(acts, r.acts[a.Hash])
			}
		}
		for _, a := range r.roster.Rolls() {
			if !slices.Contains(chain, a) {
				acts = append(acts, r.acts[a.Hash])
			}
		}
		if _, removal := r.Rendezvous(); removal != nil {
			acts = append(acts, r.acts[removal.Hash])
		}
	}
	if named, lists := r.ServerLists(1); lists != nil {
		acts = append(acts, r.acts[named[0].Hash])
		for _, s := range lists[0].Mailboxes {
			if a := r.evidence(s.Key); a != nil && ActSize(a) < InlineLimit {
				acts = append(acts, r.acts[a.Hash])
			}
		}
	}
	if short {
		w.Intro = r.introduction(acts)
	}
	slices.SortFunc(acts, byArrival)
	w.Edition = r.packedEdition(editionID(r.editionSerial(), 0))
	for _, a := range acts {
		w.Acts = append(w.Acts, a.Raw)
	}
	data := format.Encode(&w)
	if len(data) > wire.MaxData-PartOverhead {
		return nil, errors.New("the server list and the last removal are too large to pair a device: set a shorter list")
	}
	return r.cfg.Seal(r.roster.Get(id).Identity, welcomeContext(id), data)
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
	if !w.Intro.valid() {
		return errWelcome
	}
	r.self.Vault, r.link, r.state.Joining = genesis.Hash, d.Link, w.Frontier
	r.local.Vault = genesis.Hash
	r.setIntroduction(w.Intro)
	if err := r.audit(append([]*format.Revision{genesis}, acts...), r.intro.vouched()...); err != nil {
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
	if r.vouchForRecoveries(); !r.roster.Get(d.Identity.ID()).Paired() {
		return errWelcome
	}
	r.adoptIdentity(d, wrapped)
	r.confirm(hashesOfAll(r.roster.Of(format.Remove))...)
	if list, err := unpackList(w.Edition); err == nil {
		_ = r.TakeEdition(list) // It may be the pinned one itself.
	}
	return r.tx.Err()
}

// sponsorWait is how long a sponsor must be silent before another peer can end a newcomer's joining.
const sponsorWait = time.Hour

// SponsorWaitLeft returns how much longer a newcomer waits for its sponsor alone, or zero.
func (r *Replica) SponsorWaitLeft() time.Duration {
	if r.state.Joining == nil {
		return 0
	}
	sponsor := r.peer(r.Self().Admission.Author)
	if sponsor == nil {
		return 0
	}
	return max(sponsorWait-r.local.Since(sponsor.Arrived), 0)
}

// arrived reports whether a newcomer holds all that its sponsor did, or all that is left of it.
// Any answer from the sponsor is later than the welcome, and shows less only after a restore.
func (r *Replica) arrived() bool {
	if r.intro != nil {
		return false
	}
	return r.local.Graph.HoldsAll(r.state.Joining) || slices.ContainsFunc(r.sources(), r.isLevelWith)
}

// sources returns the peers by which a newcomer judges whether it has all that it can get.
func (r *Replica) sources() []*Peer {
	if sponsor := r.peer(r.Self().Admission.Author); sponsor != nil && r.local.Since(sponsor.Arrived) < sponsorWait {
		return []*Peer{sponsor}
	}
	return r.peers // Its sponsor is out or gone, and may have taken the rest with it.
}

func (r *Replica) isLevelWith(p *Peer) bool {
	return p.Echoed != 0 && !p.Stated.Restored && len(p.Frontier) > 0 && r.local.Graph.HoldsAll(p.Frontier)
}
