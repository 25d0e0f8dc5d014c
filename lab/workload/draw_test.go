package workload

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"keystead.example/keystead/lab/liar"
)

func TestDrawnWorkloadsCoverEverythingAndSurviveAFile(t *testing.T) {
	var all strings.Builder
	for seed := range int64(100) {
		w := Draw(seed)
		text, err := json.Marshal(w)
		if err != nil {
			t.Fatal(err)
		}
		if read, err := Parse(text); err != nil || !reflect.DeepEqual(read, w) || !reflect.DeepEqual(Draw(seed), w) {
			t.Fatalf("seed %d is not repeated by its file %s: %v", seed, text, err)
		}
		all.Write(text)
	}
	words := []string{
		"kill", "pause", "wipe", "restore_old_disk", "offline", "burst_edits", "pair_device", "remove_device",
		"skew_clock", "advance_clock", "links", "up_kbit", "one_victim", "until", "recorded_in_full",
	}
	for _, b := range liar.Behaviours() {
		words = append(words, string(b))
	}
	for _, word := range words {
		if !strings.Contains(all.String(), `"`+word+`"`) {
			t.Errorf("no workload has %s", word)
		}
	}
}
