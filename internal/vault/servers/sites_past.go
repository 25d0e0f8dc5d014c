package servers

import (
	"cmp"
	"math"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/membership"
)

// Keys that are out of the vault state nothing more. Their slots may be in any site that is in force, in one that joined this
// device to them when they went, and in one that has ended since. If they were never this device's peer, any site of the week before counts too.

const (
	// maxPastLists bounds the ended lists that are read, and the ended offers. A thief can make any number.
	maxPastLists = 8
	// maxPastPlaces bounds the secrets besides home. Whatever was called left lies at home too, so to pass it is no doubt.
	maxPastPlaces = 8
)

// PastSite is a site where keys that are no longer in use may have slots.
type PastSite struct {
	Site
	// Counts says that an edit which was called left may lie only there. Any other is read as far as it answers.
	Counts bool
}

// past is what is known of where some keys have been.
type past struct {
	*Places
	of       *Abandoned
	departed []Departure
	// A site that has ended after since counts. One that has ended after weekBefore is read.
	since, weekBefore int64

	sites []PastSite
	whole bool
}

// PastSites returns where some slots may be. whole is false if sites that count were left out, since there are too many, or their edition has not come.
func (pl *Places) PastSites(a *Abandoned) (sites []PastSite, whole bool) {
	p := past{Places: pl, of: a, departed: pl.editions.departures(), weekBefore: a.At - wire.Retention.Milliseconds(), whole: true}
	p.since = p.unaccountedSince()
	p.addOffers(p.addLists())
	p.addLeads()
	return p.sites, p.whole
}

// unaccountedSince returns the time from which nothing says where the writers were. A store knows that of its own earlier keys,
// and a backup of its writer's, unless the disk has been put back.
func (p *past) unaccountedSince() int64 {
	if p.of.Restored {
		return p.weekBefore
	}
	since, own := p.of.At, p.trust.Roster().Machine(p.trust.Self())
	for _, m := range p.trust.Roster().Members {
		if !p.of.Lost || !p.IsSwept(p.of, m) || own[m.ID] || m.ID == p.of.Writer {
			continue
		}
		i := slices.IndexFunc(p.departed, func(d Departure) bool { return d.Device == m.ID && !d.Absent })
		if i < 0 {
			return p.weekBefore
		}
		since = min(since, p.departed[i].At)
	}
	return since
}

// need says how much a site matters.
type need int

const (
	unneeded need = iota
	worthReading
	counted
)

// inUse returns the need of some editions of an act, by the peers that have gone.
func (p *past) inUse(act *format.Revision, from, to uint64) (n need) {
	for _, d := range p.departed {
		if !d.mayHaveUsed(act.Hash, from, to) {
			continue
		}
		// A list that a removal has voided may be a thief's. An offer was in use only for lack of any other server.
		if n = worthReading; !d.Absent && (act.Kind == format.Serve || p.trust.Roster().Counts(act)) {
			return counted
		}
	}
	return n
}

// endedAt returns the need of a site that ended at some time of day.
func (p *past) endedAt(wall int64) need {
	switch {
	case wall >= p.since:
		return counted
	case wall > p.weekBefore:
		return worthReading
	}
	return unneeded
}

// endedBy returns the need of a site that an act has ended. The writers may not have heard of one that this device has heard of only since.
func (p *past) endedBy(act *format.Revision) need {
	n := p.endedAt(act.Time)
	if p.posOf(act) > cmp.Or(p.of.From, p.of.Pos) {
		return min(n+1, counted)
	}
	return n
}

// isLikely reports whether a secret is home, one that a slot has named, or that of the place where the vault was before the writers went.
// Ended sites are read under no other, since each box that is read is remembered, and whatever was called left lies at home too.
func (p *past) isLikely(secret crypt.Secret) bool {
	before := p.secrets(cmp.Or(p.of.From, p.of.Pos+1))
	return slices.Contains(before[:min(len(before), 2)], secret) || slices.Contains(p.of.Found, secret)
}

