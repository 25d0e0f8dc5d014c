package browser

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/testrun"
)

const (
	bank    = "https://bank.example/login"
	totpKey = "JBSWY3DPEHPK3PXP"
)

var bankLogin = set{"url": "bank.example", "username": "ada", "password": "hunter2", "totp": totpKey}

func (x *extension) wantAllRefused(uuid string, code int) {
	x.Helper()
	for action := range actions {
		x.want(x.ask(action, fields{"url": bank, "uuid": uuid, "password": "x", "groupName": "g", "keys": []fields{{"key": x.key}}}), code)
	}
	x.want(x.ask("test-associate", fields{"key": x.key}), code)
}

func TestOnlyAnApprovedBrowserIsServed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.put("bank", bankLogin)
	approved := r.approved()
	uuid := approved.logins(bank)[0].UUID

	x := r.connect()
	x.untilOpen()
	x.wantAllRefused(uuid, 8)
	nonce := x.post("associate", fields{"idKey": x.key})
	x.want(x.ask("get-databasehash", fields{}), 0) // is answered while the owner is asked
	x.wantAllRefused(uuid, 8)
	r.decide(false)
	x.want(x.receive(nonce), 6)
	x.wantAllRefused(uuid, 8)

	// A key is needed with each lookup, and again after each swap of keys.
	approved.want(approved.ask("get-logins", fields{"url": bank, "keys": []fields{{"key": x.key}, {}}}), 8)
	approved.logins(bank)
	approved.swapKeys()
	approved.want(approved.ask("get-totp", fields{"uuid": uuid}), 8)
}

func TestAnApprovalLastsUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.put("bank", bankLogin)
	first := r.approved()
	first.want(first.ask("generate-password", fields{}), 0) // with no test of the key first
	list := Approved{r.cfg.Options.Dir}
	stored, err := os.ReadFile(list.file())
	if r.ok(err); bytes.Contains(stored, []byte(base64.StdEncoding.EncodeToString(first.key))) {
		t.Error("the browser's key is stored")
	}

	x := r.connect()
	x.key = first.key
	x.untilOpen()
	known := x.want(x.ask("test-associate", fields{"key": x.key}), 0)
	if known.Hash == "" || known.Hash != first.ask("get-databasehash", fields{}).Hash {
		t.Errorf("the vault's hash has changed to %q", known.Hash)
	}
	uuid := x.logins(bank)[0].UUID
	r.ok(list.Revoke(known.ID))
	x.want(x.ask("get-totp", fields{"uuid": uuid}), 8)
	x.notice("database-locked") // so that its tabs forget
	x.wantAllRefused(uuid, 8)
	if err := list.Revoke(known.ID); !errors.Is(err, keystead.ErrNotFound) {
		t.Errorf("revoking it again gave %v", err)
	}
}

func TestAnApprovalIsForOneVault(t *testing.T) {
	t.Parallel()
	first, second := newRig(t), newRig(t)
	second.put("bank", bankLogin)
	key := first.approved().key
	first.ok(os.Rename(Approved{first.cfg.Options.Dir}.file(), Approved{second.cfg.Options.Dir}.file()))
	x := second.connect()
	x.key = key
	x.untilOpen()
	x.wantAllRefused("", 8)
}

func TestTwoClicksOnConnectNeedOneApproval(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	x := r.connect()
	x.untilOpen()
	first, second := x.post("associate", fields{"idKey": random(32)}), x.post("associate", fields{"idKey": x.key})
	x.untilOpen()
	r.decide(true)
	x.want(x.receive(first), 0)
	x.want(x.receive(second), 0)
	x.want(x.ask("test-associate", fields{"key": x.key}), 0)
}

func TestABrowserThatClosesWithdrawsItsRequest(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	x := r.connect()
	x.untilOpen()
	x.post("associate", fields{"idKey": x.key})
	r.until("it waits", func() bool { return len(do(r, daemon.Approvals, ops.None{})) == 1 })
	r.ok(x.in.Close())
	r.ok(<-x.ended)
	r.until("it has gone", func() bool { return len(do(r, daemon.Approvals, ops.None{})) == 0 })
}

func TestNothingIsServedAfterALock(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.put("bank", bankLogin)
	x := r.approved()
	uuid := x.logins(bank)[0].UUID
	for _, step := range []struct{ lock, unlock func() }{
		{func() { do(r, daemon.Lock, ops.None{}) }, func() { r.unlock(0) }},
		{func() { x.want(x.ask("lock-database", fields{}), 0) }, func() { r.unlock(0) }},
		{r.stop, r.start}, // The host has the passphrase within reach, and could open the vault itself.
	} {
		step.lock()
		x.want(x.lookUp(bank), 1)
		x.want(x.ask("get-totp", fields{"uuid": uuid}), 1)
		x.want(x.save(uuid, bank, "ada", "new"), 1)
		x.notice("database-locked")
		x.want(x.ask("get-databasehash", fields{}), 1)
		step.unlock()
		x.notice("database-unlocked")
		x.logins(bank)
	}
}

