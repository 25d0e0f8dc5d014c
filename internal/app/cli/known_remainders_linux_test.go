package cli_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
)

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
			_, err = h.laptop.PurgeHistory(r.Version)
			h.ok(err)
		}
		return git("get", "")
	}
	if said := gitsAnswer(false); !strings.Contains(said, "password=new") {
		t.Fatalf("with no purge, git gets:\n%s", said)
	}
	var wrong error
	if strings.Contains(gitsAnswer(true), "password=old") {
		wrong = errors.New("git gets its copy of the replaced token")
	}
	knownbug.Shows(t, "a-purged-history-gives-git-its-old-copy", wrong)
}
