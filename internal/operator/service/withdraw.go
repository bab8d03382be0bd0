package service

import (
	"context"
	"fmt"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
	"meshlock/internal/role/signer/admit"
)

// PlanWithdrawal turns IDs, starts of IDs and labels into a request, and counts the tokens that it names.
func (s Service) PlanWithdrawal(ctx context.Context, ids []trust.PublicKey, names []string) (w control.Withdrawal, count int, err error) {
	w.IDs = ids
	var behind error
	if slices.ContainsFunc(names, func(name string) bool { return WholeID(name) == trust.PublicKey{} }) {
		behind = s.CatchUp(ctx, Briefly) // a withdrawal is worth starting without a quorum too
	}
	tokens, err := s.findTokens(ctx, names)
	if err != nil {
		return w, 0, err
	}
	named := map[trust.PublicKey]bool{}
	for i, name := range names {
		found := tokens[i]
		switch id := WholeID(name); { // name may be a token given by mistake, so no error quotes it
		case len(found) > 0:
		case name == trust.LabelLost: // no signer can list such a token until a machine shows it
			w.Labels = append(w.Labels, name)
		case id != trust.PublicKey{}:
			w.IDs = append(w.IDs, id)
		case behind != nil:
			return w, 0, fmt.Errorf("argument %d names no token that this signer knows, but %w", i+1, behind)
		default:
			return w, 0, control.Errorf(control.NotFound, "argument %d is not the ID or label of a token", i+1).WithHint("`meshlock token list --all` shows them")
		}
		for _, token := range found {
			named[token.ID] = true
			if token.Label != selection.Composed(name) {
				w.IDs = append(w.IDs, token.ID)
			} else if !slices.Contains(w.Labels, token.Label) {
				w.Labels = append(w.Labels, token.Label)
			}
		}
	}
	for _, id := range w.IDs {
		named[id] = true
	}
	return w, len(named), nil
}

// findTokens returns the tokens of each name, from one search.
func (s Service) findTokens(ctx context.Context, names []string) (byName [][]control.Token, err error) {
	var found []control.Token
	if len(names) == 1 { // a signer that has not been restarted since an upgrade answers this too
		found, err = call(ctx, s, control.TokenFindRoute, names[0])
	} else if len(names) > 1 {
		found, err = call(ctx, s, control.TokenFindAnyRoute, names)
	}
	byName = make([][]control.Token, len(names))
	naming := admit.Naming(names)
	for _, token := range found {
		for _, i := range naming(token.Label, token.ID) {
			byName[i] = append(byName[i], token)
		}
	}
	return byName, err
}

// WholeID returns the ID that a text spells out in full, or zero.
func WholeID(text string) (id trust.PublicKey) {
	if id.UnmarshalText([]byte(text)) != nil {
		return trust.PublicKey{}
	}
	return id
}

// Withdraw waits until the log holds a withdrawal.
func (s Service) Withdraw(ctx context.Context, w control.Withdrawal) (receipt control.Receipt, err error) {
	if len(w.Depots)+len(w.Labels) > 0 {
		w.Through, err = s.closingHeight(ctx, w)
	}
	if err == nil {
		receipt, err = call(ctx, s, control.WithdrawRoute, w)
	}
	if control.Is(err, control.Unavailable) && control.AsError(err).Hint == "" {
		err = control.AsError(err).WithHint("the tokens may still work; repeat the command, on any signer")
	}
	return receipt, err
}

// closingHeight returns a height that covers every token issued before the command began, which takes a quorum's word.
// Without that it fails, after starting the withdrawal for the tokens that this signer knows of.
func (s Service) closingHeight(ctx context.Context, w control.Withdrawal) (uint64, error) {
	status, err := call(ctx, s, control.StatusRoute, control.None{})
	if err != nil {
		return 0, err
	}
	if behind := s.CatchUp(ctx, s.Timeout); behind != nil {
		ctx, cancel := context.WithTimeout(ctx, min(s.Timeout/4, Briefly))
		defer cancel()
		w.Through = status.Height
		_, _ = control.WithdrawRoute.Call(ctx, s.Node, w) // the signer goes on trying, and the command fails either way
		return 0, fmt.Errorf("the tokens may still work: %w", behind)
	}
	status, err = call(ctx, s, control.StatusRoute, control.None{})
	return status.Height, err
}

// FindPermit turns a name into a key before anything changes, so a withdrawal that is read late cannot end a later permit
// with the same label. It needs a quorum only to say that there is none.
func (s Service) FindPermit(ctx context.Context, name string) (control.Permit, error) {
	named := func() ([]control.Permit, error) {
		held, err := call(ctx, s, control.PermitListRoute, control.None{})
		return slices.DeleteFunc(held.Permits, func(p control.Permit) bool {
			return (!p.Own || selection.Composed(p.Label) != selection.Composed(name)) && !proposal.NamesKey(name, p.Key)
		}), err
	}
	behind := s.CatchUp(ctx, Briefly)
	found, err := named()
	switch {
	case err != nil:
		return control.Permit{}, err
	case len(found) == 0 && behind != nil:
		return control.Permit{}, fmt.Errorf("this signer knows no such permit, but %w", behind)
	case len(found) == 0:
		return control.Permit{}, control.Errorf(control.NotFound, "%v", admit.ErrNoPermit).
			WithHint("`meshlock permit list` shows them; give another signer's permit by its key")
	case len(found) > 1:
		return control.Permit{}, control.Errorf(control.Invalid, "that names %d permits", len(found)).WithHint("give the key that `meshlock permit list` shows")
	}
	return found[0], nil
}

// WithdrawPermit waits until the log holds a permit's withdrawal.
func (s Service) WithdrawPermit(ctx context.Context, p control.Permit) error {
	_, err := call(ctx, s, control.WithdrawRoute, control.Withdrawal{IDs: []trust.PublicKey{p.Key}})
	if control.Is(err, control.Unavailable) {
		return control.AsError(fmt.Errorf("the permit may work again until the log holds its withdrawal: %w", err)).
			WithHint("repeat the command once a quorum is up; `meshlock permit list` shows the permit until then")
	}
	return err
}
