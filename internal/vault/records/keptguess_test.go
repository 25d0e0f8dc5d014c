package records_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// keptGuess returns a device whose checkpoint guesses that the salvaged password "second" has replaced "concurrent",
// and the author of "second", who has never seen that one.
func keptGuess(t *testing.T) (a, author *recordstest.Device) {
	a, thief := recordstest.PairOf(t)
	b, c := recordstest.NewDevice(t, 3), recordstest.NewDevice(t, 4)
	recordstest.Meet(a, b)
	b.Set("bank", "password", "concurrent")
	thief.Set("bank", "password", "first")
	c.Receive(thief.Batches...)
	c.Set("bank", "password", "second")
	thief.Receive(b.Batches...)
	thief.Purge("bank")
	recordstest.Meet(thief, c)
	c.Compact()
	a.Receive(b.Batches...)
	a.Salvage(c.State, recordstest.Everything, func(o records.Origin) bool { return o.Author == thief.ID || o.Author == c.ID })
	a.Reload()
	a.Want("bank", "password", "concurrent")
	return a, c
}

func TestEditAfterAKeptGuessSparesAValueThatItNeverSaw(t *testing.T) {
	a, c := keptGuess(t)
	c.Set("bank", "password", "third")
	a.Receive(c.Newest())
	for range 3 {
		a.Want("bank", "password", "third")
		recordstest.Equal(t, "the other value is current", recordstest.LiveValues(a.State)[[3]string{"bank", "password", "concurrent"}], true)
		recordstest.Equal(t, "conflicts", recordstest.Must(a.Get("bank")).Conflicts, []string{"password"})
		recordstest.Equal(t, "held", len(a.Held()), 0)
		a.Reload()
	}
}

func TestAPurgeEndsAGuessedValueWheneverItComes(t *testing.T) {
	for edits := range 3 {
		for _, checkpoints := range []bool{false, true} {
			a, c := keptGuess(t)
			for _, value := range []string{"third", "fourth"}[:edits] {
				c.Set("bank", "password", value)
				if a.Receive(c.Newest()); checkpoints {
					a.Reload()
				}
			}
			c.Purge("bank")
			a.Receive(c.Newest())
			a.Reload()
			recordstest.Equal(t, "a password is remembered", recordstest.Remembers(a.State, "concurrent") || recordstest.Remembers(a.State, "second"), false)
		}
	}
}

func TestAcceptingAnEditAfterAKeptGuessSparesAValueThatItNeverSaw(t *testing.T) {
	a, c := keptGuess(t)
	c.Set("bank", "password", "third")
	a.Receive(recordstest.Hold([]records.Batch{c.Newest()}, c.ID, 0)...)
	for _, v := range a.Held() {
		if v.Value == "third" {
			a.Accept(v)
		}
	}
	a.Want("bank", "password", "third")
	recordstest.Equal(t, "the other value is current", recordstest.LiveValues(a.State)[[3]string{"bank", "password", "concurrent"}], true)
}

func TestTrustingGuessesGivesTheDigestOfAnEarlierRelease(t *testing.T) {
	a, c := keptGuess(t)
	c.Set("bank", "password", "third")
	a.Receive(c.Newest())
	recordstest.Equal(t, "there are guesses", a.HasGuesses(), true)
	a.TrustGuesses()
	recordstest.Equal(t, "digest", a.AppliedDigest().String(), "7c5ce5eba94d32cd60489d7a482657ad98396101a182286b78561169ef63f2f8")
}
