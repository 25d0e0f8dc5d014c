package store

import (
	"bytes"
	"os"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
)

func TestTicketsAreWrittenOverTheirFile(t *testing.T) {
	tickets := Marks(t.TempDir()).Tickets(format.DeviceID{1}, crypt.Secret{1}).(Tickets)
	var first os.FileInfo
	for _, size := range []int{3000, 9000, 10, 9000} {
		data := bytes.Repeat([]byte{byte(size)}, size)
		tickets.Save(data)
		file, err := os.Stat(tickets.path)
		if first == nil {
			first = file
		}
		if err != nil || !os.SameFile(first, file) || !bytes.Equal(tickets.Load(), data) {
			t.Fatalf("%d bytes did not come back from the same file: %v", size, err)
		}
	}
	if err := os.Truncate(tickets.path, 4096); err != nil || tickets.Load() != nil {
		t.Fatalf("a torn file was read: %v", err)
	}
}

func FuzzTicketsFile(f *testing.F) {
	f.Add([]byte{})
	f.Add([]byte{255, 255, 255, 255, 0})
	f.Add(append([]byte{0, 0, 0, 64}, make([]byte, 64)...))
	tickets := Marks(f.TempDir()).Tickets(format.DeviceID{1}, crypt.Secret{1}).(Tickets)
	f.Fuzz(func(t *testing.T, file []byte) {
		if err := os.WriteFile(tickets.path, file, 0o600); err != nil || tickets.Load() != nil {
			t.Fatalf("a file that nobody sealed was read: %v", err)
		}
		if tickets.Save([]byte("new")); string(tickets.Load()) != "new" {
			t.Fatal("saving did not mend it")
		}
	})
}
