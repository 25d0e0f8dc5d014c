package servercmd

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

// This file is what a publisher does between editions.

func publisherCommands() []*cobra.Command {
	probe := &cobra.Command{
		Use: "probe FILE", Short: "Check that each server answers with its key and in its role, and each mailbox takes a deposit", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if retire, _ := cmd.Flags().GetBool("retire"); retire {
				return inTurn(listProbe)(cmd, args)
			}
			return listProbe(cmd, args)
		},
	}
	probe.Flags().Bool("retire", false, "mark those that fail as retiring")
	roll := &cobra.Command{
		Use: "roll FILE --key KEYFILE --to KEYFILE", Short: "Pass a list on to a new key, and sign it with that", Args: cobra.ExactArgs(1), RunE: inTurn(listRoll),
	}
	roll.Flags().String("key", "", "the key `file` that has signed the list so far")
	roll.Flags().String("to", "", "the key `file` that signs it from now on")
	cobra.CheckErr(errors.Join(roll.MarkFlagRequired("key"), roll.MarkFlagRequired("to")))
	retire := &cobra.Command{
		Use: "retire FILE ADDRESS|KEY", Short: "Have vaults move off a server that is about to stop", Args: cobra.ExactArgs(2), RunE: inTurn(listRetire),
	}
	retire.Flags().Duration("in", 0, "say in the list that it stops after this long")
	return []*cobra.Command{
		probe, roll, retire,
		{Use: "anchor FILE ADDRESS|KEY 1|2|3", Short: "Make a long-lived mailbox an anchor, in one of three groups", Args: cobra.ExactArgs(3), RunE: inTurn(listAnchor)},
		{Use: "convict FILE PROOF...", Short: "Remove the mailboxes that proofs show to have lied", Args: cobra.MinimumNArgs(2), RunE: inTurn(listConvict)},
	}
}

func listRetire(cmd *cobra.Command, args []string) error {
	list, keys, err := readNamed(args[0], args[1])
	if err != nil {
		return err
	}
	list.Retiring = append(list.Retiring, keys...)
	list.EndAnchor(keys[0])
	if in, _ := cmd.Flags().GetDuration("in"); in > 0 {
		for _, role := range []wire.Role{wire.Relay, wire.Mailbox} {
			t := list.Traits(role, keys[0])
			t.Until = time.Now().Add(in).Unix()
			list.SetTraits(role, keys[0], t)
		}
	}
	return writeList(cmd, args[0], list)
}

func listAnchor(cmd *cobra.Command, args []string) error {
	list, keys, err := readNamed(args[0], args[1])
	if err != nil {
		return err
	}
	group, _ := strconv.ParseUint(args[2], 10, 8) // A bad one is out of range.
	if err := list.StartAnchor(keys[0], uint8(group)); err != nil {
		return err
	}
	return writeList(cmd, args[0], list)
}

func listRoll(cmd *cobra.Command, args []string) error {
	old, err := server.ReadKey(cmd.Flag("key").Value.String())
	if err != nil {
		return err
	}
	next, err := server.ReadKey(cmd.Flag("to").Value.String())
	if err != nil {
		return err
	}
	data, err := readList(args[0])
	if err != nil {
		return err
	}
	list, err := serverlist.Parse(data)
	if err != nil {
		return err
	}
	// A hand-over by any other key would cut every vault off from later editions.
	if publisherOf(args[0], list) != publicHalf(old) || old.Equal(next) {
		return fmt.Errorf("%s must be signed with the key in --key, and --to must be another", args[0])
	}
	list.HandOver(old, publicHalf(next))
	if c := list.Charter; c != nil && c.Keeper != c.Publisher {
		list.SignCharter(next, c.Keeper, c.Operators, c.Private) // The keeper signs it.
		return writeList(cmd, args[0], list)
	} else if c != nil {
		list.SignCharter(next, publicHalf(next), c.Operators, c.Private)
	}
	list.Sign(next, time.Now())
	return writeList(cmd, args[0], list)
}

func listConvict(cmd *cobra.Command, args []string) error {
	list, err := readDraft(args[0])
	if err != nil {
		return err
	}
	var liars []wire.Key
	for _, path := range args[1:] {
		keys, err := readConvictions(path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		liars = append(liars, keys...)
	}
	removed := removeServers(list, liars)
	for _, s := range removed {
		fmt.Fprintf(cmd.OutOrStdout(), "removed %q, which signed two receipts that contradict each other\n", s.Addr)
	}
	if len(removed) == 0 {
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "the proofs hold, but the list has none of those servers")
		return err
	}
	return writeList(cmd, args[0], list)
}

