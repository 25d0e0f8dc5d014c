package fleet

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"keystead.example/keystead/lab/record"
)

// Trace prints, in order of time, all that the records under dir hold about one
// vault's devices, and the faults and lies of the servers that they used.
func Trace(w io.Writer, dir string, vault int) error {
	run, err := readRun(dir, nil, 0)
	if err != nil {
		return err
	}
	var all []record.Event
	for _, f := range run.files {
		all = append(all, f.Events...)
	}
	slices.SortStableFunc(all, func(a, b record.Event) int { return cmp.Compare(a.At, b.At) })
	involved := map[record.Node]bool{}
	for _, e := range all {
		if d, ok := e.Body.(*record.Device); ok && d.Vault == vault {
			involved[e.Node] = true
		}
		if links, ok := e.Body.(*record.Links); ok && involved[e.Node] {
			for _, server := range links.Want {
				involved[server] = true
			}
		}
	}
	if len(involved) == 0 {
		return fmt.Errorf("the run has no vault %d", vault)
	}
	out := bufio.NewWriter(w)
	for _, e := range all {
		switch e.Body.(type) {
		case *record.Usage, *record.Deed, *record.Device, *record.Clock:
		default:
			if involved[e.Node] || e.Node == record.Nobody {
				kind := strings.TrimPrefix(fmt.Sprintf("%T", e.Body), "*record.")
				fmt.Fprintf(out, "%.4f %v %s %s\n", e.At.Seconds(), e.Node, kind, fmt.Sprintf("%v", e.Body)[1:])
			}
		}
	}
	return out.Flush()
}
