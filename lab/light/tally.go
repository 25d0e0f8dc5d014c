package light

import "keystead.example/keystead/lab/gauge"

// Count names one of the things that light devices count.
type Count string

// What the devices are and do.
const (
	Devices    Count = "devices" // that have been online
	WithoutUDP Count = "without_udp"
	Arrivals   Count = "arrivals"
	Standing   Count = "standing" // those of Devices that no storm cuts off
	Edits      Count = "edits"
	Reads      Count = "reads"
	CheckIns   Count = "check_ins"
	Packets    Count = "packets"
	Datagrams  Count = "datagrams"
	Forwarded  Count = "forwarded" // datagrams, through a gateway
	Dials      Count = "dials"
	Receipts   Count = "receipts_checked"
)

// What goes wrong.
const (
	FailedDials Count = "failed_dials"
	Unanswered  Count = "unanswered" // requests that were given up, or whose path closed
	Refusals    Count = "refusals"
	// Lies are wrong answers that the workload has a server give. Wrong are any others, and fail the run.
	Lies  Count = "wrong_answers_of_liars"
	Wrong Count = "wrong_answers"
	// Behind counts the devices that were online at the end, and still lacked what they had missed when they came.
	Behind Count = "behind_at_end"
	// Unstored counts those that had returned with an edit for a peer that is away, which no mailbox had confirmed by then.
	Unstored Count = "unstored_at_end"
	// Exhausted counts the dials that failed for the lab's own want of descriptors or ports.
	Exhausted Count = "out_of_sockets"
)

// maxExamples bounds Tally.Examples.
const maxExamples = 3

// Tally is what some light devices have done and met with.
type Tally struct {
	Counts map[Count]int `json:"counts"`
	// Late is how late the devices' timers ran. ToCurrent is from when an arrival was due until the device had what it had missed.
	Late      gauge.Histogram `json:"late"`
	ToCurrent gauge.Histogram `json:"to_current"`
	// ToCurrentNoUDP is that for the devices without UDP. ToStored is from a return with an edit until a mailbox has confirmed its deposit.
	ToCurrentNoUDP gauge.Histogram `json:"to_current_without_udp"`
	ToStored       gauge.Histogram `json:"to_stored"`
	// Phases and Kinds follow those that return from a storm: see phases.go.
	Phases  map[Phase]*Timing  `json:"phases,omitempty"`
	Kinds   map[string]*Timing `json:"kinds,omitempty"`
	Offered Offered            `json:"offered,omitempty"`
	// Examples describes the first of the wrong answers.
	Examples []string `json:"examples,omitempty"`
}

// Add takes in another tally.
func (t *Tally) Add(other *Tally) {
	if t.Counts == nil {
		t.Counts = map[Count]int{}
	}
	for count, n := range other.Counts {
		t.Counts[count] += n
	}
	t.Late.Merge(other.Late)
	t.ToCurrent.Merge(other.ToCurrent)
	t.ToCurrentNoUDP.Merge(other.ToCurrentNoUDP)
	t.ToStored.Merge(other.ToStored)
	mergeTimings(&t.Phases, other.Phases)
	mergeTimings(&t.Kinds, other.Kinds)
	t.Offered.merge(other.Offered)
	t.Examples = append(t.Examples, other.Examples[:min(len(other.Examples), maxExamples-len(t.Examples))]...)
}
