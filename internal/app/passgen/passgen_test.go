package passgen

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/words"
	"keystead.example/keystead/internal/testrun/property"
)

func TestPasswordObeysOptions(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		o := Options{
			Length: rapid.IntRange(4, 40).Draw(t, "length"), Exclude: "x#",
			NoUpper: rapid.Bool().Draw(t, "upper"), NoDigits: rapid.Bool().Draw(t, "digits"),
			NoSymbols: rapid.Bool().Draw(t, "symbols"), NoLookalikes: true,
		}
		p, err := Password(o)
		has := func(lo, hi rune) bool {
			return strings.ContainsFunc(p, func(r rune) bool { return r >= lo && r <= hi })
		}
		symbols := strings.ContainsAny(p, "!$%&()*+,-./:;=?@[]^_{}~")
		if err != nil || len(p) != o.Length || strings.ContainsAny(p, "x#0O1lI") ||
			!has('a', 'z') || has('A', 'Z') == o.NoUpper || has('0', '9') == o.NoDigits || symbols == o.NoSymbols {
			t.Fatalf("Password = %q, %v", p, err)
		}
	})
}

func TestDigitsAreEven(t *testing.T) {
	var all strings.Builder
	for range 100 {
		p, _ := Password(Options{Length: 1000, NoLower: true, NoUpper: true, NoSymbols: true})
		all.WriteString(p)
	}
	for _, digit := range "0123456789" {
		if n := strings.Count(all.String(), string(digit)); n < 9300 || n > 10700 { // seven standard deviations
			t.Errorf("%c came %d times in 100,000", digit, n)
		}
	}
}

func TestImpossibleOptions(t *testing.T) {
	for _, o := range []Options{{Length: 3}, {Length: -1}, {Length: MaxLength + 1}, {NoLower: true, NoUpper: true, NoSymbols: true, Exclude: "0123456789"}} {
		if _, err := Password(o); err == nil {
			t.Errorf("%+v was accepted", o)
		}
	}
	if _, err := Passphrase(-1, " "); err == nil {
		t.Error("-1 words were accepted")
	}
}

func TestPassphrase(t *testing.T) {
	p, err := Passphrase(0, "-")
	got := strings.Split(p, "-")
	if err != nil || len(got) != DefaultWords || slices.ContainsFunc(got, func(w string) bool { return !slices.Contains(words.List(), w) }) {
		t.Errorf("Passphrase = %q, %v", p, err)
	}
}
