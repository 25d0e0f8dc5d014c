package records

// Reissue returns a draft that carries again, under the same IDs, the changes of the
// orphans that s does not know. Orphans are edits that fell under a checkpoint's floor
// without being in it. Those that were held stay held, for good.
func (s *State) Reissue(orphans []Batch) Draft { return s.carry(orphans, bodyReissued) }

// Quarantine is Reissue for edits that a checkpoint may have seen and forgotten. Their
// writes are listed in Held, and take effect only if the owner chooses them.
func (s *State) Quarantine(orphans []Batch) Draft { return s.carry(orphans, bodyQuarantined) }

func (s *State) carry(orphans []Batch, kind byte) Draft {
	var (
		p       packer
		scratch []byte
		done    = map[changeID]byte{}
	)
	for _, orphan := range orphans {
		b, _ := parseBody(orphan.Body)
		as := max(kind, b.kind)
		if orphan.Held {
			as = bodyQuarantined
		}
		p.begin(as, b.salt)
		for _, raw := range b.changes {
			id := hashChange(&scratch, b.salt, raw)
			_, gone := s.gone[id]
			if before, ok := done[id]; gone || s.changes[id] != nil || ok && before <= as {
				continue
			}
			done[id] = as
			p.add(raw)
		}
	}
	return p.Draft
}