// readConvictions returns the keys of the mailboxes that a file's proofs convict. Only a key is proved, not an address.
func readConvictions(path string) ([]wire.Key, error) {
	const maxProofs = 16 << 20
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return convictions(file, maxProofs)
}

func convictions(proofs io.Reader, limit int64) (keys []wire.Key, err error) {
	text, err := io.ReadAll(io.LimitReader(proofs, limit+1))
	if err != nil {
		return nil, err
	} else if int64(len(text)) > limit {
		return nil, errors.New("it is too large to be a file of proofs")
	}
	for more := true; more; more = bytes.Contains(text, []byte("-----BEGIN")) {
		proof, err := format.VerifyProofText(text)
		if err != nil {
			return nil, err
		}
		if proof.Fault == nil {
			return nil, errors.New("this proof is about a device, not a server")
		}
		keys = append(keys, proof.Fault.Server)
		_, text = pem.Decode(text)
	}
	return keys, nil
}

func listProbe(cmd *cobra.Command, args []string) error {
	list, err := readDraft(args[0])
	if err != nil {
		return err
	}
	servers := slices.Concat(list.Relays, list.Mailboxes)
	faults := make([]error, len(servers))
	var probes errgroup.Group
	probes.SetLimit(32)
	for i, s := range servers {
		probes.Go(func() error {
			// A server in both roles is a mailbox.
			faults[i] = probe(cmd.Context(), s, slices.ContainsFunc(list.Mailboxes, func(m wire.Server) bool { return m.Key == s.Key }))
			return nil
		})
	}
	_ = probes.Wait()
	var failed []wire.Key
	var inService, failing [2]int // by role, since a list has far fewer mailboxes than relays
	for i, s := range servers {
		role := 0
		if i >= len(list.Relays) {
			role = 1
		}
		if slices.Contains(list.Retiring, s.Key) {
			if faults[i] == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%q is retiring, but answers; `list add` with its line puts it back in service\n", s.Addr)
			}
		} else if inService[role]++; faults[i] != nil {
			failing[role]++
			failed = append(failed, s.Key)
			fmt.Fprintf(cmd.OutOrStdout(), "%q: %q\n", s.Addr, faults[i].Error())
		}
	}
	switch retire, _ := cmd.Flags().GetBool("retire"); {
	case failed == nil:
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "every server in service answers")
		return err
	case !retire:
		return fmt.Errorf("%d of %d servers do not answer as listed", len(failed), inService[0]+inService[1])
	case 2*failing[0] > inService[0] || 2*failing[1] > inService[1]:
		return errors.New("most servers of one role do not answer, so the fault may be brief or at this end; none was retired")
	}
	list.Retiring = append(list.Retiring, failed...)
	return writeList(cmd, args[0], list)
}

func probe(ctx context.Context, s wire.Server, asMailbox bool) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var channel wire.Name
	_, _ = rand.Read(channel[:])
	conn, err := transport.Dialer{}.Connect(ctx, s, channel)
	if err != nil {
		return err
	}
	defer conn.Close()
	// Only a mailbox has a quota.
	if isMailbox := conn.Welcome.Quota > 0; isMailbox != asMailbox {
		return errors.New("it is listed in the wrong role")
	}
	if !asMailbox {
		return nil
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_, err = leaveDeposit(conn, channel)
	if refused, ok := errors.AsType[*transport.RefusedError](err); ok && (refused.Limit == wire.LimitAddressBoxes || refused.Limit == wire.LimitAddressBytes) {
		return nil // This machine has probed too often today, which says nothing of the mailbox.
	}
	return err
}

// leaveDeposit puts a few bytes in a new box, since a mailbox whose disk is full still answers.
func leaveDeposit(conn io.ReadWriter, box wire.Name) (wire.Slot, error) {
	_, key, _ := ed25519.GenerateKey(nil)
	part := wire.Part{Data: []byte("probe")}
	slot := wire.NewSlot(key, box, 1, part.Data)
	if _, err := conn.Write(wire.Append(nil, &wire.CheckIn{Slot: slot, Keep: []wire.PartID{part.ID}, Upload: []wire.Part{part}})); err != nil {
		return slot, err
	}
	answer, err := wire.Read(conn)
	switch answer := answer.(type) {
	case nil:
		return slot, fmt.Errorf("it does not answer a deposit: %w", err)
	case *wire.Refusal:
		return slot, &transport.RefusedError{Refusal: *answer}
	case *wire.CheckedIn:
		if len(answer.Missing) > 0 {
			return slot, &transport.RefusedError{Refusal: wire.Refusal{Code: wire.RefusedFull, Limit: answer.Limit}}
		}
		return slot, nil
	}
	return slot, errors.New("it answers a deposit with something else")
}
