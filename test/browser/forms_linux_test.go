package browser

import (
	"fmt"

	"keystead.example/keystead"
	"keystead.example/keystead/lab/webdriver"
)

// forms are written for this test, after the shapes that sites use. Each gives the IDs of its login, its present password,
// the fields for a new one, and those for a code.
var forms = map[string]string{
	`<form><input id=q><input id=e type=email><input id=p type=password></form>`:                                                   "e|p|p|",
	`<form><input id=u autocomplete=username><input id=company><input id=p type=password><input id=captcha></form>`:                "u|p|p|",
	`<header><input id=q></header><div><div><input id=a></div><div><input id=p type=password></div></div>`:                         "a|p|p|",
	`<form><input id=other type=password hidden></form><form><input id=u><input id=p type=password></form>`:                        "u|p|p|",
	`<form><input id=email><input id=p type=password style="position:absolute;left:-9999px"></form>`:                               "email|||",
	`<form><input id=u><input id=p type=password style="width:0;padding:0;border:0"><input id=real type=password></form>`:          "u|real|real|",
	`<form><input id=e type=email><input id=a type=password><input id=b type=password></form>`:                                     "e|a|a,b|",
	`<form><input id=old type=password value=x><input id=b type=password></form>`:                                                  "|old|b|",
	`<form><input id=a type=password autocomplete=new-password><input id=b type=password autocomplete=current-password>`:           "|b|a|",
	`<form><input id=u><input id=p type=password><input id=c type=password autocomplete=one-time-code></form>`:                     "u|p|p|c",
	`<form><input id=u><input id=p type=password><input id=c type=password name=otp></form>`:                                       "u|p|p|c",
	`<form><input id=a type=password><input id=b type=password><input id=answer type=password></form>`:                             "|a|a,b|",
	`<form><input id=u><input id=pin type=password></form>`:                                                                        "u|pin|pin|",
	`<form><input id=a type=password><input id=b type=password><input id=current type=password></form>`:                            "|current|a,b|",
	`<form><input id=a type=password autocomplete=new-password><input id=old type=password></form>`:                                "|old|a|",
	`<form><input id=c name=app_otp inputmode=numeric></form>`:                                                                     "|||c",
	`<p><input id=1 maxlength=1><input id=2 maxlength=1><input id=3 maxlength=1><input id=4 maxlength=1><input id=5 maxlength=1>`:  "|||1,2,3,4,5",
	`<form><input id=u name=closest><input id=p name=shadowRoot type=password><input type=hidden name=form></form>`:                "u|p|p|",
	`<div><p><template shadowrootmode=open><input id=u></template></p><p><template shadowrootmode=open><input id=p type=password>`: "u|p|p|",
	`<form><input id=q name=search><input id=promo name=promo_code><input id=cvc type=password autocomplete=cc-csc></form>`:        "none",
}

// findFields runs fields.js by itself.
func (s *surfer) findFields() {
	s.visit(bank + "/in")
	for form, want := range forms {
		got := s.until(fmt.Sprintf(`%s; document.body.setHTMLUnsafe(%q);
			if (!fields.first()) return "none";
			const found = fields.around(fields.first()), ids = (boxes) => boxes.map((box) => box?.id).join();
			return [[found.login], [fields.current(found)], fields.fresh(found), found.codes].map(ids).join("|")`, s.files["fields.js"], form))
		if got != want {
			s.Errorf("%s has %q, want %q", form, got, want)
		}
	}
	for form, want := range map[string]string{
		`<form><input type=password value=new><input type=password value=new><input type=password value=old></form>`: "new",
		`<form><input type=password name=otp value=123456></form>`:                                                   "",
	} {
		got := s.until(fmt.Sprintf(`%s; document.body.setHTMLUnsafe(%q); return fields.typedPassword(fields.around(fields.first()))`, s.files["fields.js"], form))
		if got != want {
			s.Errorf("%s has the password %q, want %q", form, got, want)
		}
	}
}

