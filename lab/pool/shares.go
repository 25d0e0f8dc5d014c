package pool

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// A run's vaults are too few to show a share. So made-up ones rank the keeper's real editions, by the devices' own function.

const (
	mostOff, mostMoved = 0.25, 2
	sampleForMoves     = 20
	// A count may be off by so many standard deviations by chance, among some hundreds that are judged.
	chance = 4
)

// usual is how many servers of a role a vault uses while none fails.
var usual = map[wire.Role]int{wire.Relay: 2, wire.Mailbox: 3}

// seat returns the usual servers of each made-up vault.
func seat(list *serverlist.List, role wire.Role, vaults int) [][]wire.Key {
	list, seats, workers := list.InService(), make([][]wire.Key, vaults), runtime.GOMAXPROCS(0)
	var ranking sync.WaitGroup
	for first := range workers {
		ranking.Go(func() {
			for i := first; i < vaults; i += workers {
				for _, s := range list.Rank(sha256.Sum256(fmt.Append(nil, i)), role, usual[role]) {
					seats[i] = append(seats[i], s.Key)
				}
			}
		})
	}
	ranking.Wait()
	return seats
}

// due returns how many of a vault's seats each server's weight comes to.
func due(list *serverlist.List, role wire.Role) map[wire.Key]float64 {
	shares, total := map[wire.Key]float64{}, 0.0
	for _, s := range list.InService().Servers(role) {
		shares[s.Key] = float64(max(list.Traits(role, s.Key).Weight, 1))
		total += shares[s.Key]
	}
	for key := range shares {
		shares[key] *= float64(usual[role]) / total
	}
	return shares
}

func (r *run) judgeShares(editions []*serverlist.List) {
	for _, role := range roles {
		r.judgeLoad(editions[len(editions)-1], role)
		r.judgeMoves(editions, role)
	}
}

func (r *run) judgeLoad(list *serverlist.List, role wire.Role) {
	load := map[wire.Key]float64{}
	for _, keys := range seat(list, role, r.Sample) {
		for _, key := range keys {
			load[key]++
		}
	}
	least, most := math.Inf(1), 0.0
	for key, share := range due(list, role) {
		want := share * float64(r.Sample)
		least, most = min(least, load[key]/want), max(most, load[key]/want)
		if math.Abs(load[key]-want) > mostOff*want+chance*math.Sqrt(want) {
			r.violated("a %s of weight %d has %.2f times its share", role, list.Traits(role, key).Weight, load[key]/want)
		}
	}
	r.say("in the last edition a %s has %.2f to %.2f times its weight's share", role, least, most)
}

// moves counts the seats that have changed hands, and those that had to.
func moves(before, after [][]wire.Key, had, has map[wire.Key]float64) (moved, must float64) {
	for i, keys := range after {
		for _, key := range keys {
			if !slices.Contains(before[i], key) {
				moved++
			}
		}
	}
	for key, share := range has {
		must += max(share-had[key], 0) * float64(len(after))
	}
	return moved, must
}

func (r *run) judgeMoves(editions []*serverlist.List, role wire.Role) {
	vaults, last := r.Sample/sampleForMoves, editions[0]
	before, had := seat(last, role, vaults), due(last, role)
	var changes int
	var allMoved, allMust float64
	worstMoved, worstMust := 0.0, 1.0
	for _, list := range editions[1:] {
		has := due(list, role)
		if maps.Equal(has, had) {
			continue
		}
		after := seat(list, role, vaults)
		moved, must := moves(before, after, had, has)
		changes, allMoved, allMust = changes+1, allMoved+moved, allMust+must
		if moved > mostMoved*must { // A small change needs the whole sample.
			moved, must = moves(seat(last, role, r.Sample), seat(list, role, r.Sample), had, has)
		}
		if moved > mostMoved*must+chance*math.Sqrt(mostMoved*must)+1 {
			r.violated("edition %d moves %.0f seats at a %s, where %.0f must move", list.Serial, moved, role, must)
		}
		if moved/must > worstMoved/worstMust {
			worstMoved, worstMust = moved, must
		}
		last, before, had = list, after, has
	}
	r.say("%d editions changed a %s, and moved %.2f times the seats that had to move; the worst, %.0f for %.0f", changes, role, allMoved/allMust, worstMoved, worstMust)
}
