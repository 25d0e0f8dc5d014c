package keystead

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"keystead.example/keystead/internal/device/doctor"
	"keystead.example/keystead/internal/device/rounds"
	"keystead.example/keystead/internal/device/wording"
	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/findings"
)

// Finding is something that the device noticed about the history, a peer or a server.
type Finding struct {
	ID string `json:"id"`
	// Kind is "diverged", "equivocation", "server-fault", "server-reset", "server-refusal", "stale", "outdated", "copied", "disputed" or "cut-edit";
	// or, about membership, "contested", "restored", "removed" or "membership".
	Kind string `json:"kind"`
	// Severity is "info", "warning" or "alarm".
	Severity  string   `json:"severity"`
	Devices   []string `json:"devices"`
	DeviceIDs []string `json:"device_ids,omitempty"`
	Server    string   `json:"server"`
	// What happened, what is still safe, and the command that comes next.
	What string `json:"what"`
	Safe string `json:"safe"`
	Next string `json:"next"`
	// Remedy is Next for a program.
	Remedy Remedy `json:"remedy"`

	// Dated is when a pairing or removal was made, by its signer's clock, which a thief can set.
	// First and Last are when this device noticed the finding.
	Dated        time.Time `json:"dated,omitzero"`
	First        time.Time `json:"first"`
	Last         time.Time `json:"last"`
	Count        int       `json:"count"`
	HasProof     bool      `json:"has_proof"`
	Acknowledged bool      `json:"acknowledged"`
	Resolved     bool      `json:"resolved"`
}

// The values of Finding.Kind. A later release may add others.
const (
	FindingDiverged      = "diverged"
	FindingEquivocation  = "equivocation"
	FindingServerFault   = "server-fault"
	FindingServerReset   = "server-reset"
	FindingServerRefusal = "server-refusal"
	FindingStale         = "stale"
	FindingCopied        = "copied"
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
	// RemedyRenew: a copy of this folder is in use, so Renew on the copy, with keepOld. A mere restore needs no new keys.
	RemedyRenew Remedy = "renew"
	// RemedyRenewOrRemove: if the owner copied that device, Renew on the copy, with keepOld; if not, RemoveDevice.
	RemedyRenewOrRemove Remedy = "renew-or-remove"
	// RemedyConfirmOrRemove: ask whether the owner did this; if not, RemoveDevice on that device, and on one that it has paired.
	RemedyConfirmOrRemove Remedy = "confirm-or-remove"
	// RemedyRemoveAgain: ask whether the owner had removed that device; if so, RemoveDevice, and if not, Acknowledge.
	RemedyRemoveAgain Remedy = "remove-again"
	// RemedyConfirmRemoval: ask the owner about each of Status.Unconfirmed, and ConfirmRemoval if it was his doing.
	RemedyConfirmRemoval Remedy = "confirm-removal"
	// RemedySyncOrRemove: bring each of ErasingWait.Devices online, or RemoveDevice on one that is gone for good.
	RemedySyncOrRemove Remedy = "sync-or-remove"
	// RemedyPurgeHistory: offer PurgeHistory on the records with the most earlier attachments or values.
	RemedyPurgeHistory Remedy = "purge-history"
	// RemedyNoteSigner: have the owner write the first 24 digits of that device's ID beside the paper key, then Acknowledge.
	RemedyNoteSigner Remedy = "note-signer"
	// RemedyUnlock: call Unlock.
	RemedyUnlock Remedy = "unlock"
	// RemedyReviewHeld: show Held, and offer RemoveDevice on that device.
	RemedyReviewHeld Remedy = "review-held"
	// RemedyResolve: show Conflicts.
	RemedyResolve Remedy = "resolve"
	// RemedyApproveOrRemove: ask whether that device is still the owner's; then ApproveDevice, or RemoveDevice.
	RemedyApproveOrRemove Remedy = "approve-or-remove"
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
	FindingEquivocation:  RemedyConfirmOrRemove,
	FindingServerFault:   RemedySendProof,
	FindingServerReset:   RemedyAcknowledge,
	FindingServerRefusal: RemedyChangeServers,
	FindingStale:         RemedySync,
	FindingCopied:        RemedyRenewOrRemove,
	FindingContested:     RemedyRecover,
	FindingDisputed:      RemedyReviewHeld,
	FindingCutEdit:       RemedyAcknowledge,
	FindingRestored:      RemedyAcknowledge,
	FindingRemoved:       RemedyJoin,
	FindingOutdated:      RemedyUpgrade,
	FindingMembership:    RemedyConfirmOrRemove,
}

