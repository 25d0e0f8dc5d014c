package indexeddb

import (
	"os"
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/wasmtest"
	"keystead.example/keystead/lab/webdriver"
)

func TestInRealBrowsers(t *testing.T) {
	testrun.Long(t)
	site := wasmtest.Serve(t)
	webdriver.InEach(t, func(t *testing.T, kind webdriver.Kind) {
		site.Open(kind.Start(t, wasmtest.NoProxy(t), t.TempDir())).Run("^Test(Suite|A)", nil)
	})
	t.Run("with a small quota", func(t *testing.T) {
		webdriver.InEach(t, func(t *testing.T, kind webdriver.Kind) { withSmallQuota(t, kind, site).Run("^TestFullQuota", nil) })
	})
}

func withSmallQuota(t *testing.T, kind webdriver.Kind, site wasmtest.Site) wasmtest.Tab {
	const quota = 16 << 20
	if kind == webdriver.Firefox {
		home, err := os.MkdirTemp("", "browser") // Not t.TempDir: a killed helper may still be writing.
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { webdriver.Until(t, func() error { return os.RemoveAll(home) }) })
		limit := webdriver.Object{"dom.quotaManager.temporaryStorage.fixedLimit": quota >> 10}
		return site.Open(webdriver.StartFirefox(t, home, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + home}, wasmtest.NoProxy(t), limit))
	}
	tab := site.Open(kind.Start(t, wasmtest.NoProxy(t), t.TempDir()))
	override := webdriver.Object{"method": "Storage.overrideQuotaForOrigin", "params": webdriver.Object{"origin": site.Origin(), "quotaSize": quota}}
	var session struct{ Session string }
	var tree struct{ Contexts []struct{ Context string } }
	if err := tab.Call("browsingContext.getTree", webdriver.Object{}, &tree); err != nil {
		t.Fatal(err)
	}
	if err := tab.Call("goog:cdp.getSession", webdriver.Object{"context": tree.Contexts[0].Context}, &session); err != nil {
		t.Fatal(err)
	}
	override["session"] = session.Session
	if err := tab.Call("goog:cdp.sendCommand", override, nil); err != nil {
		t.Fatal(err)
	}
	return tab
}
