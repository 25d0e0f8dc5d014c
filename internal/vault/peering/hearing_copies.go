package peering

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// maxCopies bounds the folders that are remembered for one peer. Those that have spoken last are kept.
const maxCopies = 4

// NoteCopies takes what a peer's letter says of other folders with its keys. Its statement need not be the latest,
// since each copy has its own counters. before is what the peer had acknowledged until this letter.
func (ls *Listener) NoteCopies(p *peers.Peer, m *mail.Mail, before []format.Ref) {
	defer ls.forgetCopies(p)
	s := m.Stated
	if s == nil || m.Copy == 0 && m.Disowned <= p.Disowned || s.Hash != p.Stated.Hash && !s.SignedBy(p.Identity) {
		return
	}
	if m.Disowned > p.Disowned && m.Disowned < s.Counter {
		p.Disown(m.Disowned)
		ls.tx.Mark(txn.State | txn.Status)
	}
	if m.Copy == 0 || s.Counter <= ls.accountedFor(p) {
		return
	}
	ls.noteCopy(p, peers.Copy{Number: m.Copy, Counter: s.Counter}, s, before)
	if m.LevelWith != 0 {
		ls.noteCopy(p, peers.Copy{Number: m.LevelWith, Counter: s.Counter}, s, before)
	}
}

func (ls *Listener) noteCopy(p *peers.Peer, next peers.Copy, s *format.SignedStatement, before []format.Ref) {
	if len(p.Copies) == 0 {
		p.SetCopies([]peers.Copy{{Holds: before}, {Number: next.Number, Holds: before}})
		ls.findings.Report(findings.Finding{Kind: findings.Copied, Devices: []format.DeviceID{p.ID}})
		ls.tx.Mark(txn.State)
	}
	i := slices.IndexFunc(p.Copies, func(c peers.Copy) bool { return c.Number == next.Number })
	if i < 0 && (p.Copies[0].Number == 0 || len(p.Copies) == maxCopies) {
		p.SetCopies(p.Copies[1:])
	}
	if i >= 0 {
		if p.Copies[i].Counter >= next.Counter {
			return
		}
		before = p.Copies[i].Holds
		p.SetCopies(slices.Concat(p.Copies[:i], p.Copies[i+1:]))
	}
	// Gaps and holes are weighed only in the peer's latest statement, so one that has any adds nothing here.
	if next.Holds = ls.checkpoints.LegibleTips(s); !peers.Asker(s, nil).HasAllItNames() {
		next.Holds = ls.peers.Common(next.Holds, before)
	}
	p.SetCopies(append(p.Copies, next))
	ls.tx.Mark(txn.Status)
	ls.observer.Unsaved(!slices.Equal(next.Holds, before))
}

// accountedFor returns the counter up to which the copies of a peer are gone, or have keys of their own.
func (ls *Listener) accountedFor(p *peers.Peer) uint64 {
	counter := p.Disowned
	for _, a := range ls.trust.RenewalsBy(p.ID) {
		counter = max(counter, a.Op.Renewal)
	}
	return counter
}

// forgetCopies takes a peer for one folder again, once all that said otherwise is accounted for.
func (ls *Listener) forgetCopies(p *peers.Peer) {
	if len(p.Copies) == 0 || slices.ContainsFunc(p.Copies, func(c peers.Copy) bool { return c.Counter > ls.accountedFor(p) }) {
		return
	}
	p.SetCopies(nil)
	ls.findings.Withdraw(findings.Copied, p.ID)
	ls.tx.Mark(txn.State | txn.Status | txn.Upkeep)
}
