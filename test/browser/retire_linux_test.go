package browser

import (
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func TestTheWebAppRetires(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	inEachEngine(t, func(s *story) {
		s.pair()
		s.click("Devices")
		s.click("Retire")
		s.fill("This device's passphrase", string(passphrase))
		s.until(`document.querySelector("dialog form").requestSubmit()`)
		s.sees("has taken over")
		s.reload()
		s.sees("Recover from a backup")
		s.sees("Welcome") // It has lost nothing.
		for _, d := range must(s.laptop.Status()).Devices {
			if !d.Self && d.Retirement != keystead.RetirementUnconfirmed {
				s.Errorf("the laptop lists %+v", d)
			}
		}
	})
}
