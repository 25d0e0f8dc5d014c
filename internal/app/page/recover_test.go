package page

import (
	"testing"

	"keystead.example/keystead"
)

func TestAForgottenPassphraseIsReplacedOnlyAfterAYesToTheMembers(t *testing.T) {
	t.Parallel()
	r := newFolder(t)
	v, paperKey, err := keystead.Create(r.ctx, r.Daemon.Options, keystead.Setup{Name: "laptop", Passphrase: []byte(passphrase)})
	r.ok(err)
	_, err = v.Import([]keystead.Entry{bank}, false)
	r.ok(err)
	r.ok(v.Close())
	r.do("start", object{}, nil)
	const next = "another passphrase"
	for _, yes := range []bool{false, true} {
		running := r.post("recover", object{"name": "laptop", "passphrase": next, "paperKey": paperKey, "keepOthers": true}, "", "")
		asked := r.next(running)
		if asked.Step["roll"] == nil {
			t.Fatalf("it began with %+v", asked)
		}
		r.do("answer", object{"question": asked.Step["question"], "yes": yes}, nil)
		if end := r.next(running); (end.Result != nil) != yes {
			t.Fatalf("after the answer %v: %+v", yes, end)
		}
		if !yes {
			r.do("start", object{}, nil)
			r.fails("passphrase", "unlock", next)
		}
	}
	if r.record("bank").Fields["username"].Text != "ada" {
		t.Error("the record is gone")
	}
	r.fails("passphrase", "unlock", passphrase)
}
