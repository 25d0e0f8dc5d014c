package browser

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAnExtensionThatIsListedAsOldIsRefused(t *testing.T) {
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
		if err := checkExtension(profile); (err != nil) != refused {
			t.Errorf("%s gave %v", addons, err)
		}
	}
}
