package site

import (
	"iter"
	"slices"
	"strings"
)

// Siblings returns the page as it would be at each of some hosts that are under its registrable domain, and whose logins it
// does not get. One owner usually has them all, but not always, so only a person may take a login from one to another.
func (p Page) Siblings(hosts iter.Seq[string]) (siblings []Page) {
	own := p.Hosts()
	domain := own[len(own)-1]
	below := "." + domain
	for host := range hosts {
		if !strings.HasSuffix(host, below) || slices.Contains(own, host) {
			continue
		}
		sibling := p
		// A public suffix may lie between the two, as s3.amazonaws.com does under amazonaws.com.
		if sibling.host = host; slices.Contains(sibling.Hosts(), domain) {
			siblings = append(siblings, sibling)
		}
	}
	return siblings
}

// Lend reports whether nothing in the rules speaks against offering a page the login of one of its Siblings.
// An owner who has narrowed any address has said where the login belongs.
func (r Rules) Lend(p Page) bool {
	for name, values := range r {
		for _, value := range values {
			if value != "" && (withholds(name, value, p) || IsField(name) && HasWildcard(value)) {
				return false
			}
		}
	}
	return !r.NarrowsAddresses()
}
