package records_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// mixedText has runs of ASCII of every length, with the neighbours of both alphabets, between other letters.
func mixedText(random *rand.Rand, length int) string {
	var text []rune
	for range length {
		letters := []rune("@AMZ[`amz{~0")
		if random.IntN(10) == 0 {
			letters = []rune("ÄäßİΣς\u212a語😀")
		}
		text = append(text, letters[random.IntN(len(letters))])
	}
	return string(text)
}

// mixedVault returns records with replaced values, and the fields that each now shows.
func mixedVault(t *testing.T, random *rand.Rand) (*recordstest.Device, map[string]map[string]string) {
	d, shown := recordstest.NewDevice(t, 1), map[string]map[string]string{}
	for i := range 60 {
		path := names.Normal(fmt.Sprintf("%02d%s", i, mixedText(random, random.IntN(20))))
		shown[path] = map[string]string{}
		for range 1 + random.IntN(5) {
			field := []string{"username", "url", "notes", "other", "password", "My PassKey"}[random.IntN(6)]
			shown[path][field] = mixedText(random, 1+random.IntN(40))
			d.Set(path, field, shown[path][field])
		}
	}
	return d, shown
}

func TestSearchAgreesWithThePlainWay(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	d, shown := mixedVault(t, random)
	hits := 0
	for range 300 {
		first, second := mixedText(random, 1+random.IntN(3)), mixedText(random, random.IntN(3))
		var want, wantShown []string
		for _, path := range d.Paths(false) {
			f := shown[path]
			if text := names.Fold(path + " " + f["username"] + " " + records.Masked("url", f["url"], " ")); strings.Contains(text, names.Fold(first)) && strings.Contains(text, names.Fold(second)) {
				wantShown = append(wantShown, path)
			}
			text := names.Fold(strings.Join([]string{path, f["username"], f["url"], f["notes"], f["other"]}, " "))
			if strings.Contains(text, names.Fold(first)) && strings.Contains(text, names.Fold(second)) {
				want = append(want, path)
			}
		}
		recordstest.Equal(t, first+" "+second, recordstest.Paths(d.Search("in:hidden "+first+" "+second)), want)
		recordstest.Equal(t, first+" "+second, recordstest.Paths(d.Search(first+" "+second)), wantShown)
		hits += len(want)
	}
	if hits < 300 {
		t.Errorf("only %d hits", hits)
	}
}

func TestLiveWritesAndOriginsAgreeWithThePlainWay(t *testing.T) {
	d, shown := mixedVault(t, rand.New(rand.NewPCG(3, 4)))
	for path := range shown {
		r := d.Lookup(path)
		for c := range r.All() {
			recordstest.Equal(t, path, c.AppendLive([]records.Write{}), slices.DeleteFunc(slices.Collect(c.Writes()), records.Write.Dead))
		}
		var want []records.Origin
		for _, w := range r.Heads(nil) {
			want = append(want, w.Of.Source().Origin)
		}
		recordstest.Equal(t, path, d.Origins(path), slices.Compact(want))
	}
}
