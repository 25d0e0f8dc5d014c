package page

import (
	"slices"

	"keystead.example/keystead/internal/app/ops"
)

// actions is a fixed list of what the page may ask for. wire.d.ts has the same list for its scripts.
type actions struct {
	// table has operations that the page calls as they are. None may answer with a stored secret.
	table ops.Allowed
	own   map[string]action
}

type action func(c *call, input string) (string, error)

func (a actions) has(name string) bool {
	return a.own[name] != nil || slices.Contains(a.table, ops.Named(name))
}

// plain actions need only the tab's token. Those that the page repeats by itself do not put off auto-lock.
var plain = actions{
	ops.Allowed{
		ops.MoveVersion.Row, ops.ArchiveVersion.Row, ops.DeleteVersion.Row, ops.EmptyTrash.Row, ops.DetachVersion.Row, ops.Generate.Row,
		ops.Resolve.Row, ops.Discard.Row,
		ops.Sync.Row, ops.LastSync.Row, ops.Doctor.Row, ops.Acknowledge.Row, ops.PlanRemoval.Row, ops.PlanRenewal.Row,
		ops.SearchPaths.Row, ops.RecentChanges.Row, ops.Undo.Row, ops.CancelRetiring.Row,
	},
	map[string]action{
		"events": typed((*call).events), "answer": typed((*call).answer), "start": typed((*call).start),
		"create": typed((*call).create), "join": typed((*call).join), "recover": typed((*call).recover), "unlock": typed((*call).unlock), "touch": typed((*call).touch),
		"browse": typed((*call).browse), "record": typed((*call).record), "review": typed((*call).review),
		"shelves": typed((*call).shelves), "forms": typed((*call).forms),
		"lock": typed((*call).lock), "audit": typed((*call).audit), "is-weak": typed((*call).isWeak),
		"reveal": typed((*call).reveal), "copy": typed((*call).copy), "save": typed((*call).save),
		"code": typed((*call).code), "copy-code": typed((*call).copyCode), "copy-typed": typed((*call).copyTyped),
		"undelete": typed((*call).undelete), "accept": typed((*call).accept),
		"attachment-value": typed((*call).attachmentValue), "plan-servers": typed((*call).planServers),
		"attach": typed((*call).attach), "attachment": typed((*call).attachment), "import": typed((*call).importFile),
		"backup": typed((*call).backup), "backup-lacks": typed((*call).backupLacks), "proof": typed((*call).proof),
		"overview": typed((*call).overview), "refuse": typed(decide(false)), "revoke-browser": typed((*call).revokeBrowser),
	},
}

// guarded actions need the passphrase again, since what they do outlasts a minute at somebody's unlocked screen.
var guarded = actions{
	ops.Allowed{ops.OverruleDevice.Row, ops.ApproveDevice.Row, ops.ConfirmRemoval.Row, ops.Unpurge.Row, ops.RenameDevice.Row, ops.Retire.Row, ops.ConfirmRetirement.Row},
	map[string]action{
		"invite": typed((*call).invite), "remove": typed((*call).remove), "renew": typed((*call).renew),
		"allow": typed(decide(true)), "export": typed((*call).export), "set-servers": typed((*call).setServers),
	},
}

func typed[In, Out any](run func(*call, In) (Out, error)) action {
	return func(c *call, input string) (string, error) {
		var in In
		if err := ops.ParseJSON(input, &in); err != nil {
			return "", err
		}
		return ops.JSON(run(c, in))
	}
}
