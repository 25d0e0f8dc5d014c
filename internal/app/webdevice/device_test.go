package webdevice

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
)

// These run on files and a virtual clock. /test/browser runs the device in browsers.

const passphrase = `"a test passphrase"`

type answer struct {
	Result json.RawMessage
	Error  struct{ Code, Message string }
}

func (a *answer) Line(line []byte, _ bool) error { return json.Unmarshal(line, a) }
func (*answer) File([]byte) error                { return nil }

type tab struct {
	*testing.T
	*Device
}

func newFolder(t *testing.T) keystead.Options {
	o := keystead.Options{Dir: t.TempDir(), StateDir: t.TempDir(), Network: keystead.Network{TCPOnly: true}, Browser: new(keystead.Browser)}
	ctx := labhook.With(t.Context(), &labhook.Hooks{CheapKDF: true})
	v, _, err := keystead.Create(ctx, o, keystead.Setup{Name: "phone", Passphrase: []byte(strings.Trim(passphrase, `"`))})
	if err != nil || v.Close() != nil {
		t.Fatal(err)
	}
	return o
}

func openTab(t *testing.T, o keystead.Options) tab {
	d := New(labhook.With(t.Context(), &labhook.Hooks{LocalAddrs: labhook.Stationary}), o, false) // A watch on real addresses would stop the clock.
	t.Cleanup(func() { time.Sleep(time.Minute) })                                                 // The vault closes as the context ends, and memory is released later.
	time.Sleep(2 * handOverWait)
	return tab{t, d}
}

// gives makes a call, with the passphrase, and requires an error's code or none.
func (b tab) gives(code, action, input string) string {
	b.Helper()
	var a answer
	b.Answer(context.Background(), action, strings.NewReader(fmt.Sprintf("{\"input\": %s, \"passphrase\": %s}\n", input, passphrase)), &a)
	if a.Error.Code != code {
		b.Fatalf("%s gave %s %+v, want the code %q", action, a.Result, a.Error, code)
	}
	return string(a.Result)
}

func (b tab) is(phase, problem string) {
	b.Helper()
	synctest.Wait()
	if now := b.news.Latest(); now.Phase != phase || !strings.Contains(now.Problem, problem) {
		b.Fatalf("it is %+v, want %s: %s", now, phase, problem)
	}
}

func TestItLocksWhenOnlyThePageHasUsedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := openTab(t, newFolder(t))
		b.gives("locked", "browse", "{}")
		b.gives("passphrase", "unlock", `"wrong"`)
		b.is("locked", "")
		b.gives("", "unlock", passphrase)
		for _, action := range []string{"touch", "touch", "browse"} {
			time.Sleep(autoLock - time.Minute)
			b.is("open", "")
			b.gives("", action, "{}")
		}
		time.Sleep(time.Minute)
		b.is("locked", "")
		b.gives("locked", "remove", "[]") // The passphrase of a guarded call unlocks nothing.
		if status := b.gives("", "overview", "{}"); !strings.Contains(status, `"locked":true`) {
			t.Error(status)
		}
	})
}

func TestAnUnlockKeyWorksUntilItIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := openTab(t, newFolder(t))
		b.gives("locked", "new-unlock-key", "{}")
		b.gives("", "unlock", passphrase)
		key := b.gives("", "new-unlock-key", "{}")
		b.gives("", "lock", "{}")
		b.gives("", "unlock-by-key", key)
		b.is("open", "")
		b.gives("", "remove-unlock-key", "{}")
		b.gives("", "lock", "{}")
		b.gives("passphrase", "unlock-by-key", key)
		b.is("locked", "")
	})
}

func TestASecondTabGetsTheVaultOnlyOnceTheFirstHasYielded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newFolder(t)
		first := openTab(t, o)
		first.gives("", "unlock", passphrase)
		second := openTab(t, o)
		second.is("stopped", "is open in another tab")
		first.holding.Lock() // as during a pairing
		if kept := first.gives("", "yield", "{}"); kept != "true" {
			t.Errorf("a tab that keeps the vault says %s, so the other would break its lock", kept)
		}
		first.holding.Unlock()
		first.gives("", "yield", "{}")
		first.is("stopped", "has been opened in another tab")
		first.gives("closed", "browse", "{}")
		second.gives("", "start", "{}")
		second.is("locked", "")
	})
}
