package records

import "testing"

// keptGuess returns a device whose checkpoint guesses that the salvaged password "second" has replaced "concurrent",
// and the author of "second", who has never seen that one.
func keptGuess(t *testing.T) (a, author *device) {
	a, thief := pairOf(t)
	b, c := newDevice(t, 3), newDevice(t, 4)
	meet(a, b)
	b.set("bank", "password", "concurrent")
	thief.set("bank", "password", "first")
	c.receive(thief.batches...)
	c.set("bank", "password", "second")
	thief.receive(b.batches...)
	thief.purge("bank")
	meet(thief, c)
	c.compact()
	a.receive(b.batches...)
	a.Salvage(c.State, everything, func(o Origin) bool { return o.Author == thief.id || o.Author == c.id })
	a.reload()
	a.want("bank", "password", "concurrent")
	return a, c
}

// reload passes the records through a snapshot.
func (d *device) reload() {
	snapshot, _ := d.Snapshot()
	d.State = load(d.t, nil, Base{Snapshot: snapshot})
}

func (d *device) newest() Batch { return d.batches[len(d.batches)-1] }

func TestEditAfterAKeptGuessSparesAValueThatItNeverSaw(t *testing.T) {
	a, c := keptGuess(t)
	c.set("bank", "password", "third")
	a.receive(c.newest())
	for range 3 {
		a.want("bank", "password", "third")
		equal(t, "the other value is current", liveValues(a.State)[[3]string{"bank", "password", "concurrent"}], true)
		equal(t, "conflicts", must(a.Get("bank")).Conflicts, []string{"password"})
		equal(t, "held", len(a.Held()), 0)
		a.reload()
	}
}

func TestAPurgeEndsAGuessedValueWheneverItComes(t *testing.T) {
	for edits := range 3 {
		for _, checkpoints := range []bool{false, true} {
			a, c := keptGuess(t)
			for _, value := range []string{"third", "fourth"}[:edits] {
				c.set("bank", "password", value)
				if a.receive(c.newest()); checkpoints {
					a.reload()
				}
			}
			c.purge("bank")
			a.receive(c.newest())
			a.reload()
			equal(t, "a password is remembered", remembers(a.State, "concurrent") || remembers(a.State, "second"), false)
		}
	}
}

func TestAcceptingAnEditAfterAKeptGuessSparesAValueThatItNeverSaw(t *testing.T) {
	a, c := keptGuess(t)
	c.set("bank", "password", "third")
	a.receive(hold([]Batch{c.newest()}, c.id, 0)...)
	for _, v := range a.Held() {
		if v.Value == "third" {
			a.accept(v)
		}
	}
	a.want("bank", "password", "third")
	equal(t, "the other value is current", liveValues(a.State)[[3]string{"bank", "password", "concurrent"}], true)
}

func TestTrustingGuessesGivesTheDigestOfAnEarlierRelease(t *testing.T) {
	a, c := keptGuess(t)
	c.set("bank", "password", "third")
	a.receive(c.newest())
	equal(t, "there are guesses", a.HasGuesses(), true)
	a.TrustGuesses()
	equal(t, "digest", a.AppliedDigest().String(), "7c5ce5eba94d32cd60489d7a482657ad98396101a182286b78561169ef63f2f8")
}
