package mail_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/trust"
)

func TestOnlyThePaperKeyAdmitsOnceAThiefHasUsedUpTheIdentities(t *testing.T) {
	t.Parallel()
	v, all := replicatest.NewVault(t, 2)
	laptop, phone := all[0], all[1]
	tablet := crypt.NewDevice(rand.Reader, "tablet")
	pairing := &format.Op{Device: tablet.Identity, Consent: tablet.Consent(laptop.Vault().Hint(), format.Hash{1})}
	known := trust.Signers{Roster: laptop.Roster()}
	v.OK(laptop.Gate.Welcomes(known, laptop.ID(), pairing))
	for i := range format.MaxMembers {
		machine := *phone.Self().Identity
		machine.Name = fmt.Sprint(i)
		known.Learn(&format.Revision{Header: format.Header{Kind: format.Admit, Author: phone.ID(), Op: &format.Op{Device: &machine}}})
	}
	err := laptop.Gate.Welcomes(known, laptop.ID(), pairing)
	knownbug.Shows(t, "a-thief-uses-up-the-identities", err)
	if err != nil && !strings.Contains(err.Error(), "new paper key") {
		t.Errorf("one more than a checkpoint can list gives %v, and not the way out", err)
	}
	v.OK(laptop.Gate.Welcomes(known, laptop.Roster().Paper.ID, pairing))
}
