package membership

// HostedBy returns the paired browsers that get their code from a device, under any of its identities. host may be nil.
func (r *Roster) HostedBy(host *Member) (browsers []*Member) {
	folder := r.Folder(host)
	for _, m := range r.Members {
		if m.Paired() && m != host && m.Browser != nil && m.Browser.Host != nil && folder[*m.Browser.Host] {
			browsers = append(browsers, m)
		}
	}
	return browsers
}
