package browser

import (
	"fmt"
	"strings"

	"keystead.example/keystead"
	"keystead.example/keystead/lab/webdriver"
)

// A trial is a page at NAME.test, what the owner does there, and what must come of that.
// A step is "ID" to tap, "ID=TEXT" to type there, "ID<CHOICE" to choose for that field, or "?TEXT" to wait for.
type trial struct{ page, steps, want string }

const (
	nameBox     = `<p><input id=user name=user>`
	passwordBox = `<p><input id=password name=password type=password>`
	boxes       = nameBox + passwordBox
	sendButton  = `<p><button id=send>Send</button>`
	changeBoxes = `<p><input id=old type=password><p><input id=new type=password><p><input id=again type=password>`
	goOn        = `onclick="location = '/in'"`
	typeAndSend = "user=bob,password=typed,send,?Welcome"
)

func posted(inside string) string { return `<form method=post action=/in>` + inside + `</form>` }

// staying is a form that is sent by script. The page then tidies it, and shows a button.
func staying(inside, tidy string) string {
	return `<form onsubmit="event.preventDefault();` + tidy + `">` + inside + sendButton + `</form><button id=okay>OK</button>`
}

// savings want the logins that wait, the oldest first. A guessed name has a "?", and a password that is not plainly the owner's its source.
var savings = map[string]trial{
	"input-button": {posted(boxes + `<p><input type=button id=send value=Login onclick="form.submit()">`), typeAndSend, "bob:typed"},
	"link":         {posted(boxes + `<p><a id=send href="javascript:document.forms[0].submit()">Log in</a>`), typeAndSend, "bob:typed"},
	"arrow":        {boxes + `<p><button id=send ` + goOn + `>&rarr;</button>`, typeAndSend, "bob:typed"},
	"backoffice":   {boxes + `<p><button id=send ` + goOn + `>Log in to Backoffice</button>`, typeAndSend, "bob:typed"},
	"table":        {`<table><form method=post action=/in><tr><td>` + boxes + sendButton + `</table>`, typeAndSend, "bob:typed"},
	"written":      {`<script>onload = () => { document.write("` + posted(`<p style='height:60px'>`+boxes+sendButton) + `"); document.close() }</script>`, typeAndSend, "bob:typed"},
	"shown-first":  {posted(boxes + `<input type=checkbox id=eye onchange="password.type = 'text'">` + sendButton), "eye," + typeAndSend, "bob:typed"},
	"shown-anew": {
		posted(boxes + `<b id=eye onclick="password.replaceWith(Object.assign(password.cloneNode(), {type: 'text'}))">eye</b>` + sendButton),
		"user=bob,password=typed,eye,send,?Welcome", "bob:typed",
	},
	"one-page":  {`<main>` + boxes + `<p><b id=send onclick="this.closest('main').remove()">Go</b></main>`, "user=bob,password=typed,send,Save it,<Close", "bob:typed"},
	"given-up":  {posted(boxes) + `<a id=send href=/in>Our shops</a>`, typeAndSend, ""},
	"emptied":   {staying(changeBoxes, `this.new.value = again.value = ''`), "old=before,new=after,again=after,send,okay", "?:after"},
	"starred":   {staying(boxes, `password.value = '********'`), "user=bob,password=typed,send,okay", "bob:typed"},
	"scrambled": {posted(nameBox + `<p><input id=password type=password onblur="value = btoa(value)">` + sendButton), typeAndSend, "bob:typed"},
	"generator": {
		posted(boxes + `<b id=make onclick="password.value = 'made'">Suggest</b>` + sendButton),
		"user=bob,password=weak,make,send,?Welcome", "bob:weak bob:made(page)",
	},
	"two-masked": {posted(boxes + `<p><input id=other type=password>` + sendButton), "other=wifi," + typeAndSend, "bob:typed(several) bob:wifi(several)"},
	"second-step": {
		staying(`<p><input id=password type=password>`, `password.value = ''; password.placeholder = 'PIN'`),
		"password=typed,send,password=4711,send", "?:typed ?:4711",
	},
	"rewritten": {
		staying(boxes, `if (password.value === 'typed') { password.select(); document.execCommand('insertText', false, 'own') }`),
		"user=bob,password=typed,send,okay", "bob:typed bob:own(page)",
	},
	"confirmed": {
		posted(`<p><input id=other type=password>` + strings.Replace(passwordBox, "name=", "name=confirm_", 1) + sendButton),
		"other=after,password<Fill in ann,send,?Welcome", "ann:after(several)",
	},
	"code-next": {
		staying(nameBox+`<p id=box><input id=password name=passcode type=password></p>`, `reset(); box.innerHTML = '<input id=second name=passcode>'`),
		"user=bob,password=typed,send,second=123456,send", "bob:typed",
	},
	"renamed": {posted(nameBox + `<p style="height:40px">` + passwordBox + sendButton), "password<Fill in ann,user=e,send,?Welcome", "anne:secret(another)"},
	"refused": {staying(boxes, `password.value = ''`), "user=ann,password=wrong,send,password<Fill in ann,send", ""},
	"filled":  {posted(changeBoxes + sendButton), "old<Fill in ann,new=after,again=after,send,?Welcome", "ann:after"},
	"hidden":  {posted(`<input hidden autocomplete=username value=cy>` + passwordBox + sendButton), "password=typed,send,?Welcome", "cy:typed"},
	"payee":   {posted(`<p><input id=user name=recipient>` + passwordBox + sendButton), "user=bob,password<Fill in ann,send,?Welcome", ""},
}

