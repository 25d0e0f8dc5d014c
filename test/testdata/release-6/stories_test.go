package keystead_test

import (
	"strings"

	"keystead.example/keystead"
)

// These take the place of the earlier release's stories, but for the plain one.
func init() {
	stories = map[string]func(s *story){"plain": stories["plain"], "held": held, "housekeeping": housekeeping, "moved": moved}
}

// held has a lost phone's late edits: one accepted, one discarded, and one that waits.
func held(s *story) {
	all := s.begin("nas", "phone")
	laptop, nas, phone := all[0], all[1], all[2]
	s.ok(laptop.RemoveDevice("phone"))
	for _, path := range []string{"bank", "mail", "shop"} {
		s.set(phone, path, path+"-late")
	}
	s.carry(phone, nas)
	s.meet(laptop, nas)
	values, err := laptop.Held()
	s.ok(err)
	for _, v := range values {
		switch v.Path {
		case "bank":
			s.did(laptop.Accept(v.ID))
		case "mail":
			s.did(laptop.Discard(v.ID))
		}
	}
	s.meet(laptop, nas)
	s.set(nas, "nas/local", "never left")
	s.keep("laptop", "nas")
}

// housekeeping has an undo, a restore, and two purges of a history, of which one has not left the laptop.
func housekeeping(s *story) {
	all := s.begin("nas")
	laptop, nas := all[0], all[1]
	purgeHistory := func(path string) {
		r, err := laptop.Get(path)
		s.ok(err)
		s.did(laptop.PurgeHistory(r.Version))
	}
	purgeHistory("bank")
	s.purge(laptop, "junk")
	s.meet(all...)
	mistake, err := nas.Put(keystead.Change{Path: "mail", Set: map[string]string{"password": "mistake"}})
	s.ok(err)
	_, err = nas.Undo(mistake)
	s.ok(err)
	s.did(nas.Delete("shop"))
	s.did(nas.Undelete("shop"))
	s.meet(all...)
	purgeHistory("shop")
	s.keep("laptop", "nas")
}

// moved has a new paper key, and a follower that brought a password and a file.
func moved(s *story) {
	all := s.begin("nas")
	laptop, nas := all[0], all[1]
	s.set(nas, "mail", "brought")
	s.did(nas.Attach("shop", "receipt", strings.NewReader("brought")))
	s.paper = s.replace(laptop)
	for _, d := range all {
		d.options.Network.NoServers = false
		s.reopen(d)
	}
	laptop.Connect()
	s.ok(s.tryToFollow(laptop, nas, "nas", true))
	s.offline(all...)
	s.meet(all...)
	s.keep("laptop", "nas")
}
