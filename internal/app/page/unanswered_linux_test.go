package page_test

import (
	"fmt"
	"testing"
)

// loseTheAnswer lets the next call of an action do its work, and then breaks its connection.
func (s *story) loseTheAnswer(action string) {
	s.holds(fmt.Sprintf(`(send => (window.fetch = async (to, how) => {
		if (to !== %q) return send(to, how);
		window.fetch = send;
		await (await send(to, how)).text();
		throw new TypeError("cut");
	}, true))(fetch)`, "/api/"+action))
}

func TestWorkWhoseAnswerIsLostIsNotDenied(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.openBank()
		// A change of screen closes the dialog, and the word must outlast that.
		outlastsALock := func(said string) {
			s.Helper()
			s.sees(said)
			// A call that is on its way at the lock fails, and says so.
			s.holds(`import("./controls.js").then(({report}) => (report(new Error("it is locked")), true))`)
			s.laptop.run("lock")
			s.sees("Unlock your vault")
			s.sees(said)
			s.seesNo("was not saved")
			s.click("Close")
			s.givePassphrase()
			s.sees("Records")
		}

		s.click("Edit")
		s.enter("Password", "stored")
		s.loseTheAnswer("save")
		s.click("Save")
		outlastsALock("may have been saved")
		s.laptop.prints("stored", "get", "bank")

		s.find("bank", "bank")
		s.loseTheAnswer("delete-version")
		s.click("Delete")
		outlastsALock("may have been moved to the trash")

		s.click("Tools", "Import")
		s.choose("File", s.laptop.write("logins.csv", "name,url,username,password\nshop,https://shop.example/,ann,imported\n"))
		s.click("Continue")
		s.sees("1 record to add")
		s.loseTheAnswer("import")
		s.click("Import")
		outlastsALock("may have been imported")
		s.laptop.prints("imported", "get", "shop")

		s.click("Devices", "Remove")
		s.loseTheAnswer("remove")
		s.givePassphrase()
		outlastsALock("may have been removed")
	})
}
