package upload

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

const now = time.Hour

// newUploader returns that of a device with two open mailboxes, and a peer that is away.
func newUploader(t *testing.T) (*Uploader, *replicatest.Device) {
	_, devices := replicatest.NewVault(t, 2)
	d, c := devices[0], &clock.Clock{Now: now}
	links, x := link.NewTable(c), exchange.New(d.Replica, rand.Reader)
	peers := peer.NewTable(c, links, d.Replica, x)
	peers.All = []*peer.Peer{{Known: d.Peer(devices[1]), Presence: peer.Away}}
	place, _ := d.Places.Rendezvous()
	for i := range byte(2) {
		path := wire.Path{Role: wire.Mailbox}
		path.Channel[0] = i
		l := links.Add(path, place)
		l.Wanted, l.Open, l.Welcomed, l.Box = true, true, true, &link.Box{Mailbox: x.Mailbox(path, place)}
	}
	return New(c, links, peers, d.Replica), d
}

func page(size uint32) []*exchange.Part {
	return []*exchange.Part{{Parcel: &exchange.Parcel{Item: format.Item{Size: size}}}}
}

func attachment(size uint32) []*exchange.Part {
	parts := page(size)
	parts[0].Attachment = true
	return parts
}

func TestWhichMailboxGoesNext(t *testing.T) {
	for _, c := range []struct {
		name          string
		first, second []*exchange.Part
		firstPause    clock.Retry
		want          int
	}{
		{name: "none lacks anything", want: -1},
		{name: "the nearest to having it all", first: page(900), second: page(100), want: 1},
		{name: "revisions before attachments", first: attachment(100), second: page(900), want: 1},
		{name: "one that has failed goes last", first: page(100), second: page(900), firstPause: clock.Retry{Gap: tuning.LiveFor}, want: 1},
		{name: "but before attachments", first: page(100), second: attachment(100), firstPause: clock.Retry{Gap: tuning.LiveFor}, want: 0},
		{name: "one that is paused waits", first: page(100), firstPause: clock.Retry{At: now + 1}, want: -1},
	} {
		up, _ := newUploader(t)
		all := up.links.All
		all[0].Box.Pending, all[0].Box.Pause, all[1].Box.Pending = c.first, c.firstPause, c.second
		if got := slices.Index(all, up.nextUpload()); got != c.want {
			t.Errorf("%s: mailbox %d, want %d", c.name, got, c.want)
		}
	}
}

func TestHowLongAMailboxThatTakesNothingIsLeft(t *testing.T) {
	for _, c := range []struct {
		name      string
		changedAt time.Duration
		localOnly bool
		want      time.Duration
	}{
		{"after a change", now, false, tuning.AwayGap},
		{"long after", now - 2*tuning.CallLagging, false, tuning.Beacon},
		{"with an edit that no peer holds", now - 2*tuning.CallLagging, true, tuning.AwayGap},
	} {
		up, d := newUploader(t)
		if c.localOnly {
			d.Put("mail")
		}
		l := up.links.All[0]
		up.uploadTo, up.attachTo = l, l
		for range 20 {
			up.Pause(l, Facts{ChangedAt: c.changedAt})
		}
		if left := l.Box.Pause.At - now; left != c.want || up.Target() != nil || up.attachTo != nil {
			t.Errorf("%s: it keeps its turn, or is left for %v and not %v", c.name, left, c.want)
		}
	}
}

func TestAttachmentsRestBeforeTheNextMailbox(t *testing.T) {
	for _, c := range []struct {
		name       string
		took, rest time.Duration
		hurry      bool
	}{
		{"a quick upload", time.Second, tuning.LiveFor, false},
		{"in a hurry", time.Second, 0, true},
		{"a slow link stays mostly free", time.Minute, tuning.RestFactor * time.Minute, false},
		{"a sync stays for a second copy", time.Minute, 0, true},
	} {
		up, _ := newUploader(t)
		first, second, parts := up.links.All[0], up.links.All[1], attachment(100)
		up.attachTo, up.attachSince = first, now-c.took
		up.finishAttaching(first, parts, Facts{Hurry: c.hurry})
		for _, after := range []time.Duration{max(c.rest-1, 0), c.rest} {
			up.clock.Now = now + after
			up.SpreadAttachments(Facts{})
			if a, b := up.Spares(first, parts[0]), up.Spares(second, parts[0]); !a || b != (after < c.rest) {
				t.Errorf("%s: after %v the first is spared %v, the second %v", c.name, after, a, b)
			}
		}
	}
}

func TestASyncSpreadsAttachmentsForAPeerThatHasNotAnswered(t *testing.T) {
	up, _ := newUploader(t)
	first, second, parts := up.links.All[0], up.links.All[1], attachment(100)
	up.peers.All[0].Presence = peer.Unsure
	up.attachTo, up.attachSince = first, now
	if up.finishAttaching(first, parts, Facts{Hurry: true}); up.Spares(second, parts[0]) {
		t.Error("the sync would end with the attachment in one mailbox")
	}
}

func TestAMailboxIsNotGivenTheTurnAgainForPartsThatItLeftOut(t *testing.T) {
	up, _ := newUploader(t)
	l, parts := up.links.All[0], attachment(100)
	plan := func(*link.Box) *exchange.Plan { return &exchange.Plan{Parts: parts} }
	up.attachTo, up.attachFor = l, parts
	if up.TakesAttachments(l, nil, plan, Facts{}) || up.attachTo != nil {
		t.Fatal("it keeps a turn that it has no use for")
	}
	if !slices.Contains(up.Attached[parts[0].ID], l) {
		t.Error("another mailbox would hand it the turn again, and so on for ever")
	}
}
