package cli

import (
	"os"
	"path/filepath"
	"strings"

	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/settings"
	"keystead.example/keystead/internal/app/cli/system"
)

const serveHere, serveHereAt = "serve", ":7443"

// meeting is how the devices of a new vault find each other: by a list's servers, by this machine's, or else on the local network.
type meeting struct {
	servers []byte
	serves  bool
}

// hasPerson reports whether to ask what a command can do without. A script that was started from a terminal must not begin to wait.
func hasPerson() bool {
	return os.Getenv(console.EnvPassphraseFile) == "" && system.IsTerminal(os.Stdin) && system.IsTerminal(os.Stdout)
}

// inHome does what a shell would with "~/", for a path that none has seen.
func inHome(path string) string {
	if home, err := os.UserHomeDir(); err == nil && strings.HasPrefix(path, "~/") {
		return filepath.Join(home, path[2:])
	}
	return path
}

// askHowToMeet asks a person, unless a setting has said it.
func (a *app) askHowToMeet() (m meeting, err error) {
	if !hasPerson() || a.settings.Network.NoServers || a.settings.Serve != "" {
		return m, nil
	}
	console.Say("How should your devices meet? You can change this later.")
	console.Say("  - On the local network only, while both are on: press Enter.")
	console.Say("  - Anywhere, through servers, which can read nothing: give their list's address or file.")
	console.Say("  - Through this machine, if it stays on: type %s.", serveHere)
	for {
		answer, err := a.console.ReadAnswer("Your choice:")
		if err != nil || answer == "" {
			return meeting{}, err
		}
		if m.serves = strings.EqualFold(answer, serveHere); m.serves {
			_, err = serverProgram()
		} else {
			m.servers, err = a.readServers(inHome(answer))
		}
		if err == nil {
			return m, nil
		}
		console.Warn("%v", err)
	}
}

// arrange carries out what is left of the choice once the vault is made. A failure leaves the vault as good as with no choice.
func (m meeting) arrange(dir string) {
	if !m.serves {
		return
	}
	if err := settings.Update(dir, func(saved map[string]string) { saved["serve"] = serveHereAt }); err != nil {
		console.Warn("%v; to serve from here, run `keystead config set serve %s`", err, serveHereAt)
		return
	}
	console.Say("The daemon will serve this vault at %s; start it with `keystead daemon install`, before you pair.", serveHereAt)
	console.Say("For devices that are away, forward that port, TCP and UDP, and run `keystead config set advertise HOST`.")
}
