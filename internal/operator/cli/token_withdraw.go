package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"meshlock/internal/core/codec"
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
		PreRunE: func(cmd *cobra.Command, _ []string) error { return refuseEmpty(cmd, "token-file") },
		RunE: a.run(func(args []string) error {
			if named := len(args) > 0 || tokenFile != ""; named == (len(depots) > 0) {
				return invalid("give either the tokens' IDs or labels, or --token-file, or else --depot")
			} else if !named {
				return a.withdrawDepots(depots)
			}
			return a.withdrawNamed(args, tokenFile)
		}),
	}
	cmd.Flags().StringVar(&tokenFile, "token-file", "", "withdraw the token in this `file`")
	cmd.Flags().StringArrayVar(&depots, "depot", nil, "withdraw every signer's tokens for this `depot`")
	return cmd
}

func (a *app) withdrawNamed(names []string, tokenFile string) error {
	client := a.signer()
	plan, err := a.planWithdrawal(client, names, tokenFile)
	if err != nil {
		if plan.mistyped > 0 {
			a.finishWithdrawal(client, nil, names[plan.mistyped-1:plan.mistyped])
		}
		return err
	}
	count := terminal.Count(plan.listed, "token")
	if plan.unmatched > 0 || slices.Contains(plan.Labels, trust.LabelLost) {
		count += " and any from 0.8.0 or older that no signer lists"
	}
	if err := a.confirm("Withdraw %s?", count); err != nil {
		return err
	}
	if len(plan.unknown) > 0 {
		return a.withdrawKnown(client, plan.Withdrawal, plan.unknown, plan.behind)
	}
	receipt, err := a.withdraw(client, plan.Withdrawal)
	if err != nil {
		return err
	}
	if plan.behind == nil {
		a.finishWithdrawal(client, nil, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(plan.Labels, name) }))
	}
	if plan.unmatched > 0 { // it may be mistyped, so the command must not succeed
		return fmt.Errorf("%w in the log; it was withdrawn as a label all the same at height %d, with the other arguments, since a token from 0.8.0 or older may not be logged yet; that has also ended any token labelled %s",
			noSuchToken(plan.unmatched), receipt.Height, trust.LabelLost)
	} else if err := a.refuseUnlisted(client, names, plan.unlisted); err != nil {
		return fmt.Errorf("the arguments were withdrawn at height %d, but %w", receipt.Height, err)
	}
	return a.print(receipt, func() { a.say("Withdrew %s at height %d.", count, receipt.Height) })
}

// refuseUnlisted fails if any of some arguments, which have been withdrawn as IDs, is a permit's key or names nothing.
func (a *app) refuseUnlisted(client *control.Client, names []string, unlisted []int) error {
	if len(unlisted) == 0 {
		return nil
	}
	permits, err := call(a, client, control.PermitsWithdrawnRoute, control.None{})
	if err != nil {
		return err
	}
	for _, i := range unlisted {
		if at := slices.IndexFunc(permits, func(p control.Permit) bool { return p.Key == wholeID(names[i]) }); at >= 0 {
			return control.Errorf(control.NotFound, "argument %d is a permit's key, so the tokens that the permit fetched may still work", i+1).
				WithHint("to end them, give its label, %q", permits[at].Label)
		}
	}
	var ids []string
	for _, i := range unlisted {
		ids = append(ids, names[i])
	}
	found, err := call(a, client, control.TokenFindEachRoute, ids) // the withdrawal has brought the signer up to date
	unknown := slices.IndexFunc(found, func(tokens []control.Token) bool { return len(tokens) == 0 })
	if err != nil || unknown < 0 {
		return err
	}
	if may, err := a.mayLabelUnlogged(client, trust.LabelLost); err != nil || !may {
		return cmp.Or(err, noSuchToken(unlisted[unknown]+1))
	}
	a.note("Argument %d is the ID of no logged token. It may be mistyped, or be of a token from 0.8.0 or older that only its issuer knows.", unlisted[unknown]+1)
	return nil
}

// noSuchToken gives an argument's number, since its text may be a token that was given by mistake.
func noSuchToken(argument int) error {
	return control.Errorf(control.NotFound, "argument %d is not the ID or label of a token", argument).WithHint("`meshlock token list --all` shows them")
}

type withdrawalPlan struct {
	control.Withdrawal
	// listed counts the tokens that it is known to name.
	listed int
	// unmatched is the number of an argument that can only be the label of unlogged tokens, or 0.
	unmatched int
	// mistyped is the number of an argument that names no token at a confirmed head, or 0.
	mistyped int
	// unlisted are the indexes of the arguments that are whole IDs, of no token that the signer lists.
	unlisted []int
	// unknown are the arguments that name no token at a head which no quorum has confirmed, and behind says why none has.
	unknown []string
	behind  error
}

