package page_test

import (
	"fmt"
	"strings"

	"keystead.example/keystead/lab/webdriver"
)

// These steps use the page at a phone's size.

const listShows = `!!document.querySelector(".list")?.checkVisibility()`

const movedIn = `{"encrypted": false, "folders": [{"id": "f", "name": "Money"}], "items": [
	{"type": 1, "name": "Tax office", "folderId": "f", "login": {"username": "ada", "password": "due in May", "uris": [{"uri": "https://tax.example/login"}]}},
	{"type": 3, "name": "Everyday", "folderId": "f", "card": {"cardholderName": "Ada King", "brand": "Visa", "number": "4111111111111111", "expMonth": "7", "expYear": "2029", "code": "987"}},
	{"type": 4, "name": "At home", "identity": {"firstName": "Ada", "lastName": "King", "city": "Ockham", "passportNumber": "P5550001"}},
	{"type": 2, "name": "Boiler", "notes": "Behind the stairs"}]}`

func onAPhone(s *story) {
	s.laptop.run("import", s.laptop.write("moved-in.json", movedIn))
	s.Resize(390, 844)
	s.click("Records")
	s.holds(listShows)
}

// lookOnThePhone is look, and keeps the phone's size.
func (s *story) lookOnThePhone(name string) {
	s.Helper()
	s.look(name)
	s.Resize(390, 844)
}

func (s *story) back() { s.holds("(history.back(), true)") }

func (s *story) tapRow(name string) {
	s.Helper()
	s.clickIn(".item .title", name)
	s.paneShows(name)
}

func (s *story) clipboardHas(want string) {
	s.Helper()
	s.holds(fmt.Sprintf(`navigator.clipboard.readText().then(text => text === %q)`, want))
}

// fieldsAre compares the labels and values of the open record.
func (s *story) fieldsAre(want string) {
	s.Helper()
	s.until("the fields", func() error {
		return s.Is(`[...document.querySelectorAll(".record .line")].map(e => e.firstChild.textContent + ": " + e.querySelector(".text").textContent).join("; ")`, want)
	})
}

// hollowDotShows is true if a row's mark for "copied only to browsers" has some line or fill that is not of the card's colour.
const hollowDotShows = `(() => {
	const dot = document.querySelector(".item").appendChild(Object.assign(document.createElement("span"), {className: "dot hollow"}));
	dot.style.color = "var(--card)";
	const {color: card, borderTopColor, backgroundColor, boxShadow} = getComputedStyle(dot);
	dot.remove();
	return [borderTopColor, backgroundColor, boxShadow].some(paint => !paint.startsWith(card) && !["none", "rgba(0, 0, 0, 0)"].includes(paint));
})()`

func copyAPasswordFromTheList(s *story) {
	s.lookOnThePhone("list")
	s.holds(hollowDotShows)
	s.click("Copy the password of Tax office")
	s.clipboardHas("due in May")
	s.holds(listShows)
	s.seesNo("due in May")
}

// coveredButtons is an expression for the buttons that a long message overlaps, even when they are scrolled into view.
const coveredButtons = `import("./controls.js").then(async ({ toast }) => {
	const message = toast("A long message, which takes several lines on a phone. ".repeat(3), "warning");
	for (const _ of "12") await new Promise(requestAnimationFrame);
	return [...(document.querySelector("dialog") ?? document).querySelectorAll("button")].filter(e => {
		e.scrollIntoView({ block: "nearest" });
		const [b, m] = [e, message].map(x => x.getBoundingClientRect());
		return !message.contains(e) && b.height && b.bottom > m.top + 1 && b.top < m.bottom - 1;
	}).map(e => e.textContent).join();
})`

func reachEveryButtonBesideAMessage(s *story) {
	nothingIsCovered := func(screen string) {
		s.Helper()
		s.until("no button is covered in "+screen, func() error { return s.Is(coveredButtons, "") })
		s.lookOnThePhone("message-in-" + screen)
		s.clickIn(".toast button", "Close")
	}
	nothingIsCovered("list")
	s.tapRow("Tax office")
	nothingIsCovered("record")
	s.click("Edit")
	nothingIsCovered("editor")
	s.click("Cancel", "Rename")
	nothingIsCovered("dialog")
	s.click("Cancel", "Back")
	s.holds(listShows)
}

func goBackStepByStep(s *story) {
	s.clickIn("#search", "")
	s.Type("tax")
	s.rowsAre("Money/Tax office")
	s.tapRow("Tax office")
	s.holds("!" + listShows + ` && document.activeElement.matches(".record")`)
	s.holds(`document.querySelector(".record a").href === "https://tax.example/"`)
	s.click("Edit")
	s.enter("Password", "typed")
	s.back()
	s.sees("Use the buttons here")
	s.boxHas("Password", "typed")
	s.click("Cancel", "Rename")
	s.back()
	s.dialogCloses()
	s.click("Devices")
	s.back()
	s.paneShows("Tax office")
	s.back()
	s.holds(listShows + ` && document.activeElement.value === "Money/Tax office"`)
	s.rowsAre("Money/Tax office")
	s.back()
	s.sees("Boiler")
	s.holds(`document.getElementById("search").value === "" && !history.state`)
}

