package keystead

import (
	"context"
	"iter"
	"syscall"

	"keystead.example/keystead/internal/host/wholefile"
	"keystead.example/keystead/internal/vault/reports/findings"
)

// The values of Finding.Kind. A later release may add others.
const (
	FindingDiverged      = "diverged"
	FindingEquivocation  = "equivocation"
	FindingServerFault   = "server-fault"
	FindingServerReset   = "server-reset"
	FindingServerRefusal = "server-refusal"
	FindingStale         = "stale"
	FindingContested     = "contested"
	FindingDisputed      = "disputed"
	FindingCutEdit       = "cut-edit"
	FindingRestored      = "restored"
	FindingRemoved       = "removed"
	FindingOutdated      = "outdated"
	FindingMembership    = "membership"
)

// The values of Finding.Severity.
const (
	SeverityInfo    = "info"
	SeverityWarning = "warning"
	SeverityAlarm   = "alarm"
)

// The values of Device.Route.
const (
	RouteDirect  = "direct"
	RouteRelay   = "relay"
	RouteMailbox = "mailbox"
	RouteBundle  = "bundle"
	RoutePush    = "push"
	RouteNone    = "none"
)

// The values of LogEntry.Action.
const (
	ActionCreate    = "create"
	ActionEdit      = "edit"
	ActionMove      = "move"
	ActionDelete    = "delete"
	ActionUndelete  = "undelete"
	ActionArchive   = "archive"
	ActionUnarchive = "unarchive"
)

// Remedy is the next step after a Finding or a failed Check, for an app to offer in its own words.
// Finding.Next and Check.Hint give the same step as a command line. A later release may add others.
type Remedy string

// The remedies. "That device" is the first of Finding.DeviceIDs.
const (
	RemedyNone Remedy = ""
	// RemedyAcknowledge: tell the owner, then Acknowledge.
	RemedyAcknowledge Remedy = "acknowledge"
	// RemedySync: bring the other device online, and Sync both.
	RemedySync Remedy = "sync"
	// RemedyRenew: Sync, then Renew this device.
	RemedyRenew Remedy = "renew"
	// RemedyRenewOrRemove: if the owner restored or copied that device, Renew there; if not, RemoveDevice.
	RemedyRenewOrRemove Remedy = "renew-or-remove"
	// RemedyConfirmOrRemove: ask whether the owner did this; if not, RemoveDevice on that device, and on one that it has paired.
	RemedyConfirmOrRemove Remedy = "confirm-or-remove"
	// RemedyConfirmRemoval: ask the owner about each of Status.Unconfirmed, and ConfirmRemoval if it was his doing.
	RemedyConfirmRemoval Remedy = "confirm-removal"
	// RemedySyncOrRemove: bring each of ErasingWait.Devices online, or RemoveDevice on one that is gone for good.
	RemedySyncOrRemove Remedy = "sync-or-remove"
	// RemedyPurgeHistory: offer PurgeHistory on the records with the most earlier attachments or values.
	RemedyPurgeHistory Remedy = "purge-history"
	// RemedyUnlock: call Unlock.
	RemedyUnlock Remedy = "unlock"
	// RemedyReviewHeld: show Held, and offer RemoveDevice on that device.
	RemedyReviewHeld Remedy = "review-held"
	// RemedyRecover: show the devices; if one is not the owner's, Recover.
	RemedyRecover Remedy = "recover"
	// RemedyJoin: pair this device again.
	RemedyJoin Remedy = "join"
	// RemedyInvite: pair a second device.
	RemedyInvite Remedy = "invite"
	// RemedySendProof: give the Proof to whoever publishes the server list.
	RemedySendProof Remedy = "send-proof"
	// RemedyChangeServers: if it lasts, SetServers with another list.
	RemedyChangeServers Remedy = "change-servers"
	// RemedyCheckNetwork: this network or that server is in the way.
	RemedyCheckNetwork Remedy = "check-network"
	// RemedyCheckDisk: free some space, or make the folder writable.
	RemedyCheckDisk Remedy = "check-disk"
	// RemedyUpgrade: that device needs a newer release. It may be this one.
	RemedyUpgrade Remedy = "upgrade"
	// RemedySetClock: one of the two devices has the wrong time.
	RemedySetClock Remedy = "set-clock"
)

var remedies = map[findings.Kind]Remedy{
	FindingEquivocation:  RemedyRenewOrRemove,
	FindingServerFault:   RemedySendProof,
	FindingServerReset:   RemedyAcknowledge,
	FindingServerRefusal: RemedyChangeServers,
	FindingStale:         RemedySync,
	FindingContested:     RemedyRecover,
	FindingDisputed:      RemedyReviewHeld,
	FindingCutEdit:       RemedyAcknowledge,
	FindingRestored:      RemedyRenew,
	FindingRemoved:       RemedyJoin,
	FindingOutdated:      RemedyUpgrade,
	FindingMembership:    RemedyConfirmOrRemove,
}

// errorCodes is the one table of errors: it also says which cross a daemon's socket.
// It has the error that matters most first, since one error may match several.
var errorCodes = []struct {
	err  error
	code string
}{
	{ErrMaybeSaved, "maybe-saved"}, {ErrReplaced, "replaced"}, {ErrDamaged, "damaged"}, {ErrKeystore, "keystore"},
	{ErrReadOnly, "read-only"}, {syscall.ENOSPC, "no-space"}, {ErrNoLocks, "no-locks"}, {ErrClosed, "closed"},
	{ErrNoVault, "no-vault"}, {ErrInUse, "in-use"}, {ErrChanged, "changed"},
	{ErrPassphrase, "passphrase"}, {ErrLocked, "locked"}, {ErrNotPaired, "not-paired"}, {ErrJoining, "joining"}, {ErrMoved, "moved"},
	{ErrNameTaken, "name-taken"}, {ErrDeclined, "declined"}, {ErrExpired, "expired"}, {ErrNoAnswer, "no-answer"},
	{ErrDropsRemoval, "drops-removal"}, {ErrListOrder, "list-order"}, {ErrPartial, "partial"}, {ErrSigner, "signer"},
	{ErrIncomplete, "incomplete"}, {ErrNotFound, "not-found"}, {ErrExists, "exists"}, {ErrInvalid, "invalid"},
	{ErrUnreached, "unreached"}, {ErrBehind, "behind"}, {ErrLocalOnly, "local-only"},
	{context.DeadlineExceeded, "timeout"}, {context.Canceled, "canceled"},
}

// ErrorCodes yields each code that ErrorCode can give but "other", with its error.
func ErrorCodes() iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for _, known := range errorCodes {
			if !yield(known.code, known.err) {
				return
			}
		}
	}
}

// ErrorCode names the error of this package that err matches, for programs that cannot use errors.Is:
// "not-found" for ErrNotFound, and so on. It is "no-space" for a full disk, "timeout" or "canceled"
// for a context that has ended, "other" for any other error, and empty for nil.
func ErrorCode(err error) string {
	if err == nil {
		return ""
	}
	for _, known := range errorCodes {
		if wholefile.Is(err, known.err) {
			return known.code
		}
	}
	return "other"
}
