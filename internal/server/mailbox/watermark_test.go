package mailbox

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestDamageToTheLogIsNoticedIfItCostsADeposit(t *testing.T) {
	flip := func(data []byte, at int) []byte { data[at] ^= 1; return data }
	for name, c := range map[string]struct {
		file   string
		damage func([]byte) []byte
		lost   bool
	}{
		"a bit in the middle":     {"*.log", func(log []byte) []byte { return flip(log, len(log)/2) }, true},
		"a bit of the last write": {"*.log", func(log []byte) []byte { return flip(log, len(log)-100) }, true},
		"a log cut short":         {"*.log", func(log []byte) []byte { return log[:len(log)/2] }, true},
		"a torn write after all":  {"*.log", func(log []byte) []byte { return append(log, 1, 2, 3) }, false},
		"a bit of the watermark":  {watermarkFile, func(mark []byte) []byte { return flip(mark, 2) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			config := Config{Dir: t.TempDir(), Key: serverKey}
			s, err := Open(config)
			must(t, err)
			for counter := range uint64(3) {
				accepted(t, s.Serve(client{box: testBox}, deposit(testBox, 1, counter+1, 500)))
			}
			must(t, s.Close())
			files, _ := filepath.Glob(filepath.Join(s.dir, c.file))
			for _, file := range files {
				data, err := os.ReadFile(file)
				must(t, err)
				must(t, os.WriteFile(file, c.damage(data), 0o600))
			}
			s, err = Open(config)
			must(t, err)
			if must(t, s.Close()); s.resets.Load() > 0 != c.lost {
				t.Errorf("the store was set aside %d times", s.resets.Load())
			}
		})
	}
}

func FuzzWatermark(f *testing.F) {
	f.Add(encodeWatermark(77))
	f.Fuzz(func(t *testing.T, data []byte) {
		if next := decodeWatermark(data); next != 0 && !bytes.Equal(encodeWatermark(next), data) {
			t.Errorf("%x is read as %d", data, next)
		}
	})
}
