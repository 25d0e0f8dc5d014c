package keystead_test

// These are told beside the stories of the release before, whose file sorts first.
func init() { stories["held-purge"], stories["crossed"] = heldPurge, crossed }

// heldPurge has a lost phone's late purges: one of a record and one of a history that are accepted, and one that waits.
func heldPurge(s *story) {
	all := s.begin("nas", "phone")
	laptop, nas, phone := all[0], all[1], all[2]
	s.ok(laptop.RemoveDevice("phone"))
	s.purge(phone, "junk")
	s.purge(phone, "shop")
	bank, err := phone.Get("bank")
	s.ok(err)
	s.did(phone.PurgeHistory(bank.Version))
	s.carry(phone, nas)
	s.meet(laptop, nas)
	for _, path := range []string{"junk", "bank"} {
		values, err := laptop.Held()
		s.ok(err)
		var ids []string
		for _, v := range values {
			if v.Path == path {
				ids = append(ids, v.ID)
			}
		}
		s.did(laptop.Accept(ids...))
	}
	s.meet(laptop, nas)
	s.keep("laptop", "nas")
}

// crossed has an acceptance, a discard and a purge of a history that crossed each other, and have been merged.
func crossed(s *story) {
	all := s.begin("nas", "phone")
	laptop, nas, phone := all[0], all[1], all[2]
	s.ok(laptop.RemoveDevice("phone"))
	s.set(phone, "bank", "bank-late")
	s.set(phone, "mail", "mail-late")
	s.carry(phone, nas)
	s.meet(laptop, nas)
	values, err := laptop.Held()
	s.ok(err)
	for _, v := range values {
		s.did(laptop.Accept(v.ID))
		if v.Path == "mail" {
			s.did(nas.Discard(v.ID))
		} else {
			s.did(nas.Accept(v.ID))
		}
	}
	bank, err := nas.Inspect("bank")
	s.ok(err)
	s.did(nas.PurgeHistory(bank.Version))
	s.meet(laptop, nas)
	s.keep("laptop", "nas")
}
