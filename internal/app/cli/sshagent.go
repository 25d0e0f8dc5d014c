package cli

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/crypto/ssh"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/sshagent"
)

func (a *app) sshAgentCmd() *cobra.Command {
	var socket string
	cmd := a.command("ssh-agent", "Serve the SSH keys that are marked for it, until stopped", 0, 0, func([]string) error {
		cfg, err := a.configToStay("keys")
		if err != nil {
			return err
		}
		if err := a.attach(); err != nil { // A slip in --dir would otherwise show only as an agent with no keys.
			return err
		}
		if !a.client.ViaDaemon() {
			console.Warn("no key is served until `keystead daemon` runs, and is unlocked")
		}
		if err := a.finish(); err != nil {
			return err
		}
		if socket, err = filepath.Abs(cmp.Or(socket, filepath.Join(a.folder, "ssh-agent.sock"))); err != nil {
			return err
		}
		listener, err := sshagent.Listen(socket)
		if err != nil {
			return exit.WithHint(err, "name another place with --socket, of under 100 bytes")
		}
		console.Say("listening; set SSH_AUTH_SOCK, or IdentityAgent in ~/.ssh/config, to %s", socket)
		sshagent.Serve(a.ctx, listener, cfg, slog.New(slog.NewTextHandler(os.Stderr, nil)))
		return nil
	})
	cmd.Long = "Serve SSH keys from an unlocked daemon, until stopped. Save a key with\n`keystead set PATH < KEY_FILE`, and mark it with `keystead ssh-agent add PATH`."
	cmd.Flags().StringVar(&socket, "socket", "", "listen at this `path` (default: ssh-agent.sock in the device's folder)")
	cmd.AddCommand(a.pathCommand("add PATH", "Mark a record, so that its keys are served on all your devices", 1, 1, a.markForAgent),
		a.pathCommand("remove PATH", "Take that mark off; the keys stay in the record", 1, 1, a.unmarkForAgent),
		a.command("list", "Print the public keys that are served, as lines for authorized_keys", 0, 0, a.listAgentKeys))
	return cmd
}

func (a *app) markForAgent(args []string) error {
	record, err := call(a, ops.Get, args[0])
	if err != nil {
		return err
	}
	if record.Archived {
		return exit.WithHint(fmt.Errorf("%q is archived, so its keys would not be served", record.Path), "run `keystead archive --undo` first")
	}
	keys, err := sshagent.KeysOf(a.ctx, a.client, record.Path)
	if err != nil && len(keys) > 0 {
		console.Warn("a key of %q may be left out: %v", record.Path, err)
		err = nil
	}
	for _, key := range keys {
		if err == nil {
			_, err = key.Signer()
		}
	}
	if err != nil {
		return exit.WithHint(fmt.Errorf("%q was not marked: %w", record.Path, err),
			"save the key with `keystead set PATH --field key < FILE`, and its passphrase, if it has one, with `keystead set PATH`")
	}
	change := keystead.Change{Path: record.Path, Base: record.Version, Set: map[string]string{sshagent.Mark: sshagent.Marked}}
	return save(a, ops.Put, []keystead.Change{change}, fmt.Sprintf("mark %q", record.Path), fmt.Sprintf("marked %q, which has %s", record.Path, prose.Count(len(sshagent.Distinct(keys)), "key")))
}

func (a *app) unmarkForAgent(args []string) error {
	record, err := call(a, ops.Get, args[0])
	if err != nil {
		return err
	}
	change := keystead.Change{Path: record.Path, Base: record.Version, Unset: []string{sshagent.Mark}}
	return save(a, ops.Put, []keystead.Change{change}, fmt.Sprintf("unmark %q", record.Path), fmt.Sprintf("unmarked %q", record.Path))
}

func (a *app) listAgentKeys([]string) error {
	if err := a.attach(); err != nil {
		return err
	}
	keys, err := sshagent.Served(a.ctx, a.client, func(path string, why error) { console.Warn("%q is marked, but: %v", path, why) })
	if err != nil {
		return err
	}
	type listed struct {
		Path        string `json:"path"`
		PublicKey   string `json:"public_key"`
		Fingerprint string `json:"fingerprint"`
	}
	if doubts, _ := ask(a, ops.Doubts); len(keys) == 0 && len(doubts) > 0 {
		console.Warn("a key may be missing: %v", doubts)
	}
	var rows []listed
	for _, key := range sshagent.Distinct(keys) {
		a.warnOfNewer(keystead.Record{Path: key.Path, Doubts: key.Doubts})
		rows = append(rows, listed{key.Path, strings.TrimSpace(string(ssh.MarshalAuthorizedKey(key.Public))), ssh.FingerprintSHA256(key.Public)})
	}
	return list(a, rows, "no key is served; `keystead ssh-agent add PATH` marks one", func(k listed) []string { return []string{k.PublicKey + " " + k.Path} })
}
