package findings

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/local"
)

// Evidence against a server is reported once, so a finding that shared its ID would be lost.
func TestFindingsThatShare32BitsStayApart(t *testing.T) {
	l := NewList(local.New(nil))
	seen := map[string]Finding{}
	for i := 0; len(l.all) == 0; i++ {
		f := Finding{Kind: ServerFault, Server: fmt.Sprint("s", i)}
		prefix := f.Name()[:8]
		if earlier, collides := seen[prefix]; collides {
			l.Report(earlier)
			l.Report(f)
		}
		seen[prefix] = f
	}
	if len(l.Newest()) != 2 {
		t.Fatal("one finding swallowed the other")
	}
}

func TestAFindingThatRecursIsOpenAgainUnlessItIsEvidence(t *testing.T) {
	for kind, reopens := range map[Kind]bool{Equivocation: true, Stale: true, ServerFault: false} {
		l, f := NewList(local.New(nil)), Finding{Kind: kind, Devices: []format.DeviceID{{1}}}
		l.Report(f)
		if err := l.Acknowledge(l.TakeRaised()[0].ID); err != nil {
			t.Fatal(err)
		}
		l.Report(f)
		if all := l.Newest(); len(all) != 1 || all[0].Acknowledged == reopens || (l.TakeRaised() != nil) != reopens {
			t.Errorf("%s, reported again: %+v", kind, all)
		}
	}
}

func TestAFloodOfWarningsDoesNotCrowdOutAnAlarm(t *testing.T) {
	store := local.New(nil)
	l := NewList(store)
	l.Report(Finding{Kind: Equivocation, Devices: []format.DeviceID{{1}}})
	for i := range 2 * MaxFindings {
		store.Wall++
		l.Report(Finding{Kind: ServerReset, Server: fmt.Sprint("s", i)})
	}
	if len(l.Newest()) != MaxFindings || !l.Raised(Equivocation, format.DeviceID{1}) {
		t.Fatalf("%d findings are kept, or the alarm is not", len(l.Newest()))
	}
}

func TestAnUnansweredNoticeOutlastsWhatWasDealtWith(t *testing.T) {
	l := NewList(local.New(nil))
	notice := Finding{Kind: Membership, Detail: "servers"}
	l.Report(notice)
	for i := range 2 * MaxFindings {
		f := Finding{Kind: ServerFault, Server: fmt.Sprint("s", i)}
		l.Report(f)
		if err := l.Acknowledge(f.Name()); err != nil {
			t.Fatal(err)
		}
	}
	if l.Get(notice.Name()) == nil {
		t.Error("the notice is forgotten")
	}
}

func TestAFloodPushesOutOnlyItsOwnSort(t *testing.T) {
	l := NewList(local.New(nil))
	open := []Finding{{Kind: Membership, Devices: []format.DeviceID{{1}, {2}}, Detail: "remove"}, {Kind: Copied, Devices: []format.DeviceID{{1}}}}
	for _, f := range open {
		l.Report(f)
	}
	for i := range 2 * MaxFindings {
		l.Report(Finding{Kind: Membership, Devices: []format.DeviceID{{1}, {1}}, Detail: OfRename(format.Hash{byte(i)})})
	}
	for _, f := range open {
		if l.Get(f.Name()) == nil {
			t.Errorf("%+v is forgotten", f)
		}
	}
}
