package mobile

import (
	"errors"
	"testing"
)

type sinkFunc func([]byte) error

func (f sinkFunc) Write(data []byte) error { return f(data) }

func TestNoVaultIsMadeUntilTheAppHasShownItsPaperKey(t *testing.T) {
	o := NewOptions(t.TempDir(), t.TempDir())
	o.ShowPaperKey = sinkFunc(func([]byte) error { return errors.New("the app was closed") })
	if _, err := Create(o, "phone", []byte("passphrase"), nil); err == nil {
		t.Fatal("a vault was made whose key nobody has seen")
	}
	if _, err := Open(o); ErrorCode(err) != "no-vault" {
		t.Fatalf("Open: %v", err)
	}

	var shown string
	o.ShowPaperKey = sinkFunc(func(key []byte) error { shown = string(key); return nil })
	created, err := Create(o, "phone", []byte("passphrase"), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer created.Vault.Close()
	if err := created.Vault.CheckPaperKey(shown); err != nil {
		t.Errorf("the key that was shown: %v", err)
	}
}

func TestAnAppCanListenAndBeAlwaysOn(t *testing.T) {
	if got := (&Options{Listen: ":7445", AlwaysOn: true}).convert(); got.Network.Listen != ":7445" || !got.AlwaysOn {
		t.Errorf("the library is given %+v", got)
	}
}
