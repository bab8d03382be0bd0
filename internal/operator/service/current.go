package service

import (
	"context"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

// RequireCurrent comes before an answer about the network. It waits, within
// the timeout, until a signer or replica holds all that was sealed before the call.
// If local is set, and on a machine, it notes whose head the answer is from instead, and reports that this is the node's own.
func (s Service) RequireCurrent(ctx context.Context, local bool) (ownHead bool, _ error) {
	var unconfirmed error
	if !local {
		// The node gives up first, because it can say why.
		if _, unconfirmed = call(ctx, s, control.ConfirmRoute, s.Timeout*3/4); unconfirmed == nil {
			return false, nil
		}
	}
	status, err := call(ctx, s, control.StatusRoute, control.None{})
	switch {
	case err != nil:
		return false, err
	case status.Enforced().Authority == nil:
		return false, NoHead(&status)
	case status.Role == string(home.Agent):
		s.note("This machine knows only what it enforces, at height %d. A signer or replica answers for the network.", status.Enforced().Height)
	case local:
		s.note("This is the %s's own head, at height %d. No quorum was asked, so it may be old.", status.Role, status.Height)
	case control.Is(unconfirmed, control.Refused):
		return false, control.Errorf(control.Unavailable, "this signer cannot confirm its head: %v", unconfirmed).
			WithHint("ask a current signer or a replica; --local answers from this node's own head, which may be old")
	case control.Is(unconfirmed, control.Unavailable):
		return false, control.AsError(unconfirmed).WithHint(localHint)
	default:
		return false, unconfirmed
	}
	return true, nil
}

// NoHead explains a status that has no authority.
func NoHead(status *control.Status) error {
	if status.Agent != nil && status.Agent.Behind {
		return control.Errorf(control.Unavailable, "this machine knows that its head is old: %s", status.Problem).WithHint("ask a signer or a replica")
	}
	return control.Errorf(control.Unavailable, "the %s has no verified head: %s", status.Role, status.Problem)
}

const localHint = "`meshlock doctor` says what it waits for; --local answers from this node's own head, which may be old"

// Authority asks the node who is trusted at its head.
func (s Service) Authority(ctx context.Context) (*control.Authority, error) {
	status, err := call(ctx, s, control.StatusRoute, control.None{})
	if err == nil && status.Enforced().Authority == nil {
		err = NoHead(&status)
	}
	return status.Enforced().Authority, err
}
