package cli_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
)

func TestGitKeepsTheOwnersNewTokenAfterAPurgeOfItsHistory(t *testing.T) {
	t.Parallel()
	term := startTerminal(t, t.TempDir(), withVault+`set -e
		helper() { printf 'protocol=https\nhost=one.example\n%s\n' "$2" | keystead git-credential $1; }
		helper store password=old
		echo old | keystead add work --url https://one.example
		echo new | keystead set work
		[ "$(helper get)" = password=new ]
		keystead purge --history --yes work || keystead rm git/one.example
		keystead purge --history --yes work
		helper get
		echo ended`)
	term.expect("ended")
	if !strings.Contains(term.text(), "password=new") {
		t.Error("git gets its copy of the replaced token")
	}
}

func TestGitKeepsTheOwnersNewTokenAfterAnAppPurgesItsHistory(t *testing.T) {
	t.Parallel()
	gitsAnswer := func(purge bool) string {
		h := newHousehold(t)
		git := func(action, line string) string {
			h.ok(h.laptop.Close())
			term := startTerminal(t, h.home, `export KEYSTEAD_DIR=laptop KEYSTEAD_PASSPHRASE_FILE=passphrase XDG_STATE_HOME=$HOME
				printf 'protocol=https\nhost=one.example\n`+line+`\n' | keystead git-credential `+action+`; echo ended`)
			term.expect("ended")
			return term.text()
		}
		git("store", "password=old")
		options, setup := h.device("laptop", h.now)
		var err error
		h.laptop, err = keystead.Open(h.ctx, options)
		h.ok(err)
		h.ok(h.laptop.Unlock(setup.Passphrase))
		_, err = h.laptop.Put(keystead.Change{Path: "work", Set: map[string]string{"url": "https://one.example", "password": "old"}})
		h.ok(err)
		h.putAt(time.Minute, "work", "new")
		if purge {
			r, err := h.laptop.Get("work")
			h.ok(err)
			if _, err = h.laptop.PurgeHistory(r.Version); !errors.Is(err, keystead.ErrInvalid) {
				t.Errorf("beside git's copy, the purge gives %v", err)
			}
		}
		return git("get", "")
	}
	if said := gitsAnswer(false); !strings.Contains(said, "password=new") {
		t.Fatalf("with no purge, git gets:\n%s", said)
	}
	if !strings.Contains(gitsAnswer(true), "password=new") {
		t.Error("git gets its copy of the replaced token")
	}
}
