package sim

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/scripts"
)

func TestScenariosWithDatagrams(t *testing.T) {
	aboutServers := regexp.MustCompile(`(?m)^(lie|cut|down|reboot|rollback|clone) `)
	long := regexp.MustCompile(`wait (\d+d|\d\dh)|old-erasing|repeat \d\d+ .*(pair|renew)`)
	for _, file := range env.Must(filepath.Glob("scenarios/*.txt")) {
		name, script := strings.TrimSuffix(filepath.Base(file), ".txt"), string(env.Must(os.ReadFile(file)))
		if !aboutServers.MatchString(script) || long.MatchString(script) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := Run(t.Context(), scripts.WithDatagrams(script, false), 1, nil); r.Failure != nil {
				t.Errorf("%v\nreplay: keystead-lab sim --datagrams --seed 1 lab/sim/%s", r.Failure, file)
			}
		})
	}
}

func TestRoughNetworksKeepThePromisesAndReplay(t *testing.T) {
	for seed := uint64(1); seed <= 6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requests, lost := 0, 0
			for i, script := range []string{scripts.Phones(seed), scripts.Random(seed), scripts.Copies(seed)} {
				r := check(t.Context(), scripts.WithDatagrams(script, true), seed, nil, i == 0)
				if requests, lost = requests+r.Stats["requests by datagram"], lost+r.Stats["datagrams lost"]; r.Failure != nil {
					t.Errorf("%v in:\n%s", r.Failure, script)
				}
			}
			if requests == 0 || lost == 0 {
				t.Errorf("%d requests went by datagram, and %d datagrams were lost", requests, lost)
			}
		})
	}
}
