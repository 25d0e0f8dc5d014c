package startup

import (
	"crypto/rand"
	"runtime"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
)

// Room that the hashing did not then use would double the memory that an unlock needs.
func TestHashingUsesTheRoomMadeForIt(t *testing.T) {
	author := crypt.NewAuthor(crypt.NewSecret(rand.Reader))
	var before, after runtime.MemStats
	runtime.GC()
	makeRoom(crypt.DefaultCost)
	runtime.ReadMemStats(&before)
	author.Wrap(rand.Reader, []byte("passphrase"), crypt.DefaultCost)
	runtime.ReadMemStats(&after)
	if grown := int64(after.HeapSys) - int64(before.HeapSys); grown > 16<<20 {
		t.Errorf("the heap grew by %d MiB", grown>>20)
	}
}
