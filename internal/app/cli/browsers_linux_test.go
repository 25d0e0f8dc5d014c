package cli_test

import (
	"strings"
	"testing"

	"keystead.example/keystead"
)

func TestTheCommandTellsOfBrowsersAndRemovesThemWithTheirHost(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	nas := h.pair(h.laptop, "nas", h.now)
	plan, err := h.laptop.PlanRemoval("nas", false)
	h.ok(err)
	h.ok(nas.Close())
	for _, name := range []string{"phone", "tablet"} {
		options, setup := h.device(name, h.now)
		options.Browser = &keystead.Browser{Origin: "https://vault.example", Host: plan.ID, Persistent: func() bool { return name == "phone" }}
		browser := h.pairWith(h.laptop, options, setup)
		h.set(browser, name, "secret")
		h.ok(browser.Close())
	}
	says := func(said string, texts ...string) {
		t.Helper()
		for _, text := range texts {
			if !strings.Contains(said, text) {
				t.Errorf("%q is not in:\n%s", text, said)
			}
		}
	}
	says(h.run("status"), "local-only: 1 edit", "the only other copies of 1 edit are in browsers", "in a browser that may clear it")
	if listed := h.run("ls", "--long"); strings.Count(listed, "copied only to browsers") != 1 {
		t.Error(listed)
	}
	said, _ := h.try("devices", "remove", "phone", "--keep", "tablet", "--yes", "--no-sync")
	says(said, "--keep needs --paper")
	said = h.run("devices", "remove", "nas", "--keep", "tablet", "--yes", "--no-sync")
	if says(said, `"phone" gets its code from "nas"`, `removed "nas"`, `removed "phone"`); strings.Contains(said, `removed "tablet"`) {
		t.Error(said)
	}
	says(h.run("status"), "in a browser that may clear it") // The tablet is still paired.
}