func TestALoginThatWasReadBeforeALockIsKeptBack(t *testing.T) {
	var out bytes.Buffer
	h := &host{out: &out, session: &session{sealer: new(sealer)}}
	lookup := call{request{Action: "get-logins"}, envelope{Nonce: make([]byte, nonceSize)}, h.session, nil}
	before := h.locks
	h.adopt(state{closed: errLocked})
	if h.deliver(lookup, fields{}, nil, before); !strings.Contains(out.String(), `"errorCode":1}`) {
		t.Errorf("the host sent %q", &out)
	}
}

func TestLookupsThatFillNothingDoNotPutOffAutoLock(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.put("shop", set{"url": "www.shop.example", "password": "p"})
	r.put("bank", bankLogin)
	x := r.approved()
	given := x.logins(bank)[0].UUID
	r.put("bank", set{"url": "elsewhere.example"})
	r.unlock(time.Second)
	r.until("the vault locks", func() bool {
		x.lookUp("https://shop.example")
		x.ask("get-totp", fields{"uuid": given}) // It is looked up again, and has left the site.
		x.ask("get-totp", fields{"uuid": "unknown"})
		x.ask("get-database-groups", fields{})
		return x.lookUp("https://unknown.example").ErrorCode == 1
	})
	x.notice("database-locked")
}

func TestFillingPutsOffAutoLock(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	const autoLock = 5 * time.Second
	r := newRig(t)
	r.put("bank", bankLogin)
	x := r.approved()
	used := time.Now()
	r.unlock(autoLock)
	for end := time.Now().Add(autoLock + time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		asked := time.Now()
		reply := x.lookUp(bank)
		if time.Since(used) >= autoLock { // The machine has stalled for so long that a lock would be right.
			r.unlock(autoLock)
			end = time.Now().Add(autoLock + time.Second)
		} else {
			x.want(reply, 0)
		}
		used = asked
	}
	x.notice("database-locked")
}

func TestTheHostEndsWhenKeysteadIsUpgraded(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	old := r.approved()

	r.cfg.Options.Version = "the next release"
	fresh := r.connect() // beside the old daemon, where ending would not help
	r.until("it names the cause", func() bool { return strings.Contains(fresh.ask("get-databasehash", fields{}).Error, "restart") })
	r.stop()
	r.start()
	if err := <-old.ended; !errors.Is(err, daemon.ErrVersion) {
		t.Errorf("the old host ended with %v", err)
	}
	fresh.notice("database-unlocked")
}

func TestTheHostOutlastsWhatItCannotRead(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	x := r.approved()
	nonce := base64.StdEncoding.EncodeToString(random(24))
	for body, code := range map[string]int{
		"": 4, "{": 4, "[]": 4, strings.Repeat(" ", maxMessage+1): 4,
		`{"action":"get-logins","nonce":"AAAA"}`:                                 4,
		`{"action":"get-logins","message":"AAAA","nonce":"` + nonce + `"}`:       4,
		`{"action":"change-public-keys","publicKey":"","nonce":"` + nonce + `"}`: 9,
	} {
		_, err := x.in.Write(append(binary.NativeEndian.AppendUint32(nil, uint32(len(body))), body...))
		r.ok(err)
		if m := x.want(x.next(x.replies), code); strings.Contains(body, "action") && m.Action == "" {
			t.Errorf("the extension cannot tell that %+v answers %s", m, body)
		}
	}
	x.want(x.ask("request-autotype", fields{}), 12)
	x.want(x.ask("associate", fields{}), 9)
	x.want(x.ask("generate-password", fields{}), 0)
}

func TestNoSecretReachesTheLogOrAnError(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	x := r.approved()
	x.want(x.save("", "https://ada:SECRET@bank.example/?token=SECRET", "ada", "SECRET"), 0)
	uuid := x.logins("https://bank.example/SECRET")[0].UUID
	said := x.want(x.save(uuid, bank, "ada", strings.Repeat("SECRET", 50_000)), 6).Error +
		x.want(x.save("", "SECRET@SECRET", "ada", "SECRET"), 6).Error +
		x.want(x.ask("set-login", fields{"password": []string{"SECRET"}}), 4).Error
	r.stop()
	if said += string(r.log.text); strings.Contains(said, "SECRET") || !strings.Contains(said, "waits for approval") {
		t.Errorf("errors and log: %.2000s", said)
	}
}
