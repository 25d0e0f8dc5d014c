package keystead_test

import (
	"slices"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func TestDevicesThatShareOnlyAMailboxMakeADirectLink(t *testing.T) {
	virtual(t, testDevicesThatShareOnlyAMailboxMakeADirectLink)
}

func testDevicesThatShareOnlyAMailboxMakeADirectLink(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 0, 1)
	all := w.fleet(2)
	for _, d := range all {
		d.options.Network.NoPunching, d.options.Network.Listen = false, "127.0.0.1:0"
		w.reopen(d)
		d.Connect()
	}
	w.eventually("a direct link", func() bool {
		return slices.ContainsFunc(w.status(all[0]).Paths, func(p keystead.PathInfo) bool { return p.Role == "direct" && p.Up })
	})
}
