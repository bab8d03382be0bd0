package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/terminal"
)

func (a *app) tokenWithdraw() *cobra.Command {
	var tokenFile string
	var depots []string
	cmd := &cobra.Command{
		Use:     "withdraw ID|LABEL... | --depot DEPOT",
		Aliases: []string{"revoke"},
		Short:   "Withdraw tokens; machines that they admitted stay",
		Long: `Withdraw tokens, whoever issued them. Machines that they admitted earlier stay.
Give the start of a token's ID, its label, or the token itself with --token-file.

A label or --depot ends every token that was issued with that label, or for that
depot, so far. Later tokens work. --depot does not touch tokens that name no depot.`,
		RunE: a.run(func(args []string) error {
			if named := len(args) > 0 || tokenFile != ""; named == (len(depots) > 0) {
				return invalid("give either the tokens' IDs or labels, or --token-file, or else --depot")
			} else if !named {
				return a.withdrawDepots(depots)
			}
			client := a.signer()
			w, found, err := a.planWithdrawal(client, args, tokenFile)
			if err != nil {
				return err
			}
			count := terminal.Count(found, "token")
			if slices.Contains(w.Labels, trust.LabelLost) {
				count += " and any from 0.8.0 or older that no signer lists"
			}
			if err := a.confirm("Withdraw %s?", count); err != nil {
				return err
			}
			receipt, err := a.withdraw(client, w)
			if err != nil {
				return err
			}
			return a.print(receipt, func() { a.say("Withdrew %s at height %d.", count, receipt.Height) })
		}),
	}
	cmd.Flags().StringVar(&tokenFile, "token-file", "", "withdraw the token in this `file`")
	cmd.Flags().StringArrayVar(&depots, "depot", nil, "withdraw every signer's tokens for this `depot`")
	return cmd
}

// planWithdrawal turns IDs, starts of IDs and labels into a request, and counts the tokens that it names.
func (a *app) planWithdrawal(client *control.Client, names []string, tokenFile string) (w control.Withdrawal, count int, err error) {
	if tokenFile != "" {
		token, err := a.readOwnToken(client, tokenFile)
		if err != nil {
			return w, 0, err
		}
		w.IDs = append(w.IDs, token.Grant.Key)
	}
	var behind error
	if slices.ContainsFunc(names, func(name string) bool { return wholeID(name) == trust.PublicKey{} }) {
		behind = a.catchUpWithin(service.Briefly) // a withdrawal is worth starting without a quorum too
	}
	named := map[trust.PublicKey]bool{}
	for i, name := range names {
		found, err := call(a, client, control.TokenFindRoute, name)
		switch id := wholeID(name); { // name may be a token given by mistake, so no error quotes it
		case err != nil:
			return w, 0, err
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
			if token.Label != composed(name) {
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

// wholeID returns the ID that a text spells out in full, or zero.
func wholeID(text string) (id trust.PublicKey) {
	if id.UnmarshalText([]byte(text)) != nil {
		return trust.PublicKey{}
	}
	return id
}

// withdraw waits until the log holds a withdrawal.
func (a *app) withdraw(client *control.Client, w control.Withdrawal) (receipt control.Receipt, err error) {
	if len(w.Depots)+len(w.Labels) > 0 {
		w.Through, err = a.closingHeight(client, w)
	}
	if err == nil {
		receipt, err = call(a, client, control.WithdrawRoute, w)
	}
	if control.Is(err, control.Unavailable) && control.AsError(err).Hint == "" {
		err = control.AsError(err).WithHint("the tokens may still work; repeat the command, on any signer")
	}
	return receipt, err
}

// closingHeight returns a height that covers every token issued before the command began, which takes a quorum's word.
// Without that it fails, after starting the withdrawal for the tokens that this signer knows of.
func (a *app) closingHeight(client *control.Client, w control.Withdrawal) (uint64, error) {
	status, err := call(a, client, control.StatusRoute, control.None{})
	if err != nil {
		return 0, err
	}
	if behind := a.catchUp(); behind != nil {
		ctx, cancel := context.WithTimeout(a.ctx, min(a.timeout/4, service.Briefly))
		defer cancel()
		w.Through = status.Height
		_, _ = control.WithdrawRoute.Call(ctx, client, w) // the signer goes on trying, and the command fails either way
		return 0, fmt.Errorf("the tokens may still work: %w", behind)
	}
	status, err = call(a, client, control.StatusRoute, control.None{})
	return status.Height, err
}
