package findings

import "keystead.example/keystead/internal/proto/format"

// Kind is the kind of a finding.
type Kind string

// The kinds of finding.
const (
	Diverged      Kind = "diverged"
	Equivocation  Kind = "equivocation"
	ServerFault   Kind = "server-fault"
	ServerReset   Kind = "server-reset"
	ServerRefusal Kind = "server-refusal"
	Stale         Kind = "stale"
	Outdated      Kind = "outdated"
	Contested     Kind = "contested"
	Disputed      Kind = "disputed"
	CutEdit       Kind = "cut-edit"
	Restored      Kind = "restored"
	Copied        Kind = "copied"
	Unpaired      Kind = "removed"
	Membership    Kind = "membership"
)

// The Details of a Contested finding that is not about two removals.
const (
	// ErasedEarly says that this device had erased its history in favour of a checkpoint that no longer applies.
	ErasedEarly = "erased"
	// CrossedRolls says that the paper key was used on the two devices, with different lists, and neither knew of the other.
	CrossedRolls = "rolls"
	// LateKeep was raised by earlier releases: the second device's edits apply past its cut, since the first had erased them.
	LateKeep = "keep"
	// PastCut says that the device's edits apply past the cut of its removal.
	PastCut = "past-cut"
	// FalseKeep says that the device has signed a keep with no proof that its edits were agreed to.
	FalseKeep = "false-keep"
	// ForgottenRemoval says that this folder's earlier keys had left a removal of the device in a mailbox, which does not count.
	ForgottenRemoval = "forgotten-removal"
)

// Recovered is the Detail of an Unpaired finding whose device was removed under the keys that it had before a recovery.
const Recovered = "recovered"

// Salvaged is the Detail of a Restored finding whose device was rebuilt from a damaged store.
const Salvaged = "salvaged"

// RecoveredShort is the Detail of a Restored finding whose device was recovered from a copy that lacked edits, and kept no device that has them.
const RecoveredShort = "recovered-short"

// MovedShort is the Detail of a Restored finding whose device lacked edits when it moved to this vault.
const MovedShort = "moved-short"

// RestoredShort is the Detail of a Restored finding whose device was put back, and had no peer that could refill it.
const RestoredShort = "restored-short"

// PairedShort is the Detail of a Restored finding whose device was paired by one that may have lost edits.
const PairedShort = "paired-short"

// Unrefilled is the Detail of a Restored finding whose device, or the one that paired it, was put back and has stopped waiting
// for its peers. It ends if one of those answers after all.
const Unrefilled = "unrefilled"

// IsShort reports whether a finding tells of edits that may be lost, and that the device cannot name. New keys do not end it.
func (f *Finding) IsShort() bool {
	return f.Kind == Restored && (f.Detail == RecoveredShort || f.Detail == MovedShort || f.Detail == RestoredShort || f.Detail == PairedShort || f.Detail == Unrefilled)
}

// Rolled is the Detail of a Membership finding in which the paper key has listed the members, on the second device.
const Rolled = "roll"

// BackupSigner is the Detail of a Membership finding which shows the owner the ID of this device, since that signs his backups.
const BackupSigner = "backup-signer"

// MadeUp is the Detail of a Membership finding whose device has copied edits that were erased or given up.
const MadeUp = "made-up-for"

// Severity says how much a finding matters.
type Severity uint8

// The severities, in rising order.
const (
	Info Severity = iota
	Warning
	Alarm
)

// Severity returns how much findings of this kind matter.
func (k Kind) Severity() Severity {
	switch k {
	case Diverged, Membership:
		return Info
	case Stale, Outdated, Copied, ServerReset, ServerRefusal:
		return Warning
	default:
		return Alarm
	}
}

// Finding is something noticed. There is one for each kind and subject, however often it recurs.
type Finding struct {
	ID   string `cbor:"1,keyasint"`
	Kind Kind   `cbor:"2,keyasint"`
	// For Outdated, Devices are the one to upgrade and then, if that is this one, the one that is ahead.
	// For Membership and Contested, Devices are the signer and then the target.
	Devices []format.DeviceID `cbor:"3,keyasint,omitempty"`
	Server  string            `cbor:"4,keyasint,omitempty"`
	// Detail is the kind of a membership change, the limit behind a refusal, resetAgain, or the last revision of a CutEdit.
	Detail       string `cbor:"5,keyasint,omitempty"`
	Proof        []byte `cbor:"6,keyasint,omitempty"`
	First        int64  `cbor:"7,keyasint"`
	Last         int64  `cbor:"8,keyasint"`
	Count        int    `cbor:"9,keyasint"`
	Acknowledged bool   `cbor:"10,keyasint,omitempty"`
	Resolved     bool   `cbor:"11,keyasint,omitempty"`
	// Confessed says that an equivocation was first shown by its author's own statement.
	Confessed bool `cbor:"12,keyasint,omitempty"`
	// Tips end the edits that a PastCut is about.
	Tips []format.Ref `cbor:"13,keyasint,omitempty"`
}

func (f *Finding) Name() string {
	return format.Sum("finding", format.Encode([]any{f.Kind, f.Devices, f.Server, f.Detail})).String()[:16]
}
