package report

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/lab/checker"
	"keystead.example/keystead/lab/record"
)

// Relay 0 withholds from 10 s to 20 s. Devices 0 to 3 share a vault and use it, but 2 sleeps and 3 is removed.
func TestLiarsAreExplainedFromTheRecord(t *testing.T) {
	file, relay, mailbox := &record.File{}, record.ServerNode(0), record.ServerNode(1)
	add := func(at float64, device int, body record.Body) {
		file.Events = append(file.Events, record.Event{At: seconds(at), Node: record.DeviceNode(device), Body: body})
	}
	for i := range 4 {
		add(-9, i, &record.Device{})
		add(-2, i, &record.Opened{Key: record.Hash{byte(1 + i)}})
		add(-1, i, &record.Links{Up: []record.Node{relay}})
	}
	add(3, 2, &record.Presence{})
	add(4, 0, &record.Removal{Target: record.Hash{4}})
	edit := func(due time.Duration, arrives float64) {
		hash := record.Digest(due.String())
		add(due.Seconds(), 0, &record.Edit{Due: due, Revision: hash})
		add(arrives, 1, &record.Commit{Revisions: []record.Revision{{Ref: record.Ref{Hash: hash}}}})
	}
	edit(5*time.Second, 5.1) // before the lie
	edit(11*time.Second, 11.1)
	edit(12*time.Second, 20)
	add(13, 1, &record.Fault{Kind: record.Pause})
	edit(14*time.Second, 15) // its peer is frozen
	add(15, 1, &record.Healed{Kind: record.Pause})
	add(17, 1, &record.Finding{Kind: "stale"})
	add(16, 0, &record.Finding{Kind: "stale"})
	add(16, 2, &record.Finding{Kind: "stale"})
	add(12, 1, &record.Complaint{Server: mailbox, Reason: "withheld"})
	add(13, 1, &record.Complaint{Server: mailbox, Reason: "a letter from a device that is not paired"})
	file.Events = append(file.Events, record.Event{At: seconds(11), Node: record.ServerNode(2), Body: &record.Fault{Kind: record.Wipe}})
	file.Events = append(file.Events, record.Event{At: seconds(18), Node: mailbox, Body: &record.Fault{Kind: record.Pause}})
	add(19, 0, &record.Complaint{Server: mailbox, Dropped: true})
	add(12, 0, &record.Complaint{Server: relay, Reason: "a letter from a device that is not paired"})
	add(12.5, 1, &record.Complaint{Server: mailbox, Dropped: true, Reason: "dropped"})

	lie := func(server int, role string, deeds int, caught ...checker.Catch) checker.Liar {
		return checker.Liar{Server: server, Role: role, Behaviour: "withhold", FromS: 10, UntilS: 20, Deeds: deeds, Caught: caught}
	}
	lies := []checker.Liar{lie(0, "relay", 9, checker.Catch{How: "rejected", AtS: 12, Devices: 1}), lie(1, "mailbox", 1, checker.Catch{How: "rejected", AtS: 12, Device: 1, Devices: 1}),
		lie(2, "mailbox", 0, checker.Catch{How: "server-reset", AtS: 12, Devices: 2})}
	r := &Report{Report: &checker.Report{}, Liars: Explain(lies, []*record.File{file})}
	want := []Liar{
		{Liar: lie(0, "relay", 9, []checker.Catch{}...), UsedBy: 3, Deliveries: 2, Prompt: 1, Noticed: []checker.Catch{{How: "stale", AtS: 16, Device: 0, Devices: 2}}},
		{Liar: lies[1], UsedBy: 2, RejectedFor: "withheld", Noticed: []checker.Catch{{How: "dropped", AtS: 12.5, Device: 1, Devices: 1}}},
		{Liar: lie(2, "mailbox", 0, []checker.Catch{}...), Noticed: []checker.Catch{{How: "lost-disk", AtS: 12, Devices: 2}}},
	}
	if !reflect.DeepEqual(r.Liars, want) {
		t.Errorf("got  %+v\nwant %+v", r.Liars, want)
	}
	var page strings.Builder
	if err := r.HTML(&page); err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{"1 named without proof, 1 not accused, 1 told to nobody", "a relay signs nothing", "1 of 2",
		"(1 in all): withheld", "Connection dropped at 12.50 s by device 1", "no device used it"} {
		if !strings.Contains(page.String(), text) {
			t.Errorf("the page lacks %q", text)
		}
	}
}
