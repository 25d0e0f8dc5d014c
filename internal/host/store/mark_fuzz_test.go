package store

import (
	"encoding/binary"
	"os"
	"testing"

	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// The checksum is added, since no mutation would get past it.
func FuzzMark(f *testing.F) {
	marks, device := Marks(f.TempDir()), format.DeviceID{1}
	seed, _ := binary.Append(nil, binary.BigEndian, &kv.Mark{Version: kv.MarkVersion, Counter: 1})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		ok(t, os.WriteFile(marks.path(device), binary.BigEndian.AppendUint32(data, checksum.Of(nil, data)), 0o600))
		mark := marks.Read(device)
		ok(t, os.Remove(marks.path(device)))
		if ok(t, marks.Write(device, mark)); marks.Read(device) != mark {
			t.Fatalf("%+v is not read back", mark)
		}
	})
}