// fillings want the values of the fields. A "*" stands for a new password.
var fillings = map[string]trial{
	"new-address": {posted(`<p><input id=other name=new_email type=email>` + passwordBox), "other=a@new.test,password<Fill in ann", "a@new.test,secret"},
	"plain-words": {posted(`<p><input placeholder="Use your e-mail to log in">` + passwordBox), "password<Fill in ann", "ann,secret"},
	"remembered":  {posted(`<p><input name=name value=bob>` + passwordBox), "password<Fill in ann", "ann,secret"},
	"hinted": {
		posted(`<p><input type=password autocomplete=current-password><p><input id=b type=password placeholder="Must differ from your current password">`),
		"b<Make a new password", ",*",
	},
	"marked": {
		posted(passwordBox + `<p><input id=b type=password autocomplete=new-password placeholder="Never reuse an old password">`),
		"b<Make a new password", ",*",
	},
	"mail-server": {posted(`<p><input id=other type=password>` + passwordBox), "other=mail,password<Fill in ann", "mail,secret"},
	"folded":      {posted(nameBox + `<div style="height:0;overflow:hidden"><input type=password></div>` + passwordBox), "user<Fill in ann", "ann,,secret"},
	"all-new": {
		posted(strings.ReplaceAll(changeBoxes, "type=", "autocomplete=new-password type=")), "old=before,new<Make a new password", "before,*,*",
	},
	"old-last": {
		posted(`<p><input id=a type=password><p><input id=b type=password><p><input id=c type=password>`), "c=before,a<Make a new password", "*,*,before",
	},
}

// trialPage returns what a trial's site has at its root.
func trialPage(host string) (string, bool) {
	name := strings.TrimSuffix(host, ".test")
	page := savings[name].page + fillings[name].page
	return page, page != ""
}

func (s *surfer) addLogin(path, site, name, password string) {
	must(s.laptop.Put(keystead.Change{Path: path, Set: map[string]string{"url": site, "username": name, "password": password}}))
	s.b.Enter(s.vault)
	s.reads(path, password)
}

func (s *surfer) play(name string, t trial) (site string) {
	s.Helper()
	site = "http://" + name + ".test"
	if strings.Contains(t.steps, "Fill in ann") {
		s.addLogin(name, site, "ann", "secret")
	}
	if strings.Contains(t.page, "value=bob") {
		s.addLogin(name+" too", site, "bob", "another")
	}
	s.visit(site + "/")
	for step := range strings.SplitSeq(t.steps, ",") {
		if field, text, ok := strings.Cut(step, "="); ok {
			s.tap(field)
			s.b.Type(text)
		} else if field, choice, ok := strings.Cut(step, "<"); ok {
			if field != "" {
				s.openChooser(field)
			}
			s.b.Enter("/chooser.html")
			s.holds(`document.querySelector(".spread .badge")`) // It is drawn last, and until then the buttons move.
			s.leaveChooserBy(choice)
		} else if text, ok := strings.CutPrefix(step, "?"); ok {
			s.sees(text)
		} else {
			s.tap(step)
		}
	}
	return site
}

