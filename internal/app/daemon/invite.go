package daemon

import (
	"context"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// Invite writes a one-time code to the output stream, confirms the newcomer
// that uses it, and returns once that device holds the vault.
var Invite = define("invite", ops.NeedsKeys, func(ctx context.Context, s *session, _ ops.None) (newcomer keystead.Newcomer, _ error) {
	invitation, err := s.vault.Invite()
	if err != nil {
		return newcomer, err
	}
	// A lock withdraws the code. A device that has been confirmed is paired, and needs no keys to get the vault.
	ctx, withdraw := context.WithCancel(ctx)
	defer withdraw()
	spare, confirmed := context.AfterFunc(s.using.revoked, withdraw), false
	defer spare()

	_, _ = s.Write([]byte(invitation.Code)) // if the client has gone, ctx ends and withdraws the invitation
	held := s.keys.await(s.using, func() {
		newcomer, err = invitation.Wait(ctx, func(n keystead.Newcomer) bool {
			confirmed = s.confirm(n) && spare()
			return confirmed
		})
	})
	switch {
	case err == nil:
	case s.closing.Err() != nil:
		err = ErrInterrupted
	case !held && !confirmed:
		err = errRevoked
	}
	return newcomer, err
})

// confirm asks the client whether to admit a newcomer. Anything but a yes is a no.
func (s *session) confirm(n keystead.Newcomer) bool {
	if writeValue(s.writer(), frameConfirm, n) != nil {
		return false
	}
	var yes bool
	f, err := s.receive()
	return err == nil && f.decode(frameConfirm, &yes) == nil && yes
}
