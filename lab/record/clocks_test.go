package record

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
)

// A clock starts off by up to a second and drifts evenly. Each way of a comparison may wait in a queue.
func TestCorrectedTimesAreWithinTheTolerance(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		ms := func(most int, name string) time.Duration {
			return time.Duration(rapid.IntRange(0, most).Draw(t, name)) * time.Millisecond
		}
		offset, drift := ms(1000, "offset")-500*time.Millisecond, rapid.Float64Range(-3e-4, 3e-4).Draw(t, "drift")
		truth := func(at time.Duration) time.Duration { return at + offset + time.Duration(drift*float64(at)) }
		out, back := ms(100, "out"), ms(100, "back")
		file := &File{Machine: 1}
		const last = 30
		for i := range last + 1 {
			at, out, back := time.Duration(i)*ClockWindow, out, back
			if i%last != 0 && rapid.Bool().Draw(t, "queued") {
				out, back = out+ms(3000, "wait out"), back+ms(3000, "wait back")
			}
			measured := &Clock{Offset: truth(at) - at + (out-back)/2, RoundTrip: out + back}
			file.Events = append(file.Events, Event{At: at, Body: measured})
		}
		at := ms(300_000, "at")
		edit := &Edit{Due: at}
		file.Events = append(file.Events, Event{At: at, Body: edit})
		tolerance := Align([]*File{file}).Tolerance()
		got := file.Events[len(file.Events)-1].At
		if (got-truth(at)).Abs() > tolerance || edit.Due != got {
			t.Fatalf("%v became %v, due %v; the truth is %v, and the tolerance %v", at, got, edit.Due, truth(at), tolerance)
		}
	})
}
