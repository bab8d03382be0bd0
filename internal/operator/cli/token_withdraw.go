package cli

import (
	"slices"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

func (a *app) tokenWithdraw() *cobra.Command {
	var tokenFile string
	var depots []string
	cmd := &cobra.Command{
		Use:     "withdraw ID|LABEL... | --depot DEPOT",
		Aliases: []string{"revoke"},
		Short:   "Withdraw tokens; machines that they admitted stay",
		Long: `Withdraw tokens, whichever signer issued them. The machines that they have admitted
stay in. Give the first digits of a token's ID, its label, or the token itself with
--token-file.

A label or --depot selects every token that has been issued so far with that label
or for that depot. Tokens that you issue later still work. --depot does not select
tokens that name no depot.`,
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
			receipt, err := a.service(client).Withdraw(a.ctx, w)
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

// planWithdrawal adds the token in a file, if one is given, to those that are named.
func (a *app) planWithdrawal(client *control.Client, names []string, tokenFile string) (control.Withdrawal, int, error) {
	var ids []trust.PublicKey
	if tokenFile != "" {
		token, err := a.readOwnToken(client, tokenFile)
		if err != nil {
			return control.Withdrawal{}, 0, err
		}
		ids = append(ids, token.Grant.Key)
	}
	return a.service(client).PlanWithdrawal(a.ctx, ids, names)
}
