package words

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
)

var (
	sample = []byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
	spelt  = "salutary-mobile-gulp-tamale-colony-useable-stinging-upright-uniquely-caution-abacus"
)

// Paper keys outlive releases, so a module upgrade must not change a single word.
func TestSpellingIsPinned(t *testing.T) {
	const want = "76e3348ad957cad7d9c5c68873e89410ed998c19f4956367ab52d9aec4eee884"
	if got := fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(List(), "\n")))); got != want {
		t.Errorf("the word list has changed: its hash is %s", got)
	}
	if got := Encode(sample); got != spelt {
		t.Errorf("Encode = %s", got)
	}
	if got := Show([]byte{0x1e, 0x5d}, 2); got != "abdomen-abdomen" { // 7773 = 1 + 1 × 7772
		t.Errorf("Show = %s", got)
	}
}

func TestRoundTripAsTyped(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		data := rapid.SliceOfN(rapid.Byte(), 0, 40).Draw(t, "data")
		var typed strings.Builder
		for i, w := range strings.Split(Encode(data), "-") {
			if rapid.Bool().Draw(t, "upper") {
				w = strings.ToUpper(w)
			}
			gap := rapid.SampledFrom([]string{" ", "-", "\r\n", " \u2013 ", "\u00a0", fmt.Sprintf("\n%d. ", i+1)}).Draw(t, "gap")
			typed.WriteString(gap + w)
		}
		if got, err := Decode(typed.String(), len(data)); err != nil || !bytes.Equal(got, data) {
			t.Fatalf("Decode = %x, %v", got, err)
		}
	})
}

func TestMistakesAreNamedAndNotEchoed(t *testing.T) {
	for typed, want := range map[string]string{
		strings.Replace(spelt, "gulp", "gulpp", 1):              "word 3 is not",
		strings.TrimSuffix(spelt, "-abacus"):                    "expected 11 words, found 10",
		spelt + "-gulp":                                         "more than the 11",
		strings.Replace(spelt, "mobile-gulp", "gulp-mobile", 1): "do not check out",
		strings.Repeat("zoom ", 11):                             "do not check out",
	} {
		_, err := Decode(typed, 16)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "gulp") {
			t.Errorf("Decode(%q) = %v, want %q", typed, err, want)
		}
	}
}

func TestChecksumCatchesAWrongWord(t *testing.T) {
	missed := 0
	for _, w := range List() {
		if _, err := Decode(strings.Replace(spelt, "colony", w, 1), 16); !errors.Is(err, ErrChecksum) && w != "colony" {
			missed++
		}
	}
	if missed > 3 { // 0.4 are expected
		t.Errorf("%d wrong words passed", missed)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(spelt, uint8(16))
	f.Fuzz(func(t *testing.T, s string, n uint8) {
		if data, err := Decode(s, int(n)); err == nil && len(data) != int(n) {
			t.Errorf("got %d bytes, want %d", len(data), n)
		}
	})
}
