package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/webapp"
	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/host/certificate"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// defaultWebAddress has a fixed port, since a browser keeps its vault for one address alone.
const defaultWebAddress = "127.0.0.1:7480"

const webCaution = "Whoever controls this machine or that address can change the app, and read the vault when a phone next unlocks."

func (a *app) webCmd() *cobra.Command {
	var address, name string
	var source certificate.Source
	cmd := a.command("web", "Serve the web app, which makes a phone a device, until stopped", 0, 0, func([]string) error {
		if source.ACME && name == "" {
			return exit.Usagef("--acme needs --name")
		}
		site, servers, err := a.webSite(true)
		if err != nil {
			return err
		}
		var secure *tls.Config
		obtain, scheme := func(context.Context) {}, "http"
		if source.Given() {
			state, err := driver.DefaultStateDir()
			if err != nil {
				return err
			}
			if secure, obtain, err = source.Open(filepath.Join(state, "web-certificates"), []string{name}, slog.New(slog.NewTextHandler(os.Stderr, nil))); err != nil {
				return err
			}
			address, scheme = cmp.Or(address, ":443"), "https"
		}
		if err := checkApart(servers, name, source, secure); err != nil {
			return exit.WithHint(err, "give the app a name and a certificate of its own, or that server could pass for it and read the vault")
		}
		listener, err := new(net.ListenConfig).Listen(a.ctx, "tcp", cmp.Or(address, defaultWebAddress))
		if err != nil {
			return exit.WithHint(err, "choose another address with --listen")
		}
		shown := listener.Addr().String()
		if _, port, _ := net.SplitHostPort(shown); secure != nil && name != "" {
			shown = strings.TrimSuffix(net.JoinHostPort(name, port), ":443")
		}
		if _, err := fmt.Printf("%s://%s/\n", scheme, shown); err != nil {
			return errors.Join(err, listener.Close())
		}
		console.Say("serving the web app, version %s", site.Version)
		if console.Say(webCaution); secure == nil {
			console.Say("Another machine needs https: give --acme or --cert-file, or put a reverse proxy in front.")
		}
		go obtain(a.ctx)
		return site.Serve(a.ctx, listener, secure)
	})
	cmd.Long = "Serve the web app, which makes a phone's browser a paired device, until stopped.\nIt serves only files, and needs no passphrase."
	cmd.Flags().StringVar(&address, "listen", "", "the `address` to listen on (default: "+defaultWebAddress+", or :443 with a certificate)")
	cmd.Flags().StringVar(&name, "name", "", "the app's `host` name, which must serve nothing else")
	source.AddFlags(cmd.Flags())
	cmd.AddCommand(a.webExportCmd())
	return cmd
}

// checkApart refuses a name or a certificate that is also one of the vault's servers'. Those are trusted with nothing.
func checkApart(servers []wire.Server, name string, source certificate.Source, secure *tls.Config) error {
	covers := func(string) bool { return false }
	if source.CertFile != "" {
		own, err := secure.GetCertificate(new(tls.ClientHelloInfo))
		if err != nil {
			return err
		}
		covers = func(host string) bool { return own.Leaf.VerifyHostname(host) == nil }
	}
	for _, server := range servers {
		_, webSockets := server.Addrs()
		for _, addr := range webSockets {
			if u, err := url.Parse(addr); err == nil && u.Scheme == "wss" && (strings.EqualFold(u.Hostname(), name) || covers(u.Hostname())) {
				return fmt.Errorf("the app's name or certificate is also good for the server at %s", addr)
			}
		}
	}
	return nil
}

func (a *app) webExportCmd() *cobra.Command {
	var here bool
	cmd := a.command("export DIR", "Write the web app's files, for another web server", 1, 1, func(args []string) error {
		site, _, err := a.webSite(here)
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

// webSite names this device as the app's host if it serves that, and is a device. It then returns the vault's servers too.
func (a *app) webSite(serves bool) (site *webapp.Site, servers []wire.Server, err error) {
	if webapp.Built() == nil {
		return nil, nil, exit.WithHint(webapp.ErrNotBuilt, "run `make` in Keystead's source folder, and use bin/keystead; or install a release")
	}
	host := ""
	if serves {
		host, servers, err = a.webHost()
	}
	if errors.Is(err, keystead.ErrNoVault) {
		console.Warn("there is no vault here, so no device is named as the app's host: if this machine is stolen, remove each browser yourself")
		err = nil
	}
	if err := cmp.Or(err, a.finish()); err != nil { // It must not keep the vault while it serves.
		return nil, nil, err
	}
	site, err = webapp.New(webapp.Built(), host)
	return site, servers, err
}

func (a *app) webHost() (id string, servers []wire.Server, err error) {
	status, err := ask(a, ops.Status)
	if err != nil {
		return "", nil, err
	}
	for _, d := range status.Devices {
		if d.Self {
			id = d.ID
		}
	}
	text, err := ask(a, ops.Servers)
	if err != nil {
		return "", nil, err
	}
	offers, err := ask(a, ops.OwnServers)
	for _, offer := range append(offers, keystead.OwnServers{List: text}) {
		if list, _ := serverlist.Parse(offer.List); list != nil { // A vault may have none.
			servers = slices.Concat(servers, list.Relays, list.Mailboxes)
		}
	}
	if err == nil && !slices.ContainsFunc(servers, wire.Server.HasWebSocket) {
		console.Warn("none of the vault's servers has a wss:// address, so a browser cannot pair or sync")
	}
	return id, servers, err
}