func (p *past) add(s Site, secrets []crypt.Secret, n need) {
	if n == unneeded || len(s.List.Mailboxes) == 0 {
		return
	}
	for _, s.Secret = range secrets {
		if s.Ended && !p.isLikely(s.Secret) {
			continue
		}
		p.sites = append(p.sites, PastSite{s, n == counted})
	}
}

// addLists reports whether the writers may have known no list with mailboxes.
func (p *past) addLists() (bare bool) {
	inForce, _ := p.trust.PinnedLists(1)
	if inForce == nil {
		return true
	}
	current, acts := p.editions.Current(), p.trust.ServerActs()
	p.addSeries(current, inForce[0], counted)
	acts = acts[slices.Index(acts, inForce[0]):]
	bare = len(current.latest().Mailboxes) == 0 || p.endedBy(acts[len(acts)-1]) == counted
	voided := slices.DeleteFunc(p.trust.Roster().Of(format.Servers), p.trust.Roster().Counts)
	needs := map[*format.Revision]need{}
	for i, act := range slices.Concat(acts[1:], voided) {
		if needs[act] = p.inUse(act, 0, math.MaxUint64); i < len(acts)-1 {
			needs[act] = max(needs[act], p.endedBy(acts[i]))
		}
	}
	for _, act := range p.mostNeeded(slices.Concat(acts[1:], voided), needs) {
		if pinned, err := serverlist.ParseWritten(act.Raw.Body); err == nil {
			p.addSeries(p.editions.For(act.Hash, pinned, current.Former), act, needs[act])
			bare = bare || needs[act] == counted && len(pinned.Mailboxes) == 0
		}
	}
	return bare
}

// mostNeeded applies the bound to some acts, which are given latest first.
func (p *past) mostNeeded(acts []*format.Revision, needs map[*format.Revision]need) []*format.Revision {
	acts = slices.DeleteFunc(acts, func(a *format.Revision) bool { return needs[a] == unneeded })
	slices.SortStableFunc(acts, func(a, b *format.Revision) int { return cmp.Compare(needs[b], needs[a]) })
	if len(acts) <= maxPastLists {
		return acts
	}
	p.whole = p.whole && needs[acts[maxPastLists]] != counted
	return acts[:maxPastLists]
}

// addSeries adds the editions of one act, none of which is needed more than the last.
func (p *past) addSeries(e *Series, act *format.Revision, last need) {
	latest, replaced, secrets := e.latest(), e != p.editions.Current(), p.secrets(math.MaxUint64)
	if !p.trust.Roster().Counts(act) {
		secrets = p.secretsKnownTo(p.trust.Roster().Get(act.Author))
	}
	from, anchored := latest.AnchoredFrom()
	for _, k := range slices.Backward(e.Kept) {
		s, n := Site{List: withLaterAddresses(k.List, p.editions.Servers()), Replaced: replaced, Ended: replaced || k.List != latest}, last
		if k.List != latest {
			if n = p.inUse(act, k.List.Serial, k.List.Serial); !k.Unused {
				n = max(n, p.endedAt(p.editions.LeftAt(k)))
			}
			n = min(n, last)
		}
		switch {
		case k.List == latest || !latest.Recalls(k.List):
			p.addEras(s, act, secrets, n)
		case anchored && k.List.Serial >= from: // Its anchors are among the latest edition's eras. A backlog lies only in its six.
			p.add(s, secrets, min(n, worthReading))
		default:
			p.add(s, secrets, n)
		}
	}
}

// addEras counts every era of the last week, since this device may have skipped those that the writers were in.
// It takes a serial for the time of its signing, which it never precedes.
func (p *past) addEras(s Site, act *format.Revision, secrets []crypt.Secret, last need) {
	for _, s.Secret = range secrets {
		for _, era := range erasOf(s) {
			site, n := s, last
			if era.until != 0 {
				if era.until <= act.Op.Generation { // It was over before the vault had this list.
					break
				}
				if era.until <= uint64(max(p.weekBefore, 0)) {
					n = min(last, p.inUse(act, era.From, era.until-1))
				}
			}
			site.Anchors, site.Ended = era.Anchors, s.Ended || era.until != 0
			p.add(site, []crypt.Secret{s.Secret}, n)
		}
	}
}

