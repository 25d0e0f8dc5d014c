package direct

import "testing"

func TestForgedSignalsAreToldEvenWithDirectLinksOff(t *testing.T) {
	e := New(Config{NoPunching: true})
	defer e.Abort()
	current, earlier := [32]byte{1}, [32]byte{2}
	e.Meet(current, earlier)
	altered := signal{}.packet(newKey(current), 0)
	altered.Data[len(altered.Data)-1] ^= 1
	if !e.Forged(altered) || !e.Forged(signal{}.packet(newKey([32]byte{3}), 0)) {
		t.Error("a forgery passed")
	}
	if e.Forged(signal{}.packet(newKey(current), 0)) || e.Forged(signal{}.packet(newKey(earlier), 0)) {
		t.Error("a peer's signal is called forged")
	}
}
