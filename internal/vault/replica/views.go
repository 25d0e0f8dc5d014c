package replica

import (
	"keystead.example/keystead/internal/vault/compaction/attic"
	"keystead.example/keystead/internal/vault/compaction/basis"
	"keystead.example/keystead/internal/vault/compaction/erase"
	"keystead.example/keystead/internal/vault/compaction/final"
	"keystead.example/keystead/internal/vault/compaction/past"
	"keystead.example/keystead/internal/vault/compaction/summary"
	"keystead.example/keystead/internal/vault/content/aside"
	"keystead.example/keystead/internal/vault/content/chunks"
	"keystead.example/keystead/internal/vault/content/current"
	"keystead.example/keystead/internal/vault/content/readback"
	"keystead.example/keystead/internal/vault/content/stock"
	"keystead.example/keystead/internal/vault/members/keys"
	"keystead.example/keystead/internal/vault/members/removal"
	"keystead.example/keystead/internal/vault/members/strangers"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/old/migrate"
	"keystead.example/keystead/internal/vault/old/repair"
	"keystead.example/keystead/internal/vault/peering/acks"
	"keystead.example/keystead/internal/vault/peering/branches"
	"keystead.example/keystead/internal/vault/peering/contact"
	"keystead.example/keystead/internal/vault/peering/envelopes"
	"keystead.example/keystead/internal/vault/peering/hearing"
	"keystead.example/keystead/internal/vault/peering/joining"
	"keystead.example/keystead/internal/vault/peering/letters"
	"keystead.example/keystead/internal/vault/peering/mail"
	"keystead.example/keystead/internal/vault/peering/meeting"
	"keystead.example/keystead/internal/vault/peering/offers"
	"keystead.example/keystead/internal/vault/peering/peers"
	"keystead.example/keystead/internal/vault/peering/statements"
	"keystead.example/keystead/internal/vault/recovery/backup"
	"keystead.example/keystead/internal/vault/recovery/carried"
	"keystead.example/keystead/internal/vault/recovery/rejoin"
	"keystead.example/keystead/internal/vault/recovery/rollback"
	"keystead.example/keystead/internal/vault/reports/alarms"
	"keystead.example/keystead/internal/vault/reports/findings"
	"keystead.example/keystead/internal/vault/reports/status"
	"keystead.example/keystead/internal/vault/servers/boxes"
	"keystead.example/keystead/internal/vault/servers/editions"
	"keystead.example/keystead/internal/vault/servers/places"
	"keystead.example/keystead/internal/vault/servers/unread"
	"keystead.example/keystead/internal/vault/timeline"
)

// views are the parts as the layers above see them: without what only the replica may change.
type views struct {
	Keys       keys.View
	Chunks     chunks.View
	Findings   findings.View
	Peers      peers.View
	Trust      trust.View
	Attic      attic.View
	Editions   editions.View
	Timeline   timeline.View
	Carried    carried.View
	Gate       *mail.Gate
	Places     places.View
	Envelopes  envelopes.View
	Boxes      boxes.View
	Unread     unread.View
	Strangers  strangers.View
	Basis      basis.View
	Current    current.View
	Stock      stock.View
	Readback   readback.View
	Contact    contact.View
	Newcomers  joining.View
	Branches   branches.View
	Alarms     alarms.View
	Rollback   rollback.View
	Statements statements.View
	Final      final.View
	Acks       acks.View
	Offers     *offers.Offers
	Removals   removal.View
	Listener   hearing.View
	Letters    letters.View
	Meeting    meeting.View
	Reporter   *status.Reporter
	Auditor    backup.View
	Eraser     erase.View
	Past       *past.Reader
	Rejoiner   rejoin.View
	Repairer   repair.View
	Summaries  summary.View
	Aside      aside.View
	Migrator   migrate.View
}

func viewsOf(r *Replica) views {
	return views{
		Keys:       r.self,
		Chunks:     r.chunks,
		Findings:   r.findings,
		Peers:      r.peers,
		Trust:      r.trust,
		Attic:      r.attic,
		Editions:   r.editions,
		Timeline:   r.timeline,
		Carried:    r.carried,
		Gate:       r.gate,
		Places:     r.places,
		Envelopes:  r.envelopes,
		Boxes:      r.boxes,
		Unread:     r.unread,
		Strangers:  r.strangers,
		Basis:      r.basis,
		Current:    r.current,
		Stock:      r.stock,
		Readback:   r.readback,
		Contact:    r.contact,
		Newcomers:  r.joining,
		Branches:   r.branches,
		Alarms:     r.alarms,
		Rollback:   r.rollback,
		Statements: r.statements,
		Final:      r.final,
		Acks:       r.acks,
		Offers:     r.offers,
		Removals:   r.removals,
		Listener:   r.listener,
		Letters:    r.letters,
		Meeting:    r.meeting,
		Reporter:   r.status,
		Auditor:    r.auditor,
		Eraser:     r.eraser,
		Past:       r.past,
		Rejoiner:   r.rejoiner,
		Repairer:   r.repairer,
		Summaries:  r.summaries,
		Aside:      r.aside,
		Migrator:   r.migrator,
	}
}
