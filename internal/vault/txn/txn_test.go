package txn_test

import (
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
	"keystead.example/keystead/lab/memdisk"
)

var key = []byte("key")

func withStoredKey() (*txn.Tx, *memdisk.Tables) {
	disk := new(memdisk.Tables)
	disk.Apply(kv.Write{Table: kv.Meta, Key: key, Value: []byte("stored")})
	return txn.New(disk), disk
}

// No write here reaches the disk, so "stored" shows that the Tx has let go of it.
func TestAWriteIsReadBackUntilItIsOnDisk(t *testing.T) {
	put := func(tx *txn.Tx) { tx.Put(kv.Meta, key, []byte("new")) }
	remove := func(tx *txn.Tx) { tx.Put(kv.Meta, key, nil) }
	putAnother := func(tx *txn.Tx) { tx.Put(kv.Log, key, []byte("other")) }
	commit := func(tx *txn.Tx) { _, _ = tx.Commit() }
	written := (*txn.Tx).Written
	for _, c := range []struct {
		name  string
		steps []func(*txn.Tx)
		want  string
	}{
		{"another table", []func(*txn.Tx){putAnother}, "stored"},
		{"pending", []func(*txn.Tx){put}, "new"},
		{"deleted", []func(*txn.Tx){put, remove}, ""},
		{"committed", []func(*txn.Tx){put, commit}, "new"},
		{"not committed, so not written", []func(*txn.Tx){put, written}, "new"},
		{"written", []func(*txn.Tx){put, commit, written}, "stored"},
		{"written, as the next Put implies", []func(*txn.Tx){put, commit, putAnother}, "stored"},
	} {
		tx, _ := withStoredKey()
		for _, step := range c.steps {
			step(tx)
		}
		copied, err := tx.Copy(kv.Meta, key)
		for _, got := range [][]byte{tx.Get(kv.Meta, key), tx.Optional(key), copied} {
			if string(got) != c.want || err != nil || tx.Err() != nil {
				t.Errorf("%s: read %q (%v, %v), not %q", c.name, got, err, tx.Err(), c.want)
			}
		}
	}
}

func TestOnlyAKeyThatMustExistFailsTheCommit(t *testing.T) {
	absent := []byte("absent")
	for _, c := range []struct {
		name string
		read func(*txn.Tx)
		want error
	}{
		{"Get", func(tx *txn.Tx) { tx.Get(kv.Meta, absent) }, kv.ErrDamaged},
		{"the first failure", func(tx *txn.Tx) { tx.Get(kv.Meta, absent); tx.Fail(kv.ErrNoVault); tx.Fail(nil) }, kv.ErrDamaged},
		{"Copy", func(tx *txn.Tx) { _, _ = tx.Copy(kv.Meta, absent) }, nil},
		{"Optional", func(tx *txn.Tx) { tx.Optional(absent) }, nil},
		{"Reject", func(tx *txn.Tx) { tx.Reject(kv.ErrDamaged) }, nil},
	} {
		tx, _ := withStoredKey()
		c.read(tx)
		for range 2 {
			if _, err := tx.Commit(); !errors.Is(err, c.want) {
				t.Errorf("%s: got %v, not %v", c.name, err, c.want)
			}
		}
	}
}

func TestCommitHandsOverTheHostsFlagsAndKeepsTheRest(t *testing.T) {
	type outcome struct{ mustWrite, changed, status, scrub, kept bool }
	for flag, want := range map[txn.Flag]outcome{
		txn.State:       {mustWrite: true, kept: true},
		txn.Statement:   {kept: true},
		txn.Roster:      {kept: true},
		txn.Checkpoints: {kept: true},
		txn.Upkeep:      {kept: true},
		txn.Records:     {changed: true},
		txn.Status:      {status: true},
		txn.Scrub:       {scrub: true},
	} {
		tx, _ := withStoredKey()
		tx.MarkIf(true, flag)
		tx.MarkIf(false, ^txn.Flag(0))
		mustWrite := tx.MustWrite()
		b, _ := tx.Commit()
		if got := (outcome{mustWrite, b.Changed, b.StatusChanged, b.Scrub, tx.Has(flag)}); got != want {
			t.Errorf("flag %08b: got %+v, not %+v", flag, got, want)
		}
	}
}

func TestAScanPassesOverPendingDeletionsOnlyWhileAskedTo(t *testing.T) {
	tx, disk := withStoredKey()
	disk.Apply(kv.Write{Table: kv.Meta, Key: []byte("other"), Value: []byte("stays")})
	tx.Put(kv.Meta, key, nil)
	expect := func(want ...string) {
		t.Helper()
		var got []string
		err := tx.Stored().Scan(kv.Meta, func(key, _ []byte) error { got = append(got, string(key)); return nil })
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("got %q (%v), not %q", got, err, want)
		}
	}
	restore := tx.HideDeleted()
	expect("other")
	restore()
	expect("key", "other")
}
