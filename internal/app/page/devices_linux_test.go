package page_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"keystead.example/keystead/lab/rig"
	"keystead.example/keystead/lab/webdriver"
)

func TestWhatThePageSaysOfOtherDevices(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.openLaptop()
		s.each(showNoAllClearBesideASilentDevice, syncWithLocalOnlyEdits, findNewKeysWithNoAlarm, joinByATakenNameAndCancel, exportWithoutAFile, removeWhileAnotherIsAway, syncAlone)
	})
}

// No story can wait three days, so this one gives the page's own script the overview of a device that has.
func showNoAllClearBesideASilentDevice(s *story) {
	s.holds(`(import(new URL("standing.js", document.querySelector("script[type=module]").src)).then((m) => (window.standing = m)), true)`)
	const overview = `{standing: "paired", devices: [{state: "paired"}], warnings: [%s]}`
	s.holds(fmt.Sprintf(`window.standing?.summary(`+overview+`).tone === "good"`, ""))
	s.holds(fmt.Sprintf(`window.standing.summary(`+overview+`).tone === "warning"`, `{kind: "stale"}`))
	const paths = `{standing: "paired", devices: [{state: "paired"}], paths: [{role: "relay", addr: "r", error: "refused"}, {role: "mailbox", addr: "m", %s}]}`
	s.holds(fmt.Sprintf(`window.standing.summary(`+paths+`).tone === "good"`, `up: true`))
	s.holds(fmt.Sprintf(`window.standing.summary(`+paths+`).text === "No server answers"`, `error: "refused"`))
}

func syncWithLocalOnlyEdits(s *story) {
	s.laptop.set("mail", "x")
	s.click("Devices", "Sync now")
	s.read(".toast.alarm")
	s.syncs(s.phone, "Your edits are synced")
	s.holds(`!document.querySelector(".toast")`)
	s.click("Sync now")
	s.sees("Synced.")
}

func findNewKeysWithNoAlarm(s *story) {
	s.click("Devices", "New keys")
	s.sees("What happened to this device's folder?")
	s.click("Cancel")
}

func joinByATakenNameAndCancel(s *story) {
	code := s.invite()
	s.desktop = newMachine(s.T)
	s.openDesktop()
	s.click("Join my vault")
	s.paste("Code", code)
	s.enter("Name of this device", "phone"+webdriver.Tab+passphrase+webdriver.Tab+passphrase+webdriver.Enter)
	s.sees("remove it under Devices")
	s.Show(s.laptopTab)
	s.sees("remove it under Devices")
	s.click("Cancel")

	code = s.invite()
	s.Show(s.desktopTab)
	s.paste("Code", code)
	s.paste("Name of this device", "desktop")
	s.click("Join")
	s.read(".check")
	s.click("Cancel")
	s.sees("You cancelled the pairing")
	s.Show(s.laptopTab)
	s.Type(escape)
	s.dialogCloses()
}

func exportWithoutAFile(s *story) {
	host, owner := newMachine(s.T), newMachine(s.T)
	rig.Background(s.T, exec.Command("keystead-server", "both", "--dir", host.home, "--relay-listen", "127.0.0.1:0", "--mailbox-listen", "127.0.0.1:0", "--advertise", "127.0.0.1", "--quota", "1MiB"))
	webdriver.Until(s.T, func() error { _, err := os.Stat(host.path("servers.json")); return err })
	owner.run("init", "--name", "owner", "--servers", host.path("servers.json"))
	s.desktop = owner.pairs("desktop")
	owner.set(bank, "x")
	owner.run("attach", bank, owner.write("scan", strings.Repeat("x", 5<<20))) // more than the mailbox takes
	owner.sync()
	s.desktop.gets(bank, "x")
	s.reopenDesktop()
	s.click("Tools", "Export")
	s.enter("Password for the file", "outer"+webdriver.Tab+"outer")
	s.givePassphrase()
	s.sees(`"scan" has not reached this device, and is left out`)
	s.click("Save the file")
	s.downloaded("keystead-export.kdbx", "\x03\xd9\xa2\x9a")
	s.Show(s.laptopTab)
}

func removeWhileAnotherIsAway(s *story) {
	s.laptop.set("bank", "first")
	tablet := s.laptop.pairs("a tablet")
	s.phone.gets("bank", "first")
	s.click("Devices")
	s.syncs(s.phone, "Your edits are synced")
	s.click("Remove")
	s.givePassphrase()
	s.click("Close")
	s.sees("Not yet known to phone")
	if shown := s.read(".standing .badge"); shown != "A removal is pending" {
		s.Errorf("while the phone has not heard of the removal, the page says %q", shown)
	}

	tablet.set("bank", "the tablet's")
	tablet.run("bundle", "write", tablet.path("stick"))
	s.phone.run("bundle", "read", tablet.path("stick"))
	s.click("Review")
	s.syncs(s.phone, "Edits by a tablet")
	s.clickIn(".held .side:first-child button", "Show")
	s.holds(`document.querySelector(".revealed")?.textContent === "first"`)
	s.laptop.set("bank", "the laptop's")
	s.holds(`!document.querySelector(".revealed")`)
	s.click("Accept")
	s.sees("beside a value that was saved meanwhile")
	if sides := s.read(".conflict .sides"); !strings.Contains(sides, "a tablet") || !strings.Contains(sides, "laptop") {
		s.Errorf("the conflict does not name both authors: %q", sides)
	}
	s.click("Close")
}

func syncAlone(s *story) {
	_, _ = s.laptop.try("", "devices", "remove", "phone", "--yes") // No other device can confirm it.
	s.click("Devices")
	s.sees("Pair a second one")
	s.click("Sync now")
	s.sees("No other device is paired")
}

func TestPairAgainOutlastsItsAlarm(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.openLaptop()
		_, _ = s.phone.try("", "devices", "remove", "laptop", "--yes") // No other device can confirm it.
		s.syncs(s.phone, "no longer paired")
		s.click("Review")
		s.clickIn(".finding.alarm button", "Dismiss")
		s.click("Dismiss")
		s.dialogCloses()
		s.holds(`!document.querySelector(".finding.alarm")`)
		s.look("unpaired")
		s.click("Pair again")
		s.sees("Pair this device again")
	})
}