// signInInTwoSteps types the name on one page, and on the next the password, in a dialog, which the site's own button shows as text.
func (s *surfer) signInInTwoSteps() {
	s.visit("http://steps.test/name")
	s.tap("user")
	s.b.Type("dee" + webdriver.Enter)
	s.holds(`location.pathname === "/secret"`)
	s.tap("password")
	s.b.Type("in two")
	s.tap("show")
	s.holds(`password.type === "text" && !document.querySelector(".keystead-offer")`)
	s.tap("password")
	webdriver.Until(s.T, func() error { return s.b.Shows("keystead-key") })
	s.tap("send")
	s.acceptTheOffer()
	s.press("Save as a new login")
	s.sees("The login is saved")
	s.leaveChooserBy("Close")
	s.laptopGets("web/http/steps.test/dee", "in two")
}

// leaveOwnPagesAlone sends a form on a page that calls itself Keystead's, whose password is a passphrase.
func (s *surfer) leaveOwnPagesAlone() {
	s.visit("http://vault.test/own")
	s.tap("user")
	s.b.Type("me" + webdriver.Tab + "passphrase")
	s.is(`document.querySelector(".keystead-key")`, "null")
	s.tap("send")
	s.sees("Welcome")
}

// waiting requires the name and password of each login that the chooser offers to save.
func (s *surfer) waiting(logins string) {
	s.Helper()
	s.sees("A login for")
	s.is(`[...document.querySelectorAll(".card:has(code)")].map(c => c.querySelector("input").value + ":" + c.querySelector("code").textContent).join()`, logins)
}

// keepWhatWasTyped mistypes a password, and types it again into a form that scrambles it. The next step asks for a PIN.
func (s *surfer) keepWhatWasTyped() {
	s.leaveOwnPagesAlone() // Nothing of that may be waiting below.
	s.signIn("http://hash.test", "eve", "mistyped")
	s.visit("http://hash.test/hash")
	s.tap("user")
	s.b.Type("eve" + webdriver.Tab + "plain")
	s.tap("send")
	s.sees("Welcome")
	s.visit("http://hash.test/pin")
	s.tap("pin")
	s.b.Type("4711" + webdriver.Enter)
	s.sees("Welcome")
	s.acceptTheOffer()
	s.waiting("eve:4711,eve:plain")
	s.is(`document.querySelectorAll(".card .note").length`, "2")
	s.press("Discard")
	s.sees("The login was not saved")
	s.press("Save as a new login")
	s.sees("The login is saved")
	s.leaveChooserBy("Close")
	s.laptopGets("web/http/hash.test/eve", "plain")
}

// changeAnotherAccount gives fay the password of gil, whose name was the last to be sent, on a form that names nobody.
func (s *surfer) changeAnotherAccount() {
	s.showVault()
	for _, name := range []string{"fay", "gil"} {
		must(s.laptop.Put(keystead.Change{Path: name, Set: map[string]string{"url": "http://two.test", "username": name, "password": name + "'s"}}))
	}
	s.reads("gil", "gil's")
	s.visit("http://two.test/name")
	s.tap("user")
	s.b.Type("gil" + webdriver.Enter)
	s.holds(`location.pathname === "/secret"`)
	s.visit("http://two.test/change")
	s.tap("old")
	s.b.Type("fay's" + webdriver.Tab + "gil's" + webdriver.Tab + "gil's")
	s.tap("send")
	s.acceptTheOffer()
	s.waiting("gil:gil's")
	s.is("!!"+element("button", "Update fay"), "true")
	s.press("Update fay")
	s.sees("The login is saved")
	s.leaveChooserBy("Close")
	s.laptopGets("fay", "gil's")
	if name := must(s.laptop.Get("fay")).Fields["username"]; name != "fay" {
		s.Errorf("the update renamed fay %q", name)
	}
}