// kept returns the logins that wait for a site. It sends one more and waits for that, so that none is still on its way.
func (s *surfer) kept(site string) string {
	s.Helper()
	s.signIn(site, "z", "z")
	s.b.Enter(s.vault)
	return s.until(fmt.Sprintf(`const { unsaved } = await (globalThis.browser ?? chrome).storage.session.get("unsaved");
		const here = unsaved.filter((u) => u.password && u.address.startsWith(%q));
		if (here.pop().login !== "z") throw new Error("the last has not come");
		return here.map((u) => u.login + (u.guessed ? "?:" : ":") + u.password + (/page|several|another/.test(u.source) ? "(" + u.source + ")" : "")).join(" ")`, site))
}

// inNewTab has the steps use a tab of their own, whose waiting logins go with it.
func (s *surfer) inNewTab(steps func()) {
	usual := s.site
	s.site = s.Open(bank + "/in")
	steps()
	must(0, s.b.Call("browsingContext.close", object{"context": s.site}, nil))
	s.site = usual
	s.Show(usual)
}

func (s *surfer) keepWhatFormsSend() {
	for name, t := range savings {
		s.inNewTab(func() {
			if got := s.kept(s.play(name, t)); got != t.want {
				s.Errorf("%s: %q waits, want %q", name, got, t.want)
			}
		})
	}
}

func (s *surfer) fillTheTappedField() {
	for name, t := range fillings {
		s.play(name, t)
		if got := s.until(`return [...document.querySelectorAll("input")].map(({ value }) => (value.length > 20 ? "*" : value)).join()`); got != t.want {
			s.Errorf("%s: the fields have %q, want %q", name, got, t.want)
		}
	}
}

// outlastAFlood has a stranger's page send more logins than are kept for it.
func (s *surfer) outlastAFlood() {
	s.inNewTab(func() {
		s.signIn("http://quiet.test", "bob", "typed")
		s.visit("http://loud.test/flood")
		s.tap("send")
		s.holds(`user.value === "199"`)
		if got := s.kept("http://quiet.test"); got != "bob:typed" {
			s.Errorf("after a flood %q waits", got)
		}
	})
}

// outlastTheWorker sends a form whose page goes at once, while Chromium's service worker is stopped.
func (s *surfer) outlastTheWorker() {
	if s.b.Kind != webdriver.Chromium {
		return
	}
	s.inNewTab(func() {
		site := s.play("backoffice", trial{steps: "user=bob,password=typed"})
		s.b.DevTools("ServiceWorker.enable", object{}, nil)
		s.b.DevTools("ServiceWorker.stopAllWorkers", object{}, nil)
		s.tap("send")
		s.sees("Welcome")
		s.holds(`document.querySelector(".keystead-offer")`)
		if got := s.kept(site); got != "bob:typed" {
			s.Errorf("with the worker stopped %q waits", got)
		}
	})
}

// warnOfOlderPasswords has the laptop change a record while two logins wait for it: its password until then, and another.
func (s *surfer) warnOfOlderPasswords() {
	s.inNewTab(func() {
		s.addLogin("Club", "http://club.test", "ann", "before")
		s.signIn("http://login.club.test", "ann", "before")
		s.signIn("http://www.club.test", "ann", "other")
		s.acceptTheOffer()
		s.waiting("ann:other,ann:before")
		s.is(`document.querySelector(".card .note")`, "null")
		must(s.laptop.Put(keystead.Change{Path: "Club", Set: map[string]string{"password": "after"}}))
		s.sees("Club had this password before")
		s.sees("Club got its password after you typed this one")
		s.leaveChooserBy("Close")

		s.visit("http://club.test/pin") // No name has been sent to this host.
		s.tap("pin")
		s.b.Type("4711" + webdriver.Enter)
		s.sees("Welcome")
		s.acceptTheOffer()
		s.sees("Check which it was before you update one")
		s.leaveChooserBy("Close")
	})
}
