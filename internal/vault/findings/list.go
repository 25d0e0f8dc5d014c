// Package findings keeps what a device has noticed and tells its owner: one entry for each kind and subject,
// of which there is a bounded number. Whoever notices something reports it here. The package judges nothing but a mailbox's answers.
package findings

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// List is a device's findings. It puts each change into the store's transaction.
type List struct {
	local   *local.Store
	all     []*Finding
	raised  []Finding // since the last TakeRaised
	unsaved []string  // the IDs of those that were resolved lazily
	implied func() []Finding
	spared  func(*Finding) bool
}

// NewList returns an empty list.
func NewList(store *local.Store) *List { return &List{local: store} }

// Load reads the stored findings.
func (l *List) Load() error { return local.ScanInto(l.local.Tx.Stored(), kv.Findings, &l.all) }

// TakeRaised returns those that have been reported since its last call.
func (l *List) TakeRaised() (raised []Finding) {
	raised, l.raised = l.raised, nil
	return raised
}

// Any reports whether some finding passes a test, which must not change it.
func (l *List) Any(pass func(*Finding) bool) bool { return slices.ContainsFunc(l.all, pass) }

// That returns the findings that pass a test. The caller must not change them.
func (l *List) That(pass func(*Finding) bool) (some []*Finding) {
	for _, f := range l.all {
		if pass(f) {
			some = append(some, f)
		}
	}
	return some
}

// ResolveAll resolves those that pass a test.
func (l *List) ResolveAll(pass func(*Finding) bool) {
	for _, f := range l.all {
		if pass(f) {
			f.Resolved = true
			l.save(f)
		}
	}
}

// Withdraw resolves a finding. One that was raised since the last Commit is not announced at all.
func (l *List) Withdraw(kind Kind, device format.DeviceID) {
	l.Resolve(kind, device)
	l.raised = slices.DeleteFunc(l.raised, func(f Finding) bool { return f.Kind == kind && f.Devices[0] == device })
}

func (l *List) Get(id string) *Finding {
	for _, f := range l.all {
		if f.ID == id {
			return f
		}
	}
	return nil
}

func (l *List) About(kind Kind, device format.DeviceID) *Finding {
	for _, f := range l.all {
		if f.Kind == kind && len(f.Devices) == 1 && f.Devices[0] == device && f.Server == "" && f.Detail == "" {
			return f
		}
	}
	return nil
}

func (l *List) Raised(kind Kind, device format.DeviceID) bool {
	f := l.About(kind, device)
	return f != nil && !f.Resolved
}

func (l *List) save(f *Finding) {
	l.local.Tx.Put(kv.Findings, []byte(f.ID), format.Encode(f))
	l.local.Tx.Mark(txn.Status)
}

func (l *List) Report(found Finding) {
	found.ID = found.Name()
	f := l.Get(found.ID)
	if f == nil {
		l.makeRoom()
		found.First, f = l.local.Wall, &found
		l.all = append(l.all, f)
	} else if f.Kind == ServerFault {
		return
	}
	// Devices that are merging diverge again with each statement, which is not worth a write.
	repeat := f.Kind == Diverged && f.Count > 0 && !f.Acknowledged && f.Last/60_000 == l.local.Wall/60_000
	f.Count++
	f.Tips = found.Tips
	if f.Last, f.Acknowledged, f.Resolved = l.local.Wall, false, false; !repeat {
		l.save(f)
	}
	l.raised = append(l.raised, *f)
}

// Spare gives the test for open findings that no other may push out. Far fewer than MaxFindings may pass it.
func (l *List) Spare(test func(*Finding) bool) { l.spared = test }

// makeRoom forgets the least important finding when there are too many. Among equals it takes one of the commonest sort,
// so that a flood, as of a thief's renames, pushes out only its own.
func (l *List) makeRoom() {
	if len(l.all) < MaxFindings {
		return
	}
	weight := func(f *Finding) int {
		if f.Acknowledged || f.Resolved {
			return 2 * int(f.Kind.Severity())
		}
		if l.spared != nil && l.spared(f) {
			return 2*int(Alarm) + 4
		}
		if f.Kind == Membership { // It waits for a person, so nothing that he has dealt with may push it out.
			return 2*int(Warning) + 3
		}
		return 2*int(f.Kind.Severity()) + 3
	}
	weights, counts := map[*Finding]int{}, map[string]int{}
	for _, f := range l.all {
		weights[f] = weight(f)
		counts[f.sort()]++
	}
	least := slices.MinFunc(l.all, func(a, b *Finding) int {
		return cmp.Or(weights[a]-weights[b], counts[b.sort()]-counts[a.sort()], cmp.Compare(a.Last, b.Last))
	})
	l.all = slices.DeleteFunc(l.all, func(f *Finding) bool { return f == least })
	l.local.Tx.Put(kv.Findings, []byte(least.ID), nil)
}

