package exporter

import (
	"maps"
	"testing"
	"time"

	kp "github.com/tobischo/gokeepasslib/v3"
)

func TestAnAddressAfterAGapIsWhereKeePassLooksForIt(t *testing.T) {
	fields := map[string]string{"url3": "https://shop.example", "url12": "https://bank.example"}
	entry, back := version(kp.NewUUID(), "login", fields, time.Time{}, time.Time{}), map[string]string{}
	for _, key := range []string{"KP2A_URL_2", "KP2A_URL_11"} {
		back[KDBXAddressField(key)] = entry.GetContent(key)
	}
	if !maps.Equal(back, fields) {
		t.Errorf("the entry has %v", back)
	}
}
