package checker

import (
	"slices"
	"testing"

	"keystead.example/keystead/lab/record"
)

// glimpse takes a peer's statement, and none of its revisions.
func (d *toy) glimpse(of *toy) {
	d.wait(10 * ms)
	d.log(&record.Commit{Exchanges: []record.Exchange{{Peer: of.key, Theirs: of.frontier(), Ours: d.frontier()}}})
}

// branchOff has b write a revision that only a gets, lose it, and write n others.
func branchOff(s *story, n int) {
	rollBack(s, func() *toyRevision { r := s.b.put(); s.a.hear(s.b); return r })
	for range n {
		s.b.put()
	}
}

// joinBranches has everyone fetch both of b's branches 10 s from now, and all but silent raise the alarm.
func joinBranches(s *story, silent *toy) {
	s.wait(10 * sec)
	s.a.hear(s.b)
	s.a.spread()
	for _, d := range s.devices {
		if d != silent {
			d.flag(equivocation, s.b)
		}
	}
}

func TestWhenEquivocationIsOwed(t *testing.T) {
	unproven := func(s *story) {
		branchOff(s, 1)
		s.c.hear(s.b)
		s.c.glimpse(s.a)
	}
	own := func(s *story) {
		branchOff(s, 2)
		s.b.glimpse(s.a)
	}
	run(t, ForkFlagged, []twist{
		{"a second-hand report is a fork at once", `device 2 did not flag "diverged"`, func(s *story, bad bool) {
			unproven(s)
			s.c.flag(pick(bad, diverged, stale), s.a)
			joinBranches(s, nil)
		}},
		{"a second-hand report is an alarm once both are held", `device 2 did not flag "equivocation" after its exchange`, func(s *story, bad bool) {
			unproven(s)
			s.c.flag(diverged, s.a)
			joinBranches(s, pick(bad, nil, s.c))
		}},
		{"the author's own word is an alarm at once", "signed for both", func(s *story, bad bool) {
			branchOff(s, 1)
			s.a.glimpse(s.b)
			s.a.flag(pick(bad, equivocation, diverged), s.b)
			joinBranches(s, nil)
		}},
		{"and so is its reply with two tips", "signed for both", func(s *story, bad bool) {
			branchOff(s, 2)
			s.b.hear(s.a)
			s.b.flag(restored, s.b)
			s.b.flag(equivocation, s.b)
			s.a.glimpse(s.b)
			s.a.flag(pick(bad, equivocation, diverged), s.b)
			joinBranches(s, nil)
		}},
		{"its own lost branch is a fork", `device 1 did not flag "diverged"`, func(s *story, bad bool) {
			own(s)
			s.b.flag(restored, s.b)
			s.b.flag(pick(bad, diverged, stale), s.a)
			joinBranches(s, nil)
		}},
		{"its own lost branch shows the restore", `did not flag "restored"`, func(s *story, bad bool) {
			own(s)
			s.b.flag(pick(bad, restored, stale), s.b)
			s.b.flag(diverged, s.a)
			joinBranches(s, nil)
		}},
		{"a backup may have that finding already", `did not flag "restored"`, func(s *story, bad bool) {
			branchOff(s, 2)
			s.wait(2 * sec)
			s.b.flag(restored, s.b)
			s.wait(sec)
			s.b.restart(&record.Fault{Kind: record.Restore, By: s.now - pick(bad, 0, 2*sec)}, 2)
			s.b.glimpse(s.a)
			s.b.flag(diverged, s.a)
			joinBranches(s, nil)
		}},
		{"a longer branch hides no other divergence", `device 0 did not flag "diverged"`, func(s *story, bad bool) {
			branchOff(s, 2)
			s.a.put()
			s.a.glimpse(s.b)
			s.a.flag(pick(bad, diverged, stale), s.b)
			joinBranches(s, nil)
		}},
		{"both branches, until their author is removed", "stored two revisions", func(s *story, bad bool) {
			branchOff(s, 1)
			s.a.hear(s.b)
			s.a.flag(equivocation, s.b)
			s.a.remove(pick(bad, s.b, &toy{key: item}))
			s.c.hear(s.a)
		}},
		{"both branches, with no forked exchange", "stored two revisions", func(s *story, bad bool) {
			branchOff(s, 1)
			joinBranches(s, pick(bad, nil, s.c))
		}},
	})
}

// A statement leaves out the row of a removed device, and a reader that lacks the removal cannot fill that in.
func TestARowThatARemovalImpliesIsNoFork(t *testing.T) {
	run(t, ForkFlagged, []twist{
		{"only an edit past the cut is one", `device 0 did not flag "diverged"`, func(s *story, bad bool) {
			s.c.put()
			s.c.spread()
			if bad {
				s.c.put()
				s.a.hear(s.c)
			}
			s.b.remove(s.c)
			s.wait(10 * ms)
			stated := slices.DeleteFunc(s.b.frontier(), func(tip record.Ref) bool { return tip.Author == s.c.key })
			s.a.log(&record.Commit{Exchanges: []record.Exchange{{Peer: s.b.key, Theirs: stated, Ours: s.a.frontier()}}})
			s.a.hear(s.b)
			s.b.hear(s.a)
		}},
	})
}
