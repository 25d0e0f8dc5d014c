package report

import (
	"fmt"
	"strings"

	"keystead.example/keystead/lab/light"
)

// Light is the light devices' own account. They have no disk, so their waits say how the servers bore the load, and stand for no promise.
type Light struct {
	Counts map[light.Count]int `json:"counts"`
	// WrongAnswers describes the first that an honest server gave.
	WrongAnswers []string `json:"wrong_answers,omitempty"`
	// From when an arrival was due until the device had what it had missed, at the median, p99 and most.
	ToCurrentMS [3]float64 `json:"arrival_to_current_ms"`
	// How late their timers ran, at p99 and most.
	LateMS     [2]float64 `json:"late_ms"`
	CPUSeconds float64    `json:"cpu_seconds"`
	RSSBytes   int        `json:"rss_bytes"`
}

func (l *Light) String() string {
	var b strings.Builder
	n := func(c light.Count) string { return count(l.Counts[c]) }
	each := func(c light.Count) float64 { return float64(l.Counts[c]) / float64(max(1, l.Counts[light.Devices])) }
	fmt.Fprintf(&b, "%s light devices (%s without UDP), %s edits; each made %.1f reads, %.1f check-ins, %.1f dials, %.0f datagrams\n",
		n(light.Devices), n(light.WithoutUDP), n(light.Edits), each(light.Reads), each(light.CheckIns), each(light.Dials), each(light.Datagrams))
	fmt.Fprintf(&b, "  %s receipts checked, %s wrong answers (and %s of liars), %s unanswered, %s refused, %s failed dials, %s behind at the end\n",
		n(light.Receipts), n(light.Wrong), n(light.Lies), n(light.Unanswered), n(light.Refusals), n(light.FailedDials), n(light.Behind))
	fmt.Fprintf(&b, "  current after %s / %s / %s; timers late %s at p99, %s at most; they took %.0f s of processor time and %s",
		millis(l.ToCurrentMS[0]), millis(l.ToCurrentMS[1]), millis(l.ToCurrentMS[2]), millis(l.LateMS[0]), millis(l.LateMS[1]), l.CPUSeconds, Size(l.RSSBytes))
	for _, example := range l.WrongAnswers {
		fmt.Fprintf(&b, "\n  wrong answer %s", example)
	}
	return b.String()
}
