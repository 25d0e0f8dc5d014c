package records

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/site"
)

// siteIndex finds the records in use by the hosts of their addresses. The first lookup builds it, so that only a
// program that fills in logins pays for it, and it then follows each change.
type siteIndex struct {
	walk
	built  bool
	byHost map[string][]*Merged
	sites  map[*Merged][]site.Site // nil until it is begun
}

func (x *siteIndex) add(r *Merged) {
	if x.sites == nil || !r.visible || r.trashed || r.archived {
		return
	}
	for _, w := range r.Heads(make(Heads, 0, 16)) {
		if saved, _ := w.address(); saved.Host() != "" {
			x.sites[r], x.byHost[saved.Host()] = append(x.sites[r], saved), append(x.byHost[saved.Host()], r)
		}
	}
}

func (x *siteIndex) remove(r *Merged) {
	for _, saved := range x.sites[r] {
		host := saved.Host()
		if x.byHost[host] = slices.DeleteFunc(x.byHost[host], func(other *Merged) bool { return other == r }); len(x.byHost[host]) == 0 {
			delete(x.byHost, host)
		}
	}
	delete(x.sites, r)
}

// Logins returns the records outside the trash and the archive that have an address, shown or in conflict, whose logins
// a page gets. Those for the nearest host come first, and equals are in order of path.
func (s *State) Logins(page site.Site) (out []Login) {
	x := &s.bySite
	for !x.built {
		s.IndexSites()
	}
	found := map[*Merged]bool{}
	for _, host := range page.Hosts() {
		nearer := len(out)
		for _, r := range x.byHost[host] {
			if !found[r] && slices.ContainsFunc(x.sites[r], func(saved site.Site) bool { return saved.Host() == host && page.Gets(saved) }) {
				found[r], out = true, append(out, s.login(r, page))
			}
		}
		slices.SortFunc(out[nearer:], func(a, b Login) int { return strings.Compare(a.Path, b.Path) })
	}
	return out
}

// IndexSites does a little of the work of the first call of Logins, and reports whether none is left.
func (s *State) IndexSites() (done bool) {
	x := &s.bySite
	if x.sites == nil {
		x.s, x.byHost, x.sites = s, make(map[string][]*Merged, len(s.paths)), make(map[*Merged][]site.Site, len(s.paths))
	}
	x.built = x.built || x.step(func(_ codec.Family, first *Merged) {
		for m := range s.Members(first) {
			if x.sites[m.shown] == nil {
				x.add(m.shown)
			}
		}
	})
	return x.built
}
