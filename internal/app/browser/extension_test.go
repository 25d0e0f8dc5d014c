package browser

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnExtensionThatIsListedAsOldIsRefusedAndOneThatIsNotListedIsUnknown(t *testing.T) {
	addon := func(id, version string, active bool) string {
		return fmt.Sprintf(`{"id": %q, "version": %q, "active": %t}`, id, version, active)
	}
	for addons, refused := range map[string]bool{
		addon(firefoxID, "1.8.4", true):    true,
		addon(firefoxID, "1.10.4", true):   true,
		addon(firefoxID, "1.10.4.1", true): false,
		addon(firefoxID, "1.8.11", true):   false,
		addon(firefoxID, "2.0", true):      false,
		addon("another", "1.0", true):      false,
		"cut short":                        false,

		addon(firefoxID, "1.8.4", false) + "," + addon(firefoxID, "1.10.5", true): false, // the store's, over the system's
	} {
		profile := t.TempDir()
		if err := os.WriteFile(filepath.Join(profile, "extensions.json"), []byte(`{"addons": [`+addons+`]}`), 0o600); err != nil {
			t.Fatal(err)
		}
		if unknown, err := checkExtension(profile); (err != nil) != refused || (unknown == nil) != strings.Contains(addons, firefoxID) {
			t.Errorf("%s gave %v, %v", addons, unknown, err)
		}
	}
}

func TestAnExtensionOfUnknownVersionMustHaveBeenApprovedAsSuch(t *testing.T) {
	for _, asSuch := range []bool{false, true} {
		approved, key := Approved{t.TempDir()}, []byte("key")
		if err := approved.add("vault", "firefox", key, asSuch); err != nil {
			t.Fatal(err)
		}
		for _, unknown := range []error{nil, errUnlisted, errUnreadList} {
			h := &host{approved: approved}
			if _, err := h.prove(call{session: new(session), unknown: unknown}, "vault", key); (err == nil) != (asSuch || unknown == nil) {
				t.Errorf("approved as such: %v; version: %v; got %v", asSuch, unknown, err)
			}
		}
	}
}
