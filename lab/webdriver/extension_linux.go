package webdriver

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// install puts an extension where the browser finds it, and returns the arguments that Chromium needs for that.
func (k Kind) install(t *testing.T, profile string, extension []byte) (args []string) {
	files, err := zip.NewReader(bytes.NewReader(extension), int64(len(extension)))
	must(t, err)
	if k == Chromium {
		dir := filepath.Join(filepath.Dir(profile), "extension")
		must(t, os.CopyFS(dir, files))
		return []string{"--load-extension=" + dir}
	}
	var manifest struct {
		Settings struct{ Gecko struct{ ID string } } `json:"browser_specific_settings"`
	}
	text, err := fs.ReadFile(files, "manifest.json")
	must(t, err)
	must(t, json.Unmarshal(text, &manifest))
	must(t, os.Mkdir(filepath.Join(profile, "extensions"), 0o700))
	must(t, os.WriteFile(filepath.Join(profile, "extensions", manifest.Settings.Gecko.ID+".xpi"), extension, 0o600))
	return nil
}

// Context is a tab, a window or a frame.
type Context struct {
	ID       string `json:"context"`
	URL      string
	Children []Context
}

// Find returns the first tab, window or frame whose address has some text.
func (b *Browser) Find(text string) (Context, error) {
	var tree struct{ Contexts []Context }
	if err := b.Call("browsingContext.getTree", Object{}, &tree); err != nil {
		return Context{}, err
	}
	for rest := tree.Contexts; len(rest) > 0; rest = append(rest[1:], rest[0].Children...) {
		if strings.Contains(rest[0].URL, text) {
			return rest[0], nil
		}
	}
	return Context{}, fmt.Errorf("none of %v is at %q", tree.Contexts, text)
}

// Enter waits for Find, and has later calls act there.
func (b *Browser) Enter(text string) (found Context) {
	b.Helper()
	Until(b.T, func() (err error) { found, err = b.Find(text); return err })
	b.tab = found.ID
	return found
}

// RunOffscreen runs a script in the hidden page of Chromium's whose address has some text. BiDi does not list those.
func (b *Browser) RunOffscreen(text, script string) {
	b.Helper()
	var all struct {
		TargetInfos []struct{ TargetID, URL string }
	}
	b.DevTools("Target.getTargets", Object{}, &all)
	for _, target := range all.TargetInfos {
		if strings.Contains(target.URL, text) {
			var attached struct{ SessionID string }
			b.DevTools("Target.attachToTarget", Object{"targetId": target.TargetID, "flatten": true}, &attached)
			must(b.T, b.Call("goog:cdp.sendCommand", Object{"method": "Runtime.evaluate", "params": Object{"expression": script}, "session": attached.SessionID}, nil))
			return
		}
	}
	b.Fatalf("none of %v is at %q", all, text)
}

// AddAuthenticator gives the tab one that passes every check of a fingerprint, and has WebAuthn's PRF.
func (b *Browser) AddAuthenticator() {
	b.Helper()
	if b.Kind == Chromium {
		b.DevTools("WebAuthn.enable", Object{}, nil)
		b.DevTools("WebAuthn.addVirtualAuthenticator", Object{"options": Object{
			"protocol": "ctap2", "transport": "internal", "hasResidentKey": true, "hasUserVerification": true, "isUserVerified": true, "hasPrf": true,
		}}, nil)
		return
	}
	var own struct{ Contexts []Context }
	must(b.T, b.Call("browsingContext.getTree", Object{"moz:scope": "chrome"}, &own))
	defer func(tab string) { b.tab = tab }(b.tab)
	b.tab = own.Contexts[0].ID
	_, err := b.Text(`() => {
		Services.prefs.setBoolPref("security.webauth.webauthn_enable_softtoken", true);
		Services.prefs.setBoolPref("security.webauth.webauthn_enable_usbtoken", false);
		Cc["@mozilla.org/webauthn/service;1"].getService(Ci.nsIWebAuthnService).addVirtualAuthenticator("ctap2_1", "internal", true, true, true, true);
	}`)
	must(b.T, err)
}