// Findings lists what the device has noticed, newest first. There is one finding for
// each kind and subject, and at most 128 in all.
func (v *Vault) Findings() (all []Finding) {
	_ = v.driver.View(func(c *core.Core) error { all = lists.Map(c.Replica.Findings.Newest(), v.describe); return nil })
	return all
}

// Acknowledge silences a finding until it happens again.
func (v *Vault) Acknowledge(id string) error {
	return v.driver.Do(func(c *core.Core) error { return c.Replica.Acknowledge(id) })
}

// Proof exports a finding's proof as text, for VerifyProof. It holds no secret and no record.
func (v *Vault) Proof(id string) (proof []byte, err error) {
	err = v.driver.View(func(c *core.Core) error {
		for _, f := range c.Replica.Findings.Newest() {
			if f.ID == id && f.Proof != nil {
				proof = format.ProofText(f.Proof)
				return nil
			}
		}
		return fmt.Errorf("a proof for finding %q: %w", id, ErrNotFound)
	})
	return proof, err
}

// VerifyProof checks an exported proof, with no vault and no secret, and says what it proves.
func VerifyProof(proof []byte) (string, error) {
	p, err := format.VerifyProofText(proof)
	switch {
	case err != nil:
		return "", err
	case p.Fault != nil:
		// Only the key is proved. The address is the accuser's word.
		return fmt.Sprintf("The mailbox with key %x (said to be at %q) signed two receipts that contradict each other.", p.Fault.Server[:], p.Fault.Addr), nil
	}
	return fmt.Sprintf("The key of device %q (%s) signed two revisions that cannot both be in its history.", p.Author.Name, p.Author.ID()), nil
}

var remediesByDetail = map[string]Remedy{
	findings.PastCut: RemedyAcknowledge, findings.LateKeep: RemedyAcknowledge, findings.FalseKeep: RemedyConfirmOrRemove,
	findings.ForgottenRemoval: RemedyRemoveAgain, findings.ErasedEarly: RemedySync, findings.Unrefilled: RemedySync, findings.Recovered: RemedyRecover,
	findings.BackupSigner: RemedyNoteSigner,
	"servers-outranked":   RemedyChangeServers, "servers-undone": RemedyChangeServers,
}

// remedyFor returns the step with which a finding's Next begins.
func remedyFor(c *core.Core, f findings.Finding) Remedy {
	own := len(f.Devices) > 0 && f.Devices[0] == c.Replica.ID()
	putBack := own && f.Kind == findings.Restored && f.Detail == ""
	switch {
	case putBack && c.Replica.Rollback.Copy() != 0:
		return RemedyRenew
	case putBack && c.Replica.IsRestored():
		return RemedySync
	case own && f.Kind == findings.Unpaired && c.Replica.Strangers.AwaitsApproval():
		return RemedySync
	}
	return cmp.Or(remediesByDetail[f.Detail], remedies[f.Kind])
}

// describe puts a finding into words. It must be called under the lock.
func (v *Vault) describe(f findings.Finding) Finding {
	text := wording.Describe(v.driver.Core(), f)
	return Finding{
		ID: f.ID, Kind: string(f.Kind), Severity: [...]string{"info", "warning", "alarm"}[f.Kind.Severity()], Server: f.Server,
		First: time.UnixMilli(f.First).UTC(), Last: time.UnixMilli(f.Last).UTC(), Count: f.Count,
		HasProof: f.Proof != nil, Acknowledged: f.Acknowledged, Resolved: f.Resolved, Remedy: remedyFor(v.driver.Core(), f),
		Devices: text.Devices, DeviceIDs: text.DeviceIDs, What: text.What, Safe: text.Safe, Next: text.Next, Dated: text.Dated,
	}
}

// Check is one line of a diagnosis.
type Check struct {
	Name   string `json:"name"`
	OK     bool   `json:"ok"`
	Detail string `json:"detail"`
	Hint   string `json:"hint"`
	// Remedy is Hint for a program. It is set if OK is not.
	Remedy Remedy `json:"remedy"`
}

