package core

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/membership"
	"keystead.example/keystead/internal/wire"
)

// Why data is rejected.
var (
	errUnknownAuthor = errors.New("a revision by an unknown device")
	errSignature     = errors.New("a revision with a forged signature")
	errBody          = errors.New("a revision with an altered body")
	errUnpinned      = errors.New("a revision that no paired device has signed for")
	errForeign       = errors.New("the first revision of another vault")
	errConsent       = errors.New("an admission that the newcomer did not sign")
	errFarAhead      = errors.New("a revision that is impossibly far ahead")
	errNoProof       = errors.New("evidence whose receipts prove nothing")
	errCrowd         = fmt.Errorf("more than %d devices", format.MaxMembers)
)

// act is a stored revision of a kind that stands without its ancestors.
type act struct {
	*format.Revision
	pos    uint64
	stored int64
	named  bool // a checkpoint whose trails have been found to name all its ancestors
}

func byArrival(a, b *act) int { return cmp.Compare(a.pos, b.pos) }

// authentic checks a revision against the keys in roster. It is the only gate
// between the network and the store, apart from the question of who vouches.
func (c *Core) authentic(roster *membership.Roster, r *format.Revision) error {
	author := roster.Get(r.Author)
	switch {
	case author == nil:
		return errUnknownAuthor
	case !r.SignedBy(author.Identity):
		return errSignature
	case r.Kind == format.Genesis && r.Hash != c.self.Vault:
		return errForeign
	case r.Kind == format.Evidence && len(r.Op.Fault.Receipts) > 0 && !r.Op.Fault.Proved():
		return errNoProof
	case r.Kind == format.Admit:
		return c.welcomes(roster, r.Author, r.Op)
	}
	return nil
}

// welcomes checks the newcomer of an admission.
func (c *Core) welcomes(roster *membership.Roster, sponsor format.DeviceID, op *format.Op) error {
	d, consent := op.Device, op.Consent
	if len(roster.Members) >= format.MaxMembers && sponsor != roster.Paper.ID {
		return errCrowd
	}
	if !d.Author.Signed(format.ConsentHash(c.self.Vault.Hint(), d.ID(), consent.Token), consent.Sig) {
		return errConsent
	}
	return crypt.CheckKeys(d, c.link)
}

// audit checks acts that come all at once from outside, in the order they were stored.
func (c *Core) audit(acts []*format.Revision) error {
	if len(acts) == 0 || acts[0].Kind != format.Genesis || acts[0].Hash != c.self.Vault || !acts[0].Whole() {
		return errForeign
	}
	admissions := acts[:1:1]
	roster := membership.Build(admissions)
	for _, r := range acts {
		if !r.Kind.IsAct() {
			return format.ErrMalformed
		}
		if err := c.authentic(roster, r); err != nil {
			return err
		}
		if r.Kind == format.Admit {
			admissions = append(admissions, r)
			roster = membership.Build(admissions)
		}
	}
	return nil
}

// admissible checks a revision that a paired sender has delivered.
func (c *Core) admissible(m *mail, r *format.Revision) error {
	if err := c.authentic(c.roster, r); err != nil {
		return err
	}
	// A removal that reached its sender in a dismissal is passed on as it came.
	if !r.Whole() && (r.Kind != format.Remove || len(r.Raw.Body) > 0 || !slices.Contains(m.acts, r)) {
		return errBody
	}
	if r.Author != m.sender.ID && !c.roster.Get(r.Author).Paired() && !m.pinned(c.self.Vault) {
		return errUnpinned
	}
	if slices.ContainsFunc(r.Parents, func(t format.Ref) bool { return t.Seq > c.graph.Top(t.Author)+maxJump }) {
		return errFarAhead
	}
	// Each peer may have been shown other branches, and all of them must fit.
	tips, share := c.graph.Tips(r.Author), format.MaxTips/(2*max(len(c.peers)+1, 4))
	if r.Author == m.sender.ID && len(tips) >= share && !slices.ContainsFunc(tips, func(t format.Ref) bool { return slices.Contains(r.Parents, t) }) {
		return history.ErrTooManyBranches
	}
	return nil
}

