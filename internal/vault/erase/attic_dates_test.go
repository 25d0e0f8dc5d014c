package erase_test

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestTheAtticEndsByTheCalendarOnlyIfEveryClockSaysSo(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	type clocks struct{ own, peer, third time.Duration } // from the start; a device at 0 is not heard
	for name, test := range map[string]struct {
		erasing clocks
		later   []clocks
		kept    bool
	}{
		"used every ten days":       {later: []clocks{{10 * day, 10 * day, 0}, {20 * day, 20 * day, 0}, {31 * day, 31 * day, 31 * day}}},
		"used once":                 {later: []clocks{{400 * day, 400 * day, 400 * day}}},
		"a day early":               {later: []clocks{{29 * day, 29 * day, 29 * day}}, kept: true},
		"its clock jumps":           {later: []clocks{{90 * day, day, day}}, kept: true},
		"its clock jumps, alone":    {later: []clocks{{90 * day, 0, 0}}, kept: true},
		"thieves' clocks are ahead": {later: []clocks{{day, 90 * day, 90 * day}}, kept: true},
		"both, by other amounts":    {later: []clocks{{400 * day, 90 * day, 90 * day}}, kept: true},
		"both, and a third is away": {later: []clocks{{90 * day, 90 * day, 0}}, kept: true},
		"it erased by a slow clock": {
			erasing: clocks{own: -90 * day}, later: []clocks{{day, day, day}}, kept: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v, d := replicatest.NewVault(t, 3)
			own, peer, third, start := d[0], d[1], d[2], v.Wall
			set := func(c clocks) {
				v.Ahead = map[*crypt.Device]time.Duration{own.Keys: c.own, peer.Keys: c.peer, third.Keys: c.third}
				v.Wall += time.Second.Milliseconds()
			}
			peer.Put("bank")
			replicatest.Meet(d...)
			set(test.erasing)
			peer.Purge("bank")
			peer.Background.WriteCheckpoint()
			peer.Step()
			if replicatest.Meet(d...); own.Attic.Lasts() == 0 || v.Wall-start > time.Hour.Milliseconds() {
				t.Fatal("nothing was erased")
			}
			for _, c := range test.later {
				set(c)
				if own = own.Reopened(); c.third != 0 {
					replicatest.Meet(own, third)
				}
				if c.peer != 0 {
					replicatest.Meet(own, peer)
				}
				own.Step()
			}
			notes, err := own.Reopened().Eraser.Purges()
			if v.OK(err); (own.Attic.Lasts() > 0) != test.kept || (len(notes) > 0) != test.kept {
				t.Errorf("the attic lasts %v, and %d purges are listed", own.Attic.Lasts(), len(notes))
			}
		})
	}
}
