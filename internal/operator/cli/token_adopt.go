package cli

import (
	"math"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/terminal"
)

func (a *app) tokenAdopt() *cobra.Command {
	var through uint64
	cmd := &cobra.Command{
		Use:   "adopt SIGNER",
		Short: "Admit machines here on another signer's tokens, when it is down or retired",
		Long: `Let this signer honour the tokens that another signer has issued so far. Run it
before you retire that signer, when that signer is lost, or in advance as a standby.
Machines that are waiting to join with those tokens then join by themselves.

This signer will vouch for those machines, so first withdraw any listed token that
you do not recognise. The command does not cover permits, or tokens that are issued
later.`,
		Example: "  meshlock token adopt bob --dry-run",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().Uint64Var(&through, "through", 0, "only the tokens that were issued up to this `height`")
	cmd.RunE = a.run(func(args []string) error {
		if !cmd.Flags().Changed("through") {
			through = math.MaxUint64
		}
		return a.adoptTokens(control.AdoptionWanted{Issuer: args[0], Through: through})
	})
	return a.withDryRun(cmd)
}

func (a *app) adoptTokens(wanted control.AdoptionWanted) error {
	signer := a.service(a.signer())
	plan, err := signer.PlanAdoption(a.ctx, wanted)
	if err != nil {
		return err
	}
	count := terminal.Count(plan.Tokens.Count, "token")
	if a.dryRun {
		return a.print(service.Adopted{AdoptionPlan: plan}, func() {
			a.say("Would adopt %s.", count)
			listFirstTokens(a.say, plan.Tokens, control.MaxListed)
		})
	}
	if plan.Tokens.Count > 0 {
		listFirstTokens(a.note, plan.Tokens, control.MaxListed) // a thief could hide a token behind a few
		if err := a.confirm("Vouch for the machines that join with %s of %s?", count, wanted.Issuer); err != nil {
			return err
		}
	}
	adopted, err := signer.Adopt(a.ctx, plan)
	if err != nil {
		return err
	}
	return a.print(adopted, func() {
		if adopted.Receipt == nil {
			a.say("%s has no live token that this signer has yet to adopt.", wanted.Issuer)
		} else {
			a.say("Adopted %s at height %d.", count, adopted.Receipt.Height)
		}
	})
}
