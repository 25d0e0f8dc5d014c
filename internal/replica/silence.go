package replica

// LongSilent reports whether no word of a peer has come for a week.
func (r *Replica) LongSilent(p *Peer) bool { return r.isAbsent(p) }
