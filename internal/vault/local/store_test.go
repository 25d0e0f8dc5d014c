package local

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/lab/memdisk"
)

func TestATimeInTheFutureIsNeitherLongAgoNorRecent(t *testing.T) {
	st := &Store{Wall: 1_800_000_000_000}
	if ahead := st.Wall + 1; st.Since(ahead) != 0 || st.Recent(ahead) {
		t.Errorf("since: %v, recent: %v", st.Since(ahead), st.Recent(ahead))
	}
	if st.Since(-1<<60) < 365*Day {
		t.Errorf("the distant past is %v ago", st.Since(-1<<60))
	}
}

func TestAScanGivesEveryRevisionInOrderAndStopsAtDamage(t *testing.T) {
	const count = 5000 // more than two batches
	disk := new(memdisk.Tables)
	for pos := uint64(1); pos <= count; pos++ {
		h := format.Header{Kind: format.Edit, Author: format.DeviceID{1}, Seq: 1, Time: int64(pos), Parents: []format.Ref{{Author: format.DeviceID{2}, Seq: 1}}}
		rev := format.NewRevision(format.Hash{}, h, []byte("body"), func(format.Hash) (none format.Signature) { return none })
		disk.Apply(kv.Write{Table: kv.Log, Key: kv.PosKey(pos), Value: format.Encode(&Entry{Signed: rev.Raw})})
	}
	disk.Apply(kv.Write{Table: kv.Log, Key: kv.PosKey(count + 1), Value: []byte("rubbish")})
	var last uint64
	err := New(disk).Scan(kv.Log, func(pos uint64, _ *Entry, rev *format.Revision) error {
		if last++; pos != last || rev.Time != int64(pos) {
			t.Fatalf("revision %d came at position %d, as number %d", rev.Time, pos, last)
		}
		return nil
	})
	if last != count || !errors.Is(err, kv.ErrDamaged) {
		t.Errorf("it stopped after %d, with %v", last, err)
	}
}
