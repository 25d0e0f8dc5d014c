package cli

import (
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/webapp"
)

// defaultWebAddress has a fixed port, since a browser keeps its vault for one address alone.
const defaultWebAddress = "127.0.0.1:7480"

const webCaution = "Whoever controls this machine or that address can change the app, and read the vault when a phone next unlocks."

func (a *app) webCmd() *cobra.Command {
	var address string
	cmd := a.command("web", "Serve the web app, which makes a phone a device, until stopped", 0, 0, func([]string) error {
		site, err := a.webSite(true)
		if err != nil {
			return err
		}
		listener, err := new(net.ListenConfig).Listen(a.ctx, "tcp", address)
		if err != nil {
			return exit.WithHint(err, "choose another address with --listen")
		}
		if _, err := fmt.Printf("http://%s/\n", listener.Addr()); err != nil {
			return errors.Join(err, listener.Close())
		}
		console.Say("serving the web app, version %s. Another machine needs https in front of it, under a name that serves nothing else.", site.Version)
		console.Say(webCaution)
		return site.Serve(a.ctx, listener)
	})
	cmd.Long = "Serve the web app, which makes a phone's browser a paired device, until stopped.\nIt serves only files, and needs no passphrase."
	cmd.Flags().StringVar(&address, "listen", defaultWebAddress, "the `address` to listen on")
	cmd.AddCommand(a.webExportCmd())
	return cmd
}

func (a *app) webExportCmd() *cobra.Command {
	var here bool
	cmd := a.command("export DIR", "Write the web app's files, for another web server", 1, 1, func(args []string) error {
		site, err := a.webSite(here)
		if err != nil {
			return err
		}
		if err := site.Export(args[0]); errors.Is(err, webapp.ErrOtherFiles) {
			return exit.WithHint(err, "name an empty folder: any other script at the app's address could read the vault")
		} else if err != nil {
			return err
		}
		console.Say("wrote the web app, version %s. Serve it by https, under a name that serves nothing else.", site.Version)
		console.Say("Whoever controls that server or name can change the app, and read the vault when a phone next unlocks.")
		return nil
	})
	cmd.Flags().BoolVar(&here, "served-here", false, "name this device as the app's host, so that removing it removes the browsers too")
	return cmd
}

// webSite names this device as the app's host if it serves that, and is a device.
func (a *app) webSite(serves bool) (*webapp.Site, error) {
	if webapp.Built() == nil {
		return nil, exit.WithHint(webapp.ErrNotBuilt, "run `make` in Keystead's source folder, and use bin/keystead; or install a release")
	}
	host := ""
	if serves {
		status, err := ask(a, ops.Status)
		if errors.Is(err, keystead.ErrNoVault) {
			console.Warn("there is no vault here, so no device is named as the app's host: if this machine is stolen, remove each browser yourself")
		} else if err != nil {
			return nil, err
		}
		for _, d := range status.Devices {
			if d.Self {
				host = d.ID
			}
		}
	}
	if err := a.finish(); err != nil { // It must not keep the vault while it serves.
		return nil, err
	}
	return webapp.New(webapp.Built(), host)
}
