package courier

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

func TestAServerThatFallsBehindIsDialledOnlyForAnEdit(t *testing.T) {
	for dials, upload := range [][]wire.Part{nil, {{Data: []byte("an edit")}}} {
		r, s := awake(t)
		r.lose, s.asked = loseAll, &wire.ReadBox{}
		r.Send(s.path, &wire.CheckIn{Upload: upload})
		r.step()
		r.pass(3 * time.Second)
		r.lose = nil
		r.pass(4 * time.Second)
		r.expect(len(s.answers) == 2, "the check-in was not answered")
		r.expectDials(dials)
	}
}

func TestWhatCanWaitStillFallsBackToAConnection(t *testing.T) {
	r, s := awake(t)
	r.lose, s.asked = loseAll, &wire.ReadBox{}
	r.Send(s.path, &wire.CheckIn{})
	r.step()
	r.pass(dialCrowdedAfter + time.Second)
	r.expect(len(s.answers) == 2, "the check-in was not answered")
}
