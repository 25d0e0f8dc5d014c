package browser

import "keystead.example/keystead/lab/webdriver"

// startWithNoEvent leaves Chromium as it is once the extension has been switched on again: it has no device, and no event says so.
func (s *surfer) startWithNoEvent() {
	if s.b.Kind != webdriver.Chromium {
		return
	}
	s.until("await chrome.offscreen.closeDocument()")
	s.b.DevTools("ServiceWorker.enable", object{}, nil)
	s.b.DevTools("ServiceWorker.stopAllWorkers", object{}, nil)
	s.visit(bank + "/in")
	s.showVault()
	s.holds("await chrome.offscreen.hasDocument()")
	s.reload()
	s.unlock()
}

// fillInABlankWindow has the bank's frame in a tab that has no address of its own.
func (s *surfer) fillInABlankWindow() {
	s.inNewTab(func() {
		s.visit("about:blank")
		s.until(`document.body.innerHTML = '<iframe width=400 height=280 src="` + bank + `/login#blank"></iframe>'`)
		s.b.Enter("#blank")
		s.openChooser("password")
		s.sees("inside a page of another site")
		s.leaveChooserBy("Close")
	})
}