// planWithdrawal turns IDs, starts of IDs and labels into a request.
func (a *app) planWithdrawal(client *control.Client, names []string, tokenFile string) (plan withdrawalPlan, _ error) {
	if tokenFile != "" {
		token, err := a.readOwnToken(client, tokenFile)
		if err != nil {
			return plan, err
		}
		plan.IDs = append(plan.IDs, token.Grant.Key)
	}
	if slices.ContainsFunc(names, func(name string) bool { return wholeID(name) == trust.PublicKey{} }) {
		plan.behind = a.catchUpWithin(service.Briefly) // a withdrawal is worth starting without a quorum too
	}
	each, err := call(a, client, control.TokenFindEachRoute, names)
	if err != nil {
		return plan, err
	}
	named := map[trust.PublicKey]bool{}
	for i, name := range names {
		found := each[i]
		switch id := wholeID(name); {
		case len(found) > 0:
		case name == trust.LabelLost: // no signer can list such a token until a machine shows it
			plan.Labels = append(plan.Labels, name)
		case id != trust.PublicKey{}:
			plan.IDs, plan.unlisted = append(plan.IDs, id), append(plan.unlisted, i)
		case plan.behind != nil && trust.CheckName(composed(name)) == nil: // so it is no secret
			plan.unknown = append(plan.unknown, name)
		case plan.behind != nil:
			return plan, fmt.Errorf("nothing was withdrawn: argument %d names no token that this signer knows, but %w", i+1, plan.behind)
		default:
			if may, err := a.mayLabelUnlogged(client, name); err != nil {
				return plan, err
			} else if !may {
				plan.mistyped = i + 1
				return plan, noSuchToken(i + 1)
			}
			plan.Labels, plan.unmatched = append(plan.Labels, name), i+1
		}
		for _, token := range found {
			named[token.ID] = true
			if token.Label != composed(name) {
				plan.IDs = append(plan.IDs, token.ID)
			} else if !slices.Contains(plan.Labels, token.Label) {
				plan.Labels = append(plan.Labels, token.Label)
			}
		}
	}
	for _, id := range plan.IDs {
		named[id] = true
	}
	plan.listed = len(named)
	return plan, nil
}

// mayLabelUnlogged reports whether a token that the log lacks may have a label. That takes a network which began without records.
// A secret that was given by mistake is too long for a label, so it is never logged.
func (a *app) mayLabelUnlogged(client *control.Client, label string) (bool, error) {
	var genesis trust.Checkpoint
	encoded, err := call(a, client, control.GenesisRoute, control.None{})
	if err == nil {
		err = codec.Decode(encoded, &genesis)
	}
	return err == nil && !genesis.Summary.Authority.HasRecords() && trust.CheckName(label) == nil, err
}

// wholeID returns the ID that a text spells out in full, or zero.
func wholeID(text string) (id trust.PublicKey) {
	if id.UnmarshalText([]byte(text)) != nil {
		return trust.PublicKey{}
	}
	return id
}

// withdraw waits until the log holds a withdrawal. Only a quorum knows a height that covers every token issued before the command.
func (a *app) withdraw(client *control.Client, w control.Withdrawal) (receipt control.Receipt, err error) {
	if len(w.Depots)+len(w.Labels) > 0 {
		if w.Through, err = a.service(client).ConfirmedHeight(a.ctx, a.timeout); err != nil {
			return receipt, a.withdrawKnown(client, w, nil, err)
		}
	}
	receipt, err = call(a, client, control.WithdrawRoute, w)
	if control.Is(err, control.Unavailable) && control.AsError(err).Hint == "" {
		err = control.AsError(err).WithHint("the tokens may still work; repeat the command, on any signer")
	} else if err == nil {
		a.finishWithdrawal(client, w.Depots, w.Labels)
	}
	return receipt, err
}

// finishWithdrawal ends any alarm that an earlier run without a quorum has left. If that fails, the alarm only stays up.
func (a *app) finishWithdrawal(client *control.Client, depots, names []string) {
	if len(depots)+len(names) > 0 {
		_, _ = call(a, client, control.FinishedRoute, control.WithdrawalSubjects{Depots: depots, Names: names})
	}
}

// withdrawKnown has a signer that lacks a quorum end the tokens up to its own height, and raise an alarm for the rest.
// It returns the command's failure.
func (a *app) withdrawKnown(client *control.Client, w control.Withdrawal, unknown []string, cause error) error {
	ctx, cancel := context.WithTimeout(a.ctx, min(a.timeout/4, service.Briefly))
	defer cancel()
	outcome := "nothing was withdrawn"
	if status, err := client.RunningStatus(ctx); err == nil {
		w.Through = status.Height
		subjects, raised := control.WithdrawalSubjects{Depots: w.Depots, Names: slices.Concat(w.Labels, unknown), Through: w.Through}, make(chan error, 1)
		go func() { // it waits for the disk, and the withdrawal must not
			_, err := control.UnfinishedRoute.Call(ctx, client, subjects)
			raised <- err
		}()
		if startWithdrawal(ctx, client, w) {
			outcome = fmt.Sprintf("this signer was asked to end those that it knows of, and %s that was issued after height %d", outcome, w.Through)
		}
		if <-raised == nil {
			outcome += "; its alarm stays up until then"
		}
	}
	return fmt.Errorf("the tokens may still work: %w; repeat the command on a signer that has a quorum: %s", cause, outcome)
}

// startWithdrawal reports whether the signer may have taken a withdrawal on.
func startWithdrawal(ctx context.Context, client *control.Client, w control.Withdrawal) bool {
	if len(w.IDs)+len(w.Depots)+len(w.Labels) == 0 {
		return false
	}
	_, err := control.WithdrawRoute.Call(ctx, client, w)
	return err == nil || control.Is(err, control.Unavailable)
}
