package gauge

import (
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
)

func TestReadersTakeTurnsOnlyIfTheUplinkLimitsThem(t *testing.T) {
	for _, c := range []struct {
		name   string
		uplink int
		links  []int // of the readers
		brief  bool
		boast  int // what the first reader says that it gets
		served []int
	}{
		{name: "a narrow uplink", uplink: 30_000, links: []int{1e6, 1e6, 1e6}, served: []int{0}},
		{name: "narrow readers", uplink: 1e6, links: []int{30_000, 30_000, 30_000}, served: []int{0, 1, 2}},
		{name: "distance alone", uplink: 1e6, links: []int{1e6, 1e6}, brief: true, served: []int{0, 1}},
		{name: "a quick reader takes over", uplink: 200_000, links: []int{8_000, 1e6}, served: []int{1}},
		{name: "a fast uplink", uplink: 1e8, links: []int{1e8, 1e8}, served: []int{0, 1}},
		{name: "a reader that boasts and drips", uplink: 200_000, links: []int{1_000, 1e6}, boast: 3e6, served: []int{1}},
	} {
		t.Run(c.name, func(t *testing.T) {
			var turns Turns
			var served []int
			rates := make([]int, len(c.links))
			for i := range rates {
				served = append(served, i)
			}
			for now := began; now < began+20*time.Second; now += time.Second {
				for _, i := range served {
					rates[i] = min(c.links[i], c.uplink/len(served))
				}
				served = nil
				for i, rate := range rates {
					request := &format.Range{Length: uint32(rate), Rate: uint32(rate), Brief: c.brief}
					if i == 0 && c.boast != 0 {
						request.Rate = uint32(c.boast)
					}
					if turns.Admit(format.DeviceID{byte(i)}, request, 0, now) {
						served = append(served, i)
					}
				}
				if now > began+TurnFor && !slices.Equal(served, c.served) {
					t.Fatalf("after %v it serves %v", now-began, served)
				}
			}
		})
	}
}
