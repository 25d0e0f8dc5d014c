package keystead

import (
	"fmt"
	"testing"
)

func TestUnreadEventsMergeAndNeverBlock(t *testing.T) {
	s := &subscriber{events: make(chan Event, 4)}
	for i := range 100 {
		s.add(Event{Kind: Changed})
		s.add(Event{Kind: Found, Finding: &Finding{ID: fmt.Sprint(i / 10), Count: i}})
		s.add(Event{Kind: StatusChanged})
	}
	close(s.events)
	got := ""
	for e := range s.events {
		if got += " " + string(e.Kind); e.Finding != nil {
			got += fmt.Sprint(e.Finding.Count)
		}
	}
	if want := " changed status finding89 finding99"; got != want {
		t.Errorf("got%s, want%s", got, want)
	}
}
