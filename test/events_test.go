package keystead_test

import (
	"fmt"
	"maps"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/findings"
)

func TestUnreadEventsMergeByKindAndByFinding(t *testing.T) {
	virtual(t, testUnreadEventsMergeByKindAndByFinding)
}

func testUnreadEventsMergeByKindAndByFinding(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("laptop")
	events := d.Events(t.Context())
	for i := range 6 {
		w.set(d, "bank", fmt.Sprint(i))
		w.ok(d.do(func(c *core.Core) error {
			c.Replica.Findings.Report(findings.Finding{Kind: findings.ServerReset, Server: fmt.Sprint("m", i%2)})
			return nil
		}))
	}
	w.ok(d.Close())
	got := map[string]int{}
	for e := range events {
		name := string(e.Kind)
		if e.Finding != nil {
			name = fmt.Sprint("found ", e.Finding.Count, " times")
		}
		got[name]++
	}
	if want := map[string]int{string(keystead.Changed): 1, string(keystead.StatusChanged): 1, "found 3 times": 2}; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