// sort is a finding's kind, and for a notice also the kind of change.
func (f *Finding) sort() string {
	if f.Kind != Membership {
		return fmt.Sprint(f.Kind)
	}
	change, _, _ := strings.Cut(f.Detail, " ")
	return fmt.Sprint(f.Kind, " ", change)
}

func (l *List) Resolve(kind Kind, device format.DeviceID) {
	if f := l.About(kind, device); f != nil && !f.Resolved {
		f.Resolved = true
		l.save(f)
	}
}

// Imply gives the source of findings that follow from the time alone. They are listed, and stored only once
// they are acknowledged, so that reading a vault writes nothing.
func (l *List) Imply(source func() []Finding) { l.implied = source }

// unstored returns those as Report would make them.
func (l *List) unstored() (all []Finding) {
	if l.implied == nil {
		return nil
	}
	for _, f := range l.implied() {
		f.ID, f.First, f.Last, f.Count = f.Name(), l.local.Wall, l.local.Wall, 1
		if earlier := l.Get(f.ID); earlier != nil {
			f.First, f.Count = earlier.First, earlier.Count+1
		}
		all = append(all, f)
	}
	return all
}

// Newest returns every finding, newest first.
func (l *List) Newest() []Finding {
	unstored := l.unstored()
	all := append(make([]Finding, 0, len(l.all)), unstored...)
	for _, f := range l.all {
		if !slices.ContainsFunc(unstored, func(o Finding) bool { return o.ID == f.ID }) {
			all = append(all, *f)
		}
	}
	slices.SortFunc(all, func(a, b Finding) int { return cmp.Or(cmp.Compare(b.Last, a.Last), cmp.Compare(a.ID, b.ID)) })
	return all
}

// Acknowledge silences a finding until it recurs.
func (l *List) Acknowledge(id string) error {
	for _, f := range l.unstored() {
		if f.ID == id {
			l.Report(Finding{Kind: f.Kind, Devices: f.Devices})
		}
	}
	f := l.Get(id)
	if f == nil {
		return fmt.Errorf("finding %q: %w", id, records.ErrNotFound)
	}
	f.Acknowledged = true
	l.save(f)
	return nil
}

// MaxFindings is how many findings a device keeps.
const MaxFindings = 128

// IsErasedEarly reports whether a finding is that alarm, and stands. It may name keys that this folder had earlier.
func IsErasedEarly(f *Finding) bool {
	return f.Kind == Contested && f.Detail == ErasedEarly && !f.Resolved
}

// PastCutOf returns that alarm for a device.
func PastCutOf(device format.DeviceID) Finding {
	f := Finding{Kind: Contested, Devices: []format.DeviceID{device}, Detail: PastCut}
	f.ID = f.Name()
	return f
}

// IsPastCut reports whether a finding is that alarm, and stands.
func IsPastCut(f *Finding) bool { return f.Kind == Contested && f.Detail == PastCut && !f.Resolved }

func (l *List) ResolveErased() {
	l.ResolveAll(IsErasedEarly)
}

func (l *List) HasAlarm(part format.Ref) bool {
	return slices.ContainsFunc(l.all, func(f *Finding) bool {
		return f.Kind == CutEdit && !f.Acknowledged && !f.Resolved && f.Devices[0] == part.Author && f.Detail == part.Hash.String()
	})
}

// EndUnpaired ends that alarm.
func (l *List) EndUnpaired() {
	l.ResolveAll(func(f *Finding) bool { return f.Kind == Unpaired && !f.Resolved })
	// One letter may bring a suspension and then the approval that ends it.
	l.raised = slices.DeleteFunc(l.raised, func(f Finding) bool { return f.Kind == Unpaired })
}

// ResolveLazily resolves a finding that rests on what peers have said, and so need not be written any sooner than that is.
func (l *List) ResolveLazily(kind Kind, device format.DeviceID) (resolved bool) {
	f := l.About(kind, device)
	if f == nil || f.Resolved {
		return false
	}
	f.Resolved, l.unsaved = true, append(l.unsaved, f.ID)
	l.local.Tx.Mark(txn.Status)
	return true
}

// SaveResolved writes those.
func (l *List) SaveResolved() {
	for _, id := range l.unsaved {
		if f := l.Get(id); f != nil {
			l.save(f)
		}
	}
	l.unsaved = nil
}
