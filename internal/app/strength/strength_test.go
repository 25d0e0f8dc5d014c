package strength

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestHabitsAreCheap(t *testing.T) {
	for password, most := range map[string]float64{
		"": 0, "a": 5, "password": 3, "P@ssw0rd": 8, "Summer2024!": 30, "qwertyuiop123": 25, "987654321": 12,
		"jennifer1987": 20, "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa": 15, "monkeymonkeymonkey": 15, "DRAGON!!!!": 25,
	} {
		if got := Bits(password); got > most {
			t.Errorf("%q has %.0f bits, want at most %.0f", password, got, most)
		}
	}
}

func TestRandomTextKeepsMostOfItsBits(t *testing.T) {
	const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		password := make([]byte, 16) // 95 bits
		for i := range password {
			password[i] = letters[random.IntN(len(letters))]
		}
		if got := Bits(string(password)); got < 70 || got > 96 {
			t.Fatalf("%q has %.0f bits", password, got)
		}
	}
}

func FuzzBits(f *testing.F) {
	f.Add("İstanbul\xff2024")
	f.Add(strings.Repeat("ab1", 1<<16))
	f.Fuzz(func(t *testing.T, password string) {
		if got := Bits(password); math.IsNaN(got) || got < 0 || got > 7*longest {
			t.Fatalf("%v bits", got)
		}
	})
}
