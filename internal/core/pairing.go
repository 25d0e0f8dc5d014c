package core

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/wire"
)

// welcome is what a newcomer needs to find and trust the other members.
type welcome struct {
	_        struct{}        `cbor:",toarray"`
	Acts     []format.Signed // the genesis first
	Frontier []format.Ref
}

func welcomeContext(device format.DeviceID) format.Hash { return format.Sum("welcome", device[:]) }

// Welcome returns the message that starts an admitted device, sealed to its keys.
func (c *Core) Welcome(id format.DeviceID) ([]byte, error) {
	var acts []*act
	for _, a := range c.acts {
		if a.Kind.IsMembership() && c.holdsAct(a.Hash) {
			acts = append(acts, a)
		}
	}
	if named, lists := c.serverLists(1); lists != nil {
		acts = append(acts, c.acts[named[0].Hash])
		for _, s := range lists[0].Mailboxes {
			if a := c.evidence(s.Key); a != nil && actSize(a) < inlineLimit {
				acts = append(acts, c.acts[a.Hash])
			}
		}
	}
	slices.SortFunc(acts, byArrival)
	w := welcome{Frontier: c.graph.Frontier()}
	for _, a := range acts {
		w.Acts = append(w.Acts, a.Raw)
	}
	data := format.Encode(&w)
	if len(data) > wire.MaxData-partOverhead {
		return nil, errors.New("the vault has had too many devices to pair another")
	}
	return c.cfg.Seal(c.roster.Get(id).Identity, welcomeContext(id), data)
}

var errWelcome = errors.New("the inviting device's answer does not match the code")

// Join starts device d from a sponsor's welcome to the vault that the code named. It
// is unlocked, and refuses to read or write until it has reached the sponsor's frontier.
func Join(cfg Config, d *crypt.Device, wrapped crypt.Wrapped, hint format.VaultHint, sealed []byte) (*Core, error) {
	data, err := d.Author.Open(welcomeContext(d.Identity.ID()), sealed)
	if err != nil {
		return nil, err
	}
	var w welcome
	if err := format.Decode(data, &w); err != nil {
		return nil, err
	}
	if len(w.Acts) == 0 || len(w.Frontier) == 0 {
		return nil, errWelcome
	}
	genesis, err := format.ParseRevision(format.Hash{}, w.Acts[0])
	if err != nil {
		return nil, err
	}
	acts, err := parseRevisions(genesis.Hash, w.Acts[1:])
	if err != nil {
		return nil, err
	}
	c := newCore(cfg)
	c.self.Vault, c.link, c.state.Joining = genesis.Hash, d.Link, w.Frontier
	if err := c.audit(append([]*format.Revision{genesis}, acts...)); err != nil {
		return nil, err
	}
	if genesis.Hash.Hint() != hint || slices.ContainsFunc(acts, func(r *format.Revision) bool { return !r.Whole() }) {
		return nil, errWelcome
	}
	c.begin(genesis)
	for _, r := range acts {
		c.storeAct(r)
	}
	if c.buildRoster(); !c.roster.Get(d.Identity.ID()).Paired() {
		return nil, errWelcome
	}
	c.adoptIdentity(d, wrapped)
	return c, c.err
}

// arrived reports whether a newcomer holds all that its sponsor did, or all that is left of it.
// Any answer from the sponsor is later than the welcome, and shows less only after a restore.
func (c *Core) arrived() bool {
	level := func(p *peer) bool {
		return p.Echoed != 0 && !p.stmt.Restored && len(p.frontier) > 0 && c.graph.HoldsAll(p.frontier)
	}
	if c.graph.HoldsAll(c.state.Joining) {
		return true
	}
	if sponsor := c.peer(c.me().Admission.Author); sponsor != nil {
		return level(sponsor)
	}
	return slices.ContainsFunc(c.peers, level) // Its sponsor is out, and may have taken the rest with it.
}
