package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/permit"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/service"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
)

func init() { register(groupMachines, (*app).permitCommand) }

func (a *app) permitCommand() *cobra.Command {
	return a.family(&cobra.Command{
		Use:   "permit",
		Short: "Let a provisioning pipeline fetch tokens, with no login on a signer",
		Long: `A permit lets its holder fetch join tokens from one signer, within limits, and do
nothing else.

  on the signer:    meshlock signer run --permit-listen signer1.example.com:7413
                    meshlock permit create imaging --depot leeds --per-day 200 > imaging.permit
  in the pipeline:  meshlock token fetch --permit imaging.permit`,
	}, (*app).permitCreate, (*app).permitList, (*app).permitWithdraw)
}

type createdPermit struct {
	control.Permit
	Secret string `json:"permit"`
}

func (a *app) permitCreate() *cobra.Command {
	var address string
	terms, lifetime := control.Permit{TokenLifetime: 24 * time.Hour}, duration(90*24*time.Hour)
	cmd := &cobra.Command{
		Use:     "create LABEL",
		Short:   "Make a permit and print it; it is a secret",
		Args:    cobra.ExactArgs(1),
		PreRunE: refuseEmptyDepot,
		RunE: a.run(func(args []string) error {
			terms.Depot = composed(terms.Depot)
			if args[0] == "" || terms.PerDay == 0 {
				return invalid("a permit needs a label, and must allow at least one machine a day")
			} else if err := service.CheckTokenRequest(control.TokenRequest{Uses: 1, Depot: terms.Depot, Lifetime: terms.TokenLifetime, Label: args[0]}); err != nil {
				return invalid("%v", err)
			}
			port, err := a.permitPort(address)
			if err != nil {
				return err
			}
			made := permit.Permit{Signer: port, Key: trust.GenerateKey(rand.Reader)}
			terms.Key, terms.Label = made.Key.Public(), args[0]
			if terms, err = a.service(a.signer()).IssuePermit(a.ctx, control.NewPermit{Permit: terms, Lifetime: time.Duration(lifetime)}); err != nil {
				return err
			}
			return a.print(createdPermit{terms, made.Reveal()}, func() { a.say("%s", made.Reveal()) })
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&terms.Depot, "depot", "", "the only depot that its tokens may be for")
	flags.Uint32Var(&terms.PerDay, "per-day", 100, "the most machines that one day's tokens may admit")
	flags.Var((*duration)(&terms.TokenLifetime), "token-expires", "the longest that its tokens may last")
	flags.Var(&lifetime, "expires", "how long the permit lasts")
	flags.StringVar(&address, "address", "", "the `host:port` at which the pipeline reaches this signer (default: its --permit-listen)")
	return cmd
}

func (a *app) permitPort(address string) (trust.Coordinator, error) {
	held, err := call(a, a.signer(), control.PermitListRoute, control.None{})
	if err != nil {
		return trust.Coordinator{}, err
	}
	if held.Listen == "" {
		return trust.Coordinator{}, invalid("this signer has no permit port").
			WithHint(`restart it with --permit-listen HOST:PORT, or with "listen" set in its config.json`)
	}
	address = cmp.Or(address, held.Listen)
	if err := checkAddress("--address", address); err != nil {
		return trust.Coordinator{}, err
	}
	card, err := a.dir(home.Signer).Card()
	return trust.Coordinator{Address: address, Key: card.SealingKey}, err
}

func (a *app) permitList() *cobra.Command {
	return a.withLocal(&cobra.Command{
		Use:   "list",
		Short: "List every signer's permits",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			if err := a.requireCurrent(a.signer()); err != nil {
				return err
			}
			held, err := call(a, a.signer(), control.PermitListRoute, control.None{})
			if err != nil {
				return err
			}
			return a.print(held, func() {
				table := a.table("LABEL", "DEPOT", "TODAY", "PER DAY", "EXPIRES", "SIGNER", "KEY")
				for _, p := range held.Permits {
					ends := p.Expires.Format(time.RFC3339)
					if p.Withdrawn {
						ends = "withdrawn, but not yet in the log"
					}
					table.Row(p.Label, p.Depot, admit.Spending{Day: p.Day, Spent: p.Spent}.On(time.Now()).Spent, p.PerDay, ends, p.Issuer, short(p.Key))
				}
				table.Flush()
			})
		}),
	})
}

