package cli

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// withdrawDepots is `token withdraw --depot`.
func (a *app) withdrawDepots(depots []string) error {
	for i := range depots {
		if depots[i] = composed(depots[i]); depots[i] == "" {
			return invalid("--depot needs a depot's name")
		} else if err := checkTokenRequest(control.TokenRequest{Uses: 1, Depot: depots[i], Lifetime: time.Hour}); err != nil {
			return invalid("%v", err)
		}
	}
	if err := a.confirm("Withdraw every signer's tokens for %s?", depotNames(depots)); err != nil {
		return err
	}
	receipt, err := a.closeDepots(a.signer(), depots, a.timeout)
	if control.Is(err, control.Unavailable) {
		return control.AsError(err).WithHint("the tokens may still work; repeat the command, on any signer")
	}
	if err != nil {
		return err
	}
	closed := control.Closed{Receipt: receipt, Depots: depots}
	return a.print(closed, func() { a.say("Withdrew every token for %s at height %d.", depotNames(depots), receipt.Height) })
}

// closeDepots numbers each closure itself, so that a request which outlives this command cannot close a depot a second time.
func (a *app) closeDepots(client *control.Client, depots []string, patience time.Duration) (control.Receipt, error) {
	ctx, cancel := context.WithTimeout(a.ctx, patience)
	defer cancel()
	request := control.Closure{Depots: depots, Numbers: map[string]uint64{}, Patience: patience * 3 / 4}
	for {
		reply, err := control.WithdrawDepotsRoute.Call(ctx, client, request)
		if err != nil || len(reply.Again) == 0 {
			return reply.Receipt, err
		}
		request.Numbers = reply.Again
	}
}

func depotNames(depots []string) string {
	const shown = 5
	var names []string
	for _, depot := range depots[:min(len(depots), shown)] {
		names = append(names, strconv.Quote(depot))
	}
	switch {
	case len(depots) == 1:
		return "depot " + names[0]
	case len(depots) > shown:
		names = append(names, "...")
	}
	return terminal.Count(len(depots), "depot") + " (" + strings.Join(names, ", ") + ")"
}

// expectRevocation has the signer close the depots that revoking some machines empties, whenever that is sealed.
func (a *app) expectRevocation(client *control.Client, machines []control.Machine, keepTokens bool) error {
	_, err := call(a, client, control.ExpectRoute, control.Expected{Machines: targetsOf(machines), KeepTokens: keepTokens})
	return err
}

func describeKept(line func(string, ...any), depots []string) {
	if len(depots) > 0 {
		line("It does NOT withdraw the tokens for %s, which it leaves empty: the log has a --keep-tokens, which outranks it.", depotNames(depots))
		line("`meshlock token withdraw --depot` ends them, on any signer.")
	}
}

// checkClosures looks again at a proposal that would not do with tokens as its command has asked. Approvers go by
// the log, and the command's wish was not in that yet. It says so if that still holds after a short wait.
func (a *app) checkClosures(client *control.Client, review *control.Review, keepTokens bool) {
	ctx, cancel := context.WithTimeout(a.ctx, min(a.timeout, briefly))
	defer cancel()
	unkept := func() bool { return keepTokens && len(review.Depots) > 0 }
	for unkept() || len(review.DepotsKept) > 0 {
		now, err := control.ReviewRoute.Call(ctx, client, review.Proposal)
		if err != nil {
			break
		}
		if review.Depots, review.DepotsKept = now.Depots, now.DepotsKept; !unkept() {
			break // a closure has had its wait
		}
		time.Sleep(briefly / 40)
	}
	if describeKept(a.note, review.DepotsKept); unkept() {
		a.note("--keep-tokens is NOT sealed yet. Until it is, approving proposal %s can withdraw every token for %s.", review.ID, depotNames(review.Depots))
	}
}

// closeEmptied waits for the closures that are owed once some machines have been revoked, or proposed for that.
// The depots that the operator has agreed to are closed too, though a machine has joined or left since the plan.
func (a *app) closeEmptied(client *control.Client, r *revocation, machines []control.Machine, agreed []string) error {
	patience := a.timeout
	if pending(r.Proposals...) != nil { // proposals are of use without a quorum
		patience = min(patience, briefly)
	}
	ctx, cancel := context.WithTimeout(a.ctx, patience)
	defer cancel()
	closed, err := control.CloseEmptiedRoute.Call(ctx, client, targetsOf(machines))
	var open []string
	if err == nil {
		open = a.stillToClose(ctx, client, machines, withoutDepots(agreed, closed.Depots), closed.Kept)
	}
	if len(open) > 0 {
		switch _, err := a.closeDepots(client, open, patience); {
		case err == nil:
			a.note("Machines may have joined or left %s since the plan. `meshlock list --depot` shows who is there.", depotNames(open))
			closed.Depots, r.unemptied = slices.Sorted(slices.Values(slices.Concat(closed.Depots, open))), true
		case pending(r.Proposals...) != nil:
			a.note("The tokens for %s may still work: run `meshlock token withdraw --depot`, on any signer.", depotNames(open))
		default:
			return control.Errorf(control.Unavailable, "the revocation went ahead, but the tokens for %s may still work: %v", depotNames(open), err).
				WithHint("run `meshlock token withdraw --depot`, on any signer")
		}
	}
	switch {
	case err != nil && pending(r.Proposals...) != nil:
		a.note("The tokens of the depots that this empties are not withdrawn yet. The signer keeps trying.")
	case err != nil:
		return warnOfTokens(control.Errorf(control.Unavailable, "the revocation went ahead, but the tokens of a depot that it emptied may still work: %v", err).
			WithHint("repeat the command"), agreed)
	case len(closed.Depots) > 0 && r.TokensWithdrawn:
		r.Depots = slices.Compact(slices.Sorted(slices.Values(append(r.Depots, closed.Depots...))))
	case len(closed.Depots) > 0:
		r.Depots, r.TokensWithdrawn = closed.Depots, true
	}
	return nil
}

// stillToClose leaves out of some agreed depots those that another command has settled. In doubt a depot stays in.
func (a *app) stillToClose(ctx context.Context, client *control.Client, machines []control.Machine, agreed, kept []string) []string {
	if len(agreed) == 0 {
		return nil
	}
	closed, err := control.ClosedAfterRoute.Call(ctx, client, targetsOf(machines))
	if rest := withoutDepots(agreed, closed); err == nil && len(rest) < len(agreed) {
		a.note("The tokens for %s were withdrawn after these machines had gone. Any that were issued since still work.", depotNames(withoutDepots(agreed, rest)))
		agreed = rest
	}
	open := withoutDepots(agreed, kept)
	if len(open) < len(agreed) {
		a.note("The tokens for %s were NOT withdrawn: a later --keep-tokens outranks this command.", depotNames(withoutDepots(agreed, open)))
	}
	return open
}

// warnOfTokens is for a revocation that fails once it is under way. The signer closes only the depots that it empties.
func warnOfTokens(err error, agreed []string) error {
	if len(agreed) == 0 || !control.Is(err, control.Unavailable) {
		return err
	}
	warned := control.AsError(err)
	warned.Message += "\nthe tokens for " + depotNames(agreed) + " may still work, even after a repeat: `meshlock token withdraw --depot` ends them, on any signer"
	return warned
}

func withoutDepots(depots, others []string) []string {
	return slices.DeleteFunc(slices.Clone(depots), func(depot string) bool {
		return slices.ContainsFunc(others, func(other string) bool { return trust.FoldName(other) == trust.FoldName(depot) })
	})
}
