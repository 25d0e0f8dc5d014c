package mailload

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/testrun"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "mailbox" {
		os.Exit(servercmd.Main())
	}
	os.Exit(m.Run())
}

func TestASmallLoadOnARealProcess(t *testing.T) {
	testrun.Long(t)
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	var out, log bytes.Buffer
	o := options{dir: t.TempDir(), boxes: 20, watchers: 30, concurrency: 8, rate: 200, wakeRate: 50, duration: 400 * time.Millisecond}
	for _, o.readers = range []int{0, 20} {
		if err := run(t.Context(), o, []string{os.Args[0], "mailbox"}, &out, &log); err != nil {
			t.Fatal(err, "\n", &log)
		}
	}
	var phases []string
	for lines := json.NewDecoder(&out); lines.More(); {
		var r result
		if err := lines.Decode(&r); err != nil {
			t.Fatal(err)
		}
		if r.CheckIns > 0 {
			phases = append(phases, r.Phase)
		}
	}
	if !slices.Equal(phases, []string{"saturated", "paced", "wake", "empty", "one-edit", "recent", "deposit"}) {
		t.Fatalf("timed phases: %v", phases)
	}
}

func TestWrongAnswersAreCaught(t *testing.T) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*wire.CheckedIn){
		"":          func(*wire.CheckedIn) {},
		"signature": func(r *wire.CheckedIn) { r.Receipt.Sig[0]++ },
		"counter":   func(r *wire.CheckedIn) { r.Receipt.Marks[0].Counter--; r.Receipt.Sign(key) },
		"head":      func(r *wire.CheckedIn) { r.Slots[0].Head = nil },
		"slot":      func(r *wire.CheckedIn) { r.Slots = r.Slots[1:] },
	} {
		boxes, err := mailbox.NewBoxes(&mailbox.MemStore{}, key, rand.Reader, 0)
		if err != nil {
			t.Fatal(err)
		}
		var b box
		b.init(0)
		for slot := range slotsPerBox {
			boxes.CheckIn(time.Now(), b.name(), &wire.CheckIn{Slot: wire.NewSlot(b.key(slot), b.name(), 1, b.head(slot, 1))}, mailbox.Ample())
		}
		for slot := range 2 {
			err = b.checkIn(slot, wire.Key(public), func(c *wire.CheckIn) (wire.Message, error) {
				reply := boxes.CheckIn(time.Now(), b.name(), c, mailbox.Ample()).Reply.(*wire.CheckedIn)
				if slot == 1 {
					spoil(reply)
				}
				return reply, nil
			})
		}
		if (err != nil) != (name != "") {
			t.Errorf("with a wrong %q: %v", name, err)
		}
	}
}
