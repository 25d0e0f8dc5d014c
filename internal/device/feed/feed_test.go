package feed

import (
	"fmt"
	"testing"
)

type event struct {
	topic Topic
	count int
}

func latest() *Feed[event] {
	return New(Rules[event]{Room: 4, Topic: func(e event) Topic { return e.topic }, Merge: func(_, e event) event { return e }})
}

func TestUnreadEventsMergeAndNeverBlock(t *testing.T) {
	f := latest()
	events := f.Subscribe(t.Context())
	for i := range 100 {
		f.Publish(func(add func(event)) {
			add(event{topic: Topic{Kind: "changed"}})
			add(event{Topic{"finding", fmt.Sprint(i / 10)}, i})
			add(event{topic: Topic{Kind: "status"}})
		})
	}
	f.Close()
	got := ""
	for e := range events {
		if got += " " + e.topic.Kind; e.topic.ID != "" {
			got += fmt.Sprint(e.count)
		}
	}
	if want := " changed status finding89 finding99"; got != want {
		t.Errorf("got%s, want%s", got, want)
	}
}

func TestAClosedFeedEndsALateSubscription(t *testing.T) {
	f := latest()
	f.Close()
	if e, open := <-f.Subscribe(t.Context()); open {
		t.Errorf("got %v", e)
	}
}
