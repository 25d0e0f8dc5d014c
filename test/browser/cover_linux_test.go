package browser

import "keystead.example/keystead/lab/webdriver"

// coverTheChooser puts another window in front of the chooser, and takes it away. The chooser's own listener, which runs after the
// extension's, says whether a tap would have been taken at that moment.
func (s *surfer) coverTheChooser() {
	const takesTaps = `!document.querySelector(".option").closest("[inert]")`
	s.visit(bank + "/login")
	s.openChooser("password")
	chooser := s.b.Enter("/chooser.html").ID
	s.holds(takesTaps)
	s.until(`window.seen = {}; for (const type of ["blur", "focus"]) addEventListener(type, () => (seen[type] = ` + takesTaps + `))`)
	if s.b.Kind == webdriver.Chromium { // With no display, all of its windows have the focus at once.
		s.until(`for (const type of ["blur", "focus"]) dispatchEvent(new Event(type))`)
	}
	s.Show(s.site)
	s.b.Enter("/chooser.html")
	s.holds(`"blur" in seen`)
	s.Show(chooser)
	s.holds(`"focus" in seen`)
	s.is("[seen.blur, seen.focus].join()", "false,false")
	s.leaveChooserBy("Fill in ann")
	s.has(",ann,first secret,")
}
