package server

import (
	"testing"

	"keystead.example/keystead/internal/proto/wire"
)

func TestOnlyBareCheckInsMakeWayAndOnlyForOthers(t *testing.T) {
	const requests = 10 * admitEvery
	for name, c := range map[string]struct {
		request        wire.Message
		behind         bool
		others, served int
	}{
		"keeping up":      {&wire.CheckIn{}, false, 5, requests},
		"a deposit":       {&wire.CheckIn{Upload: []wire.Part{{}}}, true, 5, requests},
		"a read":          {&wire.ReadBox{}, true, 5, requests},
		"nothing else":    {&wire.CheckIn{}, true, 0, requests},
		"bare in a crowd": {&wire.CheckIn{}, true, 5, requests / admitEvery},
	} {
		var triage triage
		served := 0
		for range requests {
			for range 1 + c.others {
				triage.noteDatagram()
			}
			if triage.wait(c.request, c.behind) == 0 {
				served++
			}
		}
		if served != c.served {
			t.Errorf("%s: %d of %d were served, want %d", name, served, requests, c.served)
		}
	}
}