// holdsAct reports whether an act is stored with its body. A dismissal leaves out
// the body of a removal.
func (c *Core) holdsAct(h format.Hash) bool {
	a := c.acts[h]
	return a != nil && (a.Kind != format.Remove || a.Whole())
}

// takeActs stores the acts of a letter from a paired sender.
func (c *Core) takeActs(m *mail) {
	defer c.enact()
	for _, r := range m.acts {
		offered := r.Kind == format.Checkpoint && c.checkpoint(r.Hash) == nil && c.adoptedBy(r.Hash) != nil && !c.spent(&act{Revision: r})
		if !offered && (!r.Kind.IsAct() || c.holdsAct(r.Hash) || c.acts[r.Hash] != nil && !r.Whole()) {
			continue
		}
		if err := c.admissible(m, r); err != nil {
			c.reject(m.link, err)
			continue
		}
		m.progress = true
		if offered {
			c.storeAct(r)
			c.takeStock()
		} else {
			c.enactSoon(r)
		}
	}
}

// takeRevisions stores the revisions of a letter from a paired sender. One whose
// parents have not arrived is left for a later letter.
func (c *Core) takeRevisions(m *mail) {
	defer c.enact()
	format.CheckAhead(m.revisions, func(r *format.Revision) *format.Identity {
		if author := c.roster.Get(r.Author); author != nil && !c.graph.Holds(r.Ref()) {
			return author.Identity
		}
		return nil
	})
	for _, r := range m.revisions {
		if c.graph.Holds(r.Ref()) {
			m.repeats = append(slices.DeleteFunc(m.repeats, func(o format.Ref) bool { return o.Author == r.Author }), r.Ref())
			continue
		}
		if !c.graph.HoldsAll(r.Parents) {
			m.skipped, m.marked = true, c.markBranches(r.Parents) || m.marked
			continue
		}
		err := c.admissible(m, r)
		if err == nil {
			err = c.attach(r, false)
		}
		if err != nil {
			c.reject(m.link, err)
			m.skipped = true
			continue
		}
		m.progress = true
	}
}

// attach adds a checked revision, whose parents are held, to the history.
func (c *Core) attach(r *format.Revision, local bool) error {
	e := entry{Signed: format.Signed{Header: r.Raw.Header, Sig: r.Raw.Sig}, Size: r.Raw.Size(), Stored: c.wall, Local: local}
	n := newNode(r, c.state.Pos+1, &e)
	twin, err := c.graph.Add(n)
	if err != nil {
		return err
	}
	c.changes++
	c.put(kv.Log, posKey(c.nextPos()), format.Encode(&e))
	if !r.Kind.IsAct() {
		c.put(kv.Bodies, posKey(n.Pos), nonNil(r.Raw.Body))
	}
	c.out.Trace.Revisions = append(c.out.Trace.Revisions, traceNode(n))
	if !c.roster.Get(r.Author).Paired() {
		// Whatever its kind, it may be the tip by which a cut covers earlier edits.
		c.records, c.out.Changed, c.state.Uncounted = nil, true, true
	}
	switch {
	case r.Kind.IsAct() && !c.holdsAct(r.Hash):
		if c.enactSoon(r); local {
			c.enact()
		}
	case r.Kind == format.Checkpoint && c.checkpoint(r.Hash) == nil:
		c.storeAct(r)
	case r.Kind == format.Edit:
		c.merge(n, r.Raw.Body)
	}
	c.expect(n)
	if twin != nil || n.Seq <= c.graph.Floor(n.Author) {
		c.equivocated(twin, n)
	}
	if r.Op != nil && r.Op.Carries != nil && c.peer(r.Op.Carries.Author) != nil && c.state.Joining == nil {
		// Its branch was too old for the bases to show.
		c.find(Finding{Kind: Diverged, Devices: []format.DeviceID{r.Op.Carries.Author}})
	}
	if local {
		c.fresh = append(c.fresh, n)
	}
	c.advanced()
	return nil
}