func getBackFromAnErasedRecord(s *story) {
	s.laptop.set("narrow", "x")
	s.tapRow("narrow")
	s.laptop.run("purge", "narrow", "--yes")
	s.sees("That record has been erased")
	s.click("Back")
	s.holds(listShows)
}

func readImportedCardsAndIdentities(s *story) {
	s.click("Identities")
	s.rowsAre("At home")
	s.tapRow("At home")
	s.fieldsAre("First name: Ada; Last name: King; City: Ockham; Passport number: ••••••••")
	s.click("Back", "Cards")
	s.rowsAre("Money/Everyday")
	s.tapRow("Everyday")
	s.fieldsAre("Name on the card: Ada King; Card number: ••••••••; Expiry month: 7; Expiry year: 2029; Security code: ••••••••; Brand: Visa")
	s.lookOnThePhone("card")
	s.click("Copy: Card number")
	s.clipboardHas("4111111111111111")
	s.click("Back")
}

func makeACard(s *story) {
	s.click("New") // among the cards
	s.enter("Name", "Spare")
	s.enter("Card number", "5555")
	s.clickIn(".switches button", "Note")
	s.boxHas("Card number", "5555")
	s.clickIn(".switches button", "Card")
	s.holds(element("label", "Expiry year") + `.control.inputMode === "numeric"`)
	s.lookOnThePhone("new-card")
	s.enter("Expiry year", "2031"+webdriver.Enter)
	s.fieldsAre("Card number: ••••••••; Expiry year: 2031")
	s.laptop.prints("5555", "get", "Spare", "--field", "number")
	s.click("Back")
}

func editANote(s *story) {
	s.click("Notes")
	s.tapRow("Boiler")
	s.seesNo("Behind the stairs")
	s.click("Edit")
	s.boxHas("Notes", "Behind the stairs")
	long := strings.Repeat(", and a long way on", 40)
	s.insert("Notes", long)
	s.holds(`(e => e.scrollHeight <= e.clientHeight)(document.activeElement)`)
	s.click("Save")
	s.dialogCloses()
	s.laptop.prints("Behind the stairs"+long, "get", "Boiler", "--field", "notes")
}

func starAndFile(s *story) {
	s.clickIn(".bar button", "Favourite")
	s.holds(`!!document.querySelector(".bar [aria-pressed=true]")`)
	s.click("Move")
	s.paste("Folder", "Money/House/")
	s.click("Move")
	s.dialogCloses()
	s.click("Delete", "Undo")
	s.sees("It is back")
	s.click("All")
	s.holds(`document.querySelector(".item")?.value === "Money/House/Boiler"`)
	s.click("Folders")
	s.lookOnThePhone("folders")
	s.click("Money")
	s.rowsAre("Money/House/Boiler,Money/Everyday,Money/Tax office")
	s.click("House")
	s.rowsAre("Money/House/Boiler")
	s.clickIn("#search", "")
	s.Type("spare")
	s.click("Search all records")
	s.rowsAre("Spare")
	s.back()
}

func followAOneTimeCode(s *story) {
	s.laptop.setField("brief", "totp", "otpauth://totp/x?secret=JBSWY3DPEHPK3PXP&period=1")
	s.tapRow("brief")
	s.click("Show the one-time code")
	s.holds(`(code => !!code && code !== (window.firstCode ??= code))(document.querySelector(".record .revealed")?.textContent)`)
	s.click("Back")
}

func readErrorsWithoutCommands(s *story) {
	for said, want := range map[string]string{
		"it has stopped answering; run `keystead sync` there and here, or `keystead devices remove` it": "It has stopped answering.",
		"that device is a removed one: pair it again with `keystead invite`; nothing has changed":       "That device is a removed one; nothing has changed.",
		"the disk is full; free some space": "The disk is full; free some space.",
	} {
		must(s.T, s.Is(fmt.Sprintf(`import("./controls.js").then(({explain}) => explain(new Error(%q)))`, said), want))
	}
}

func saveAnAutofillCopy(s *story) {
	s.click("Tools", "Autofill copy")
	s.enter("Password for the file", passphrase+webdriver.Tab+passphrase)
	s.givePassphrase()
	s.sees("removing a device cannot reach this file")
	s.lookOnThePhone("autofill-copy")
	s.click("Save the file")
	s.downloaded("keystead-autofill.kdbx", "\x03\xd9\xa2\x9a")
	s.click("Records")
}

func scrollALongList(s *story) {
	rows := "name,url,username,password\n"
	for i := range 400 {
		rows += fmt.Sprintf("zz%03d,,ann,x%d\n", i, i)
	}
	s.laptop.run("import", s.laptop.write("many.csv", rows))
	const scroller = `document.querySelector(".rows")`
	s.holds(scroller + `.scrollHeight > 20000`)
	s.holds(`(e => e.scrollTop = e.scrollHeight - 9000)(` + scroller + `) > 0`)
	const inTheMiddle = `document.elementFromPoint(150, 400).closest(".item")`
	s.holds(`/^zz2/.test(window.middle = ` + inTheMiddle + `?.value) && document.querySelectorAll(".item").length <= 80`)
	s.clickOn("the row in the middle", inTheMiddle)
	s.click("Back")
	s.holds(inTheMiddle + `?.value === middle`)
	s.holds(`(e => e.scrollTop = e.scrollHeight)(` + scroller + `) > 0`)
	s.tapRow("zz399")
}