func (a *app) permitWithdraw() *cobra.Command {
	return &cobra.Command{
		Use:     "withdraw LABEL|KEY",
		Aliases: []string{"revoke"},
		Short:   "End a permit",
		Long: `End a permit. A label names one of this signer's permits, and the start of a key
names any signer's. The command succeeds once the log holds the withdrawal. If that
cannot be sealed it exits with 5, and the signer keeps trying.`,
		Args: cobra.ExactArgs(1),
		RunE: a.run(func(args []string) error {
			p, err := a.findPermit(args[0])
			if err == nil {
				err = a.confirm("Withdraw the permit %q of %s?", p.Label, p.Issuer)
			}
			if err == nil {
				err = a.withdrawPermit(p)
			}
			if err != nil {
				return err
			}
			return a.print(control.None{}, func() {
				a.say("Withdrawn. The tokens that it fetched still work; `meshlock token withdraw %q` stops them too.", p.Label)
			})
		}),
	}
}

// findPermit turns a name into a key before anything changes, so a withdrawal that is read late cannot end a later permit
// with the same label. It needs a quorum only to say that there is none.
func (a *app) findPermit(name string) (control.Permit, error) {
	named := func() ([]control.Permit, error) {
		held, err := call(a, a.signer(), control.PermitListRoute, control.None{})
		return slices.DeleteFunc(held.Permits, func(p control.Permit) bool {
			return (!p.Own || composed(p.Label) != composed(name)) && !proposal.NamesKey(name, p.Key)
		}), err
	}
	behind := a.catchUpWithin(service.Briefly)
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
		return control.Permit{}, invalid("that names %d permits", len(found)).WithHint("give the key that `meshlock permit list` shows")
	}
	return found[0], nil
}

func (a *app) withdrawPermit(p control.Permit) error {
	_, err := call(a, a.signer(), control.WithdrawRoute, control.Withdrawal{IDs: []trust.PublicKey{p.Key}})
	if control.Is(err, control.Unavailable) {
		return control.AsError(fmt.Errorf("the permit may work again until the log holds its withdrawal: %w", err)).
			WithHint("repeat the command once a quorum is up; `meshlock permit list` shows the permit until then")
	}
	return err
}

func (a *app) tokenFetch() *cobra.Command {
	var permitFile string
	var wanted wire.TokenWanted
	var lifetime duration
	cmd := &cobra.Command{
		Use:     "fetch --permit FILE",
		Short:   "Get a token from a signer over the network, with a permit",
		Args:    noSecretArgument,
		PreRunE: refuseEmptyDepot,
		RunE: a.run(func([]string) error {
			if err := service.CheckTokenRequest(control.TokenRequest{Uses: wanted.Uses, Depot: wanted.Depot, Lifetime: cmp.Or(time.Duration(lifetime), time.Hour)}); err != nil {
				return invalid("%v", err)
			}
			text, err := a.readFile(permitFile)
			if err != nil {
				return err
			}
			held, err := permit.Parse(text)
			if err != nil {
				return invalid("%s: %v", permitFile, err)
			}
			ctx, cancel := context.WithTimeout(a.ctx, a.timeout)
			defer cancel()
			wanted.Depot = composed(wanted.Depot)
			wanted.Seconds = uint32(min((time.Duration(lifetime)+time.Second-1)/time.Second, 1<<31))
			token, err := held.Fetch(ctx, wanted)
			if errors.Is(err, permit.ErrRefused) {
				return control.Errorf(control.Refused, "%v", err)
			} else if err != nil {
				return control.Errorf(control.Unavailable, "%v", err)
			}
			return a.printToken(query.NewToken(token, ""))
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&permitFile, "permit", "", "the `file` that permit create printed")
	flags.Uint32Var(&wanted.Uses, "uses", 1, "how many machines may join with it")
	flags.StringVar(&wanted.Depot, "depot", "", "the only depot that they may join (default: the permit's)")
	flags.Var(&lifetime, "expires", "how long it lasts (default: the longest that the permit allows)")
	cobra.CheckErr(cmd.MarkFlagRequired("permit"))
	return cmd
}