func (c *Core) storeAct(r *format.Revision) {
	a := c.acts[r.Hash]
	if a == nil {
		a = &act{pos: c.nextPos(), stored: c.wall}
	}
	a.Revision = r
	if r.Kind == format.Checkpoint {
		c.checkpoints = append(c.checkpoints, a)
	} else {
		c.acts[r.Hash] = a
	}
	c.chores = true
	c.put(kv.Acts, posKey(a.pos), format.Encode(&entry{Signed: r.Raw, Stored: a.stored}))
}

// enactSoon stores a checked act. Only a change of membership decides what else a letter
// may hold, so other acts take effect together, at the next enact.
func (c *Core) enactSoon(r *format.Revision) {
	c.storeAct(r)
	if c.unenacted = append(c.unenacted, r); r.Kind.IsMembership() {
		c.enact()
	}
}

// enact stores checked acts, and lets them and all that were waiting take effect.
func (c *Core) enact(acts ...*format.Revision) {
	for _, r := range acts {
		c.storeAct(r)
	}
	acts, c.unenacted = append(c.unenacted, acts...), nil
	if len(acts) == 0 {
		return
	}
	before := c.roster
	c.buildRoster()
	c.rosterChanged()
	faulted := map[wire.Key]bool{}
	for _, r := range acts {
		if r.Kind != format.Evidence {
			c.announceAct(r)
		} else if f := r.Op.Fault; !faulted[f.Server] && len(faulted) < MaxFindings && c.state.Joining == nil {
			faulted[f.Server] = true
			c.reportFault(f)
		}
	}
	c.state.Uncounted = c.state.Uncounted || slices.ContainsFunc(acts, func(r *format.Revision) bool { return r.Kind != format.Evidence && r.Kind != format.Servers })
	c.standingChanged(before)
	c.advanced()
}

func (c *Core) buildRoster() {
	acts := make([]*format.Revision, 0, len(c.acts))
	for _, a := range c.acts {
		acts = append(acts, a.Revision)
	}
	c.roster = membership.Build(acts)
}

// rosterChanged drops all that was derived from the earlier roster.
func (c *Core) rosterChanged() {
	c.records, c.writeKey, c.places = nil, nil, nil
	if c.author != nil {
		c.state.Refuted = nil // Which edits apply may have changed. A locked device could not check again.
	}
	c.out.Changed, c.chores = true, true
	c.openGrants()
	c.listPeers()
}

// trial returns the acts of a letter that pass and are authentic, and the roster
// that they would lead to, without storing anything.
func (c *Core) trial(m *mail, pass func(*format.Revision) bool) ([]*format.Revision, *membership.Roster) {
	var acts []*format.Revision
	roster := c.roster
	for _, r := range m.acts[:min(len(m.acts), maxTrial)] {
		if c.acts[r.Hash] != nil || slices.ContainsFunc(acts, func(o *format.Revision) bool { return o.Hash == r.Hash }) ||
			!r.Kind.IsMembership() || !pass(r) || c.authentic(roster, r) != nil {
			continue
		}
		acts = append(acts, r)
		roster = membership.Build(append(slices.Clone(roster.Acts), r))
	}
	return acts, roster
}

// maxTrial bounds the work that a stranger's letter can cause.
const (
	maxTrial   = 4 * format.MaxPaired
	cheapTrial = 8
)

// introduce stores the admission chain of a sender that is not paired in our view,
// if that chain makes it paired.
func (c *Core) introduce(m *mail) {
	// Anyone who was ever a member can make up keys, so after a costly failure a path must wait.
	if m.link != nil && c.now < m.link.strangersAfter {
		return
	}
	acts, roster := c.trial(m, func(r *format.Revision) bool { return r.Kind != format.Remove && r.Whole() })
	sender := roster.ByLinkKey(m.key, m.claimed())
	if !sender.Paired() {
		if m.link != nil && len(m.acts) > cheapTrial {
			m.link.strangersAfter = c.now + time.Duration(min(len(m.acts), maxTrial))*10*time.Millisecond
		}
		return
	}
	chain := roster.Chain(sender)
	c.enact(slices.DeleteFunc(acts, func(r *format.Revision) bool { return !slices.Contains(chain, r) })...)
	m.sender = c.roster.Get(sender.ID)
}
