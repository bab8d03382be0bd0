package cli

import (
	"github.com/spf13/cobra"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

const localHint = "`meshlock doctor` says what it waits for; --local answers from this node's own head, which may be old"

// withLocal gives --local to a command that calls requireCurrent.
func (a *app) withLocal(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().BoolVar(&a.local, "local", false, "answer from this node's own head, which may be old, without asking a quorum")
	return cmd
}

// requireCurrent comes before an answer about the network. It waits, within
// --timeout, until a signer or replica holds all that was sealed before the call.
// With --local, and on a machine, it says whose head the answer is from instead.
func (a *app) requireCurrent(client *control.Client) error {
	var unconfirmed error
	if !a.local {
		if unconfirmed = a.service(client).CatchUp(a.ctx, a.timeout); unconfirmed == nil {
			return nil
		}
	}
	status, err := a.runningStatus(client)
	switch {
	case err != nil:
		return err
	case status.Enforced().Authority == nil:
		return noHead(&status)
	case status.Role == string(home.Agent):
		a.local = true
		a.note("This machine knows only what it enforces, at height %d. A signer or replica answers for the network.", status.Enforced().Height)
	case a.local:
		a.note("This is the %s's own head, at height %d. No quorum was asked, so it may be old.", status.Role, status.Height)
	case control.Is(unconfirmed, control.Refused):
		return control.Errorf(control.Unavailable, "this signer cannot confirm its head: %v", unconfirmed).
			WithHint("ask a current signer or a replica; --local answers from this node's own head, which may be old")
	case control.Is(unconfirmed, control.Unavailable):
		return control.AsError(unconfirmed).WithHint(localHint)
	default:
		return unconfirmed
	}
	return nil
}

// currentAuthority is authority for a command that shows it.
func (a *app) currentAuthority() (*control.Authority, error) {
	if err := a.requireCurrent(a.client(anyRole...)); err != nil {
		return nil, err
	}
	return a.authority()
}

func noHead(status *control.Status) error {
	if status.Agent != nil && status.Agent.Behind {
		return control.Errorf(control.Unavailable, "this machine knows that its head is old: %s", status.Problem).WithHint("ask a signer or a replica")
	}
	return control.Errorf(control.Unavailable, "the %s has no verified head: %s", status.Role, status.Problem)
}
