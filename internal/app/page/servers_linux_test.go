package page_test

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestChangingAndLosingTheServers(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.openLaptop()
		s.each(goBackFromAnEmptyServerList, syncWhileTheServersAreDown)
	})
}

func (m machine) hasServers(want bool) {
	m.Helper()
	if list, err := m.try("", "servers"); err != nil || strings.Contains(list, `"addr"`) != want {
		m.Fatalf("the server list is %q (%v); want servers in it: %v", list, err, want)
	}
}

// carryTo leaves it to the caller to look for its effect, as sync does.
func (m machine) carryTo(other machine) {
	m.Helper()
	stick := filepath.Join(m.TempDir(), "stick")
	m.run("bundle", "write", stick)
	_, _ = other.try("", "bundle", "read", stick)
}

func goBackFromAnEmptyServerList(s *story) {
	s.click("Tools", "Change servers")
	s.choose("Server list", s.laptop.write("empty.json", `{"version": 1, "serial": 99999999999999, "relays": [], "mailboxes": []}`))
	s.click("Continue")
	s.sees("names no server")
	s.sees("Dropped")
	s.look("servers")
	s.laptop.hasServers(true)
	s.givePassphrase()
	s.sees("The vault uses that list now")
	s.laptop.hasServers(false)

	s.click("Change servers", "Go back to the last list")
	s.sees("Added")
	s.givePassphrase()
	s.dialogCloses()
	s.laptop.hasServers(true)
	s.laptop.set("bank", "through the old servers")
	s.phone.gets("bank", "through the old servers")
}

func syncWhileTheServersAreDown(s *story) {
	s.serving.Stop()
	s.laptop.set("mail", "x")
	s.click("Devices", "Sync now")
	s.read(".toast.alarm")
	s.look("unreached")
	if shown := s.read("body"); strings.Contains(shown, "dial tcp") || strings.Contains(shown, "1 of 1") {
		s.Errorf("the page speaks as a log does: %q", shown)
	}
	// A bundle stands for the servers' return, since another program may have taken their ports by now.
	s.laptop.carryTo(s.phone)
	s.phone.carryTo(s.laptop)
	s.sees("No server answers") // No edit is local-only now, but nothing says that the others have none.
	s.holds(`!document.querySelector(".toast")`)
}
