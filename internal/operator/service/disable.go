package service

import (
	"context"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

// CheckCanPoll refuses, before anything changes, a wait for the fleet on a node that cannot ask it.
func (s Service) CheckCanPoll(ctx context.Context) error {
	status, err := call(ctx, s, control.StatusRoute, control.None{})
	if err == nil && status.Role == string(home.Agent) {
		return control.Errorf(control.Invalid, "only a signer or replica can ask the others, so --wait does not work on a machine; nothing was changed").
			WithHint("leave --wait out, and run `meshlock fleet` on a signer or replica")
	}
	return err
}

// CheckSpendable needs no quorum to accept a secret. It asks one before it calls a
// secret wrong, because an old head does not list a new set.
func (s Service) CheckSpendable(ctx context.Context, secret trust.Secret) error {
	unlisted := s.CheckListed(ctx, secret)
	if !control.Is(unlisted, control.Refused) {
		return unlisted
	}
	_, err := call(ctx, s, control.ConfirmRoute, min(Briefly, s.Timeout*3/4))
	switch {
	case err == nil:
		return s.CheckListed(ctx, secret)
	case control.Is(err, control.Unavailable):
		return control.Errorf(control.Unavailable, "this node's head does not list that secret, and may be old: %v", err).
			WithHint("give it on the node whose `meshlock status` shows the highest head")
	}
	return control.AsError(unlisted).WithHint("that is by this node's own head; `meshlock disablement check` on a signer answers for the network")
}

// Spend hands the secret only to a node that has just answered. A node that is paused, as it may have
// been while the operator read the question, would act on the secret long after the command had failed.
func (s Service) Spend(ctx context.Context, secret trust.Secret) error {
	if _, err := call(ctx, s, control.StatusRoute, control.None{}); err != nil {
		return err
	}
	_, err := call(ctx, s, control.DisableRoute, secret)
	if control.Is(err, control.Unavailable) {
		return control.AsError(err).WithHint("the node may have the secret and still spend it; `meshlock disablement replace` makes the secret harmless")
	}
	return err
}

// CheckListed refuses a secret that the node's own head does not list.
func (s Service) CheckListed(ctx context.Context, secret trust.Secret) error {
	authority, err := s.Authority(ctx)
	if err != nil {
		return err
	}
	return CheckSecret(secret, authority.Disablements)
}

// CheckSecret refuses a secret whose hash is not in a list.
func CheckSecret(secret trust.Secret, listed []trust.Hash) error {
	if !slices.Contains(listed, secret.Hash()) {
		return control.Errorf(control.Refused, "that is %v", trust.ErrWrongSecret)
	}
	return nil
}