// Doctor tries a round of sync and every path, and says what stands in the way. Its check "sync" fails, with
// the same words and the numbers of mailboxes behind them, whenever Sync does for more than a local-only edit.
func (v *Vault) Doctor(ctx context.Context) []Check {
	_ = v.driver.Acquire()
	defer v.driver.Release(ctx)
	round := doctor.TryRound(ctx, v.driver)
	damage := v.Verify()
	s, err := v.Status()
	if err != nil {
		return []Check{{Name: "store", Detail: err.Error(), Remedy: RemedyCheckDisk}}
	}
	if damage != nil {
		s.Fault = damage.Error()
	}
	checks := []Check{
		verdict("store", s.Fault == "", "readable and writable", s.Fault,
			"free some disk space; if the store is damaged, pair again in a new folder", RemedyCheckDisk),
		verdict("membership", s.Standing == Paired, "this device is paired", "this device is "+string(s.Standing),
			"see `keystead devices`", RemedyJoin),
	}
	checks = append(checks, lists.Map(doctor.CheckNetwork(ctx, v.driver), pathCheck)...)
	checks = append(checks, syncCheck(round))
	peers := 0
	for _, d := range s.Devices {
		if !d.Self && d.State == Paired {
			peers++
			checks = append(checks, peerChecks(d)...)
		}
	}
	if peers == 0 {
		checks = append(checks, Check{
			Name: "peers", Detail: "no other device is paired, so every edit is local-only", Hint: "keystead invite", Remedy: RemedyInvite,
		})
	}
	checks = append(checks, erasingChecks(s)...)
	for _, f := range append(s.Alarms, s.Warnings...) {
		checks = append(checks, Check{Name: f.Kind, Detail: f.What, Hint: f.Next, Remedy: f.Remedy})
	}
	return checks
}

// Verify reads the whole store, attachments too, and fails with ErrDamaged if any of it has rotted. Otherwise a chunk
// is checked when it is used, and once a week. A rotted chunk is fetched again at the next sync.
// It works while locked, and the vault waits meanwhile.
func (v *Vault) Verify() error { return v.driver.Verify() }

// syncCheck fails for any error of a round but that an edit is local-only, which the peers' checks show.
func syncCheck(round error) Check {
	check := Check{Name: "sync", Remedy: RemedySync}
	switch {
	case errors.Is(round, ErrUnreached):
		check.Hint = "mend any server that fails here, or sync while the other device is online; if you have set new servers there, set them here too"
	case errors.Is(round, ErrBehind):
		check.Hint = "sync again, while the other devices are online; if that does not help, this network may cut off long transfers, so try another"
	case round == nil || errors.Is(round, ErrLocalOnly):
		return Check{Name: "sync", OK: true, Detail: "the other devices, or enough mailboxes, have answered"}
	default:
		check.Hint = "see `keystead status`"
	}
	counts, _ := errors.AsType[rounds.UnreachedError](round)
	check.Detail = strings.Join(append([]string{round.Error()}, counts.Needs...), "; ")
	return check
}

func pathCheck(c paths.Check) Check {
	check := Check{Name: c.Name, OK: c.OK, Detail: c.Detail, Hint: c.Hint}
	if !c.OK {
		check.Remedy = RemedyCheckNetwork
	}
	return check
}

func verdict(name string, ok bool, good, bad, hint string, remedy Remedy) Check {
	if ok {
		return Check{Name: name, OK: true, Detail: good}
	}
	return Check{Name: name, Detail: bad, Hint: hint, Remedy: remedy}
}

func peerChecks(d Device) []Check {
	heard := "has never answered"
	if d.LastHeard != nil {
		heard = "last answered at " + d.LastHeard.Local().Format(time.DateTime)
	}
	detail := fmt.Sprintf("%s (route: %s); it lacks %s, and has %d that this device lacks", heard, d.Route, wording.Counted(d.Behind, "change"), d.Ahead)
	checks := []Check{verdict("peer "+d.Name, d.Behind == 0 && d.Ahead == 0 && d.LastHeard != nil, detail, detail,
		"run `keystead sync` or the daemon there", RemedySync)}
	if d.PushError != "" {
		checks = append(checks, Check{
			Name: "push to " + d.Name, Detail: d.PushService + ": " + d.PushError, Remedy: RemedyCheckNetwork,
			Hint: "it gets edits when it next syncs; if that is your own server, allow it with `keystead config set push-server URL`",
		})
	}
	if d.ClockSkew != 0 {
		checks = append(checks, Check{
			Name: "clock of " + d.Name, Detail: fmt.Sprintf("differs from this device's by %s", d.ClockSkew.Round(time.Minute)),
			Hint: "sync works anyway, but dates in the history will be wrong", Remedy: RemedySetClock,
		})
	}
	return checks
}

// erasingChecks fails only once the wait is overdue: nothing is lost by it, and it often ends by itself.
func erasingChecks(s Status) (checks []Check) {
	switch w := s.Erasing; {
	case w != nil && w.Overdue:
		return []Check{{Name: "erasing", Detail: w.What, Hint: w.Next, Remedy: w.Remedy}}
	case w != nil:
		return []Check{{Name: "erasing", OK: true, Detail: w.What, Hint: w.Next}}
	}
	for _, u := range s.Unconfirmed {
		checks = append(checks, Check{Name: "to confirm", OK: true, Detail: u.What + " Until you confirm that here, nothing is erased", Hint: "if that was your doing, " + u.Next})
	}
	return checks
}
