package replica

import (
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/compaction"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/old/migrate"
	"keystead.example/keystead/internal/vault/old/repair"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/removal"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/status"
	"keystead.example/keystead/internal/vault/timeline"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/wanted"
)

// views are the parts as the layers above see them: without what only the replica may change.
type views struct {
	Keys       keys.View
	Chunks     local.ChunksView
	Findings   findings.View
	Peers      peers.View
	Trust      trust.View
	Attic      checkpoint.AtticView
	Editions   servers.EditionsView
	Timeline   timeline.View
	Carried    carried.View
	Gate       *mail.Gate
	Places     servers.PlacesView
	Envelopes  letters.EnvelopesView
	Boxes      servers.BoxesView
	Unread     servers.UnreadView
	Strangers  letters.StrangersView
	Basis      content.BasisView
	Current    content.CurrentView
	Wanted     wanted.ChunksView
	Readback   wanted.ReadbackView
	Contact    peering.ContactView
	Newcomers  peering.JoiningView
	Branches   mail.BranchesView
	Alarms     peering.AlarmsView
	Rollback   peering.RollbackView
	Statements peering.StatementsView
	Horizon    erase.HorizonView
	Acks       peering.AcksView
	Offers     *letters.Offers
	Removals   removal.View
	Listener   peering.ListenerView
	Letters    letters.WriterView
	Meeting    letters.MeetingView
	Reporter   *status.Reporter
	Auditor    recovery.AuditorView
	Eraser     erase.EraserView
	Past       *erase.Past
	Rejoiner   recovery.RejoinerView
	Repairer   repair.View
	Summaries  compaction.WriterView
	Background compaction.BackgroundView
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
		Wanted:     r.wanted,
		Readback:   r.readback,
		Contact:    r.contact,
		Newcomers:  r.joining,
		Branches:   r.branches,
		Alarms:     r.alarms,
		Rollback:   r.rollback,
		Statements: r.statements,
		Horizon:    r.horizon,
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
		Background: r.background,
		Migrator:   r.migrator,
	}
}