// addOffers adds the owner's own servers, which count only for writers that may have had no others.
func (p *past) addOffers(bare bool) {
	limit := func(n need) need {
		if bare {
			return n
		}
		return min(n, worthReading)
	}
	// An offer often only moves its servers to another address, and each mailbox is read at its latest.
	seen := map[wire.Key]need{}
	isNew := func(own Own, n need) (isNew bool) {
		for _, s := range own.Mailboxes {
			isNew, seen[s.Key] = isNew || seen[s.Key] < n, max(seen[s.Key], n)
		}
		return isNew
	}
	roster, inForce := p.trust.Roster(), p.OwnServers()
	for _, own := range inForce {
		n := max(limit(counted), p.inUse(own.Act, 0, math.MaxUint64))
		isNew(own, n)
		p.add(Site{List: own.List, Own: true}, p.secrets(math.MaxUint64), n)
	}
	acts, needs := roster.Of(format.Serve), map[*format.Revision]need{}
	slices.SortFunc(acts, func(a, b *format.Revision) int { return cmp.Compare(p.posOf(b), p.posOf(a)) })
	for _, act := range acts {
		n := p.inUse(act, 0, math.MaxUint64)
		if ends := p.endsOf(act); len(ends) > 0 && p.wasInForce(act) {
			n = max(n, limit(p.endedBy(slices.MinFunc(ends, func(a, b *format.Revision) int { return cmp.Compare(p.posOf(a), p.posOf(b)) }))))
		}
		if p.isLastResort(act, inForce) {
			n = max(n, worthReading)
		}
		if n == unneeded {
			continue
		}
		if own, ok := ownOf(act); ok && isNew(own, n) {
			needs[act] = n
		}
	}
	for _, act := range p.mostNeeded(acts, needs) {
		own, _ := ownOf(act)
		site := Site{List: withLaterAddresses(own.List, p.AllServers()), Own: true, Replaced: true, Ended: true}
		p.add(site, p.secretsKnownTo(roster.Get(act.Author)), needs[act])
	}
}

// isLastResort reports whether an offer has lapsed, and the vault has gone on using it for lack of any other server.
func (p *past) isLastResort(act *format.Revision, inForce []Own) bool {
	if len(inForce) > 0 || p.editions.Servers() != nil {
		return false
	}
	return slices.ContainsFunc(p.trust.Roster().Members, func(m *membership.Member) bool {
		last := func(l lapsedOffer) bool { return l.Act == act && len(l.later) == 0 }
		return (m.Paired() || p.IsSwept(p.of, m)) && slices.ContainsFunc(p.lapsedOffers(m), last)
	})
}

// secretsKnownTo leaves out the secrets that came with a device's removal or after, which its servers must not see.
func (p *past) secretsKnownTo(m *membership.Member) []crypt.Secret {
	before := uint64(math.MaxUint64)
	for _, act := range p.trust.Roster().Against(m) {
		before = min(before, p.posOf(act))
	}
	return p.secrets(before)
}

// secrets returns home, and the places of the removals that came before some position of the log: the latest few before the
// writers went, and any since.
func (p *past) secrets(before uint64) []crypt.Secret {
	from, secrets, earlier := cmp.Or(p.of.From, p.of.Pos+1), []crypt.Secret{p.secret}, 0
	for _, r := range p.trust.LatestFirst(p.trust.Roster().Of(format.Remove)) {
		if pos := p.posOf(r); r.Whole() && pos < before && len(secrets) <= maxPastPlaces && (pos >= from || earlier < maxFormer) {
			if secrets = append(secrets, addressSecret(r)); pos < from {
				earlier++
			}
		}
	}
	if before == math.MaxUint64 {
		return append(secrets, p.of.Found...)
	}
	return secrets
}
