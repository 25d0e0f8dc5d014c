package replica

import (
	"cmp"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/txn"
)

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
	Unpaired      Kind = "removed"
	Membership    Kind = "membership"
)

// The Details of a Contested finding that is not about two removals.
const (
	// ErasedEarly says that this device had erased its history in favour of a checkpoint that no longer applies.
	ErasedEarly = "erased"
	// CrossedRolls says that the paper key was used on the two devices, with different lists, and neither knew of the other.
	CrossedRolls = "rolls"
	// LateKeep was raised by earlier releases, in which the second device's later edits then applied.
	LateKeep = "keep"
)

// Recovered is the Detail of an Unpaired finding whose device was removed under the keys that it had before a recovery.
const Recovered = "recovered"

// Rolled is the Detail of a Membership finding in which the paper key has listed the members, on the second device.
const Rolled = "roll"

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
	case Stale, Outdated, ServerReset, ServerRefusal:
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
}

func (f *Finding) id() string {
	return format.Sum("finding", format.Encode([]any{f.Kind, f.Devices, f.Server, f.Detail})).String()[:16]
}

func (r *Replica) finding(id string) *Finding {
	for _, f := range r.findings {
		if f.ID == id {
			return f
		}
	}
	return nil
}

func (r *Replica) about(kind Kind, device format.DeviceID) *Finding {
	for _, f := range r.findings {
		if f.Kind == kind && len(f.Devices) == 1 && f.Devices[0] == device && f.Server == "" && f.Detail == "" {
			return f
		}
	}
	return nil
}

func (r *Replica) Raised(kind Kind, device format.DeviceID) bool {
	f := r.about(kind, device)
	return f != nil && !f.Resolved
}

func (r *Replica) saveFinding(f *Finding) {
	r.tx.Put(kv.Findings, []byte(f.ID), format.Encode(f))
	r.tx.Mark(txn.Status)
}

func (r *Replica) Report(found Finding) {
	found.ID = found.id()
	f := r.finding(found.ID)
	if f == nil {
		r.makeRoom()
		found.First, f = r.local.Wall, &found
		r.findings = append(r.findings, f)
	} else if f.Kind == ServerFault {
		return // More evidence against a server that the vault has left is no news.
	}
	// Devices that are merging diverge again with each statement, which is not worth a write.
	repeat := f.Kind == Diverged && f.Count > 0 && !f.Acknowledged && f.Last/60_000 == r.local.Wall/60_000
	f.Count++
	if f.Last, f.Acknowledged, f.Resolved = r.local.Wall, false, false; !repeat {
		r.saveFinding(f)
	}
	r.raised = append(r.raised, *f)
}

// makeRoom forgets the least important finding when there are too many.
func (r *Replica) makeRoom() {
	if len(r.findings) < MaxFindings {
		return
	}
	weight := func(f *Finding) int {
		if f.Acknowledged || f.Resolved {
			return 2 * int(f.Kind.Severity())
		}
		return 2*int(f.Kind.Severity()) + 3
	}
	least := slices.MinFunc(r.findings, func(a, b *Finding) int { return cmp.Or(weight(a)-weight(b), cmp.Compare(a.Last, b.Last)) })
	r.findings = slices.DeleteFunc(r.findings, func(f *Finding) bool { return f == least })
	r.tx.Put(kv.Findings, []byte(least.ID), nil)
}

func (r *Replica) resolve(kind Kind, device format.DeviceID) {
	if f := r.about(kind, device); f != nil && !f.Resolved {
		f.Resolved = true
		r.saveFinding(f)
	}
}

// Findings returns every finding, newest first.
func (r *Replica) Findings() []Finding {
	all := make([]Finding, len(r.findings))
	for i, f := range r.findings {
		all[i] = *f
	}
	slices.SortFunc(all, func(a, b Finding) int { return cmp.Or(cmp.Compare(b.Last, a.Last), cmp.Compare(a.ID, b.ID)) })
	return all
}

// Acknowledge silences a finding until it recurs.
func (r *Replica) Acknowledge(id string) error {
	f := r.finding(id)
	if f == nil {
		return fmt.Errorf("finding %q: %w", id, ErrNotFound)
	}
	f.Acknowledged = true
	r.saveFinding(f)
	return nil
}

// announceAct tells the owner of a newly stored act. What happened before a device
// joined is not news to it.
func (r *Replica) announceAct(rev *format.Revision) {
	switch {
	case r.state.Joining != nil, r.roster.IsRoll(rev):
	case rev.Kind == format.Admit:
		r.announceChange(rev, rev.Op.Device.ID())
	case rev.Kind == format.Servers:
		r.announceServers(rev)
	case rev.Kind == format.HandOver && len(rev.Op.Brought) > 0 && rev.Op.Salvaged:
		r.Report(Finding{Kind: Membership, Devices: []format.DeviceID{rev.Author}, Detail: MadeUp})
	case rev.Kind == format.HandOver && len(rev.Op.Brought) > 0:
		r.Report(Finding{Kind: Membership, Devices: []format.DeviceID{rev.Author}, Detail: rev.Kind.String()})
	case rev.Kind == format.Approve:
		r.announceChange(rev, *rev.Op.Target)
	case rev.Kind == format.Keep && rev.Author != r.local.ID && !rev.Op.Late:
		// A stolen device can sign one while it is locked.
		for _, cut := range rev.Op.Cuts {
			if cut.Tips != nil {
				r.announceChange(rev, cut.Device)
			}
		}
	case rev.Kind == format.Remove && !r.roster.Void(rev) && rev.Op.Repeats == nil:
		r.announceRemoval(rev)
	}
}

func (r *Replica) announceRemoval(rev *format.Revision) {
	for _, cut := range rev.Op.Cuts {
		r.announceChange(rev, cut.Device)
	}
}

func (r *Replica) announceChange(rev *format.Revision, target format.DeviceID) {
	if r.roster.Get(target) != nil {
		r.Report(Finding{Kind: Membership, Devices: []format.DeviceID{rev.Author, target}, Detail: rev.Kind.String()})
	}
}

// standingChanged raises the alarms that a new roster calls for, and ends those that it settles.
func (r *Replica) standingChanged(before *membership.Roster) {
	for _, m := range r.roster.Members {
		if m.Standing() == removed {
			r.resolve(Stale, m.ID)
			r.resolve(Equivocation, m.ID)
			r.resolve(Disputed, m.ID)
		}
		for _, a := range r.roster.Contested(m) {
			f := Finding{Kind: Contested, Devices: []format.DeviceID{a.Author, m.ID}}
			if (m.ID == r.local.ID || r.roster.SignedByFolderOf(m.ID, r.roster.Get(a.Author).Removals)) && r.state.Joining == nil && r.finding(f.id()) == nil {
				r.Report(f)
			}
		}
	}
	r.announceRepeats(before)
	r.rollsChanged(before)
	switch was, is := before.Get(r.local.ID), r.Self(); {
	case was == nil || was.Standing() == is.Standing():
	case is.Paired():
		r.endUnpaired()
		r.cfg.Observer.Readmitted()
	default:
		r.Report(r.unpairedFinding())
	}
}
