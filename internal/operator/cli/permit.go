package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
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
		Short: "Let a program fetch tokens, read or revoke, with no login on a signer",
		Long: `A permit lets its holder use any signer, within limits. By default it only fetches
join tokens. Over the HTTP API it may also read. It may revoke and suspend at the
signer that made it, and at those that have accepted it. It never approves.

  on the signer:    meshlock signer run --permit-listen signer1.example.com:7413
                    meshlock permit create imaging --depot leeds --per-day 200 > imaging.permit
  in the pipeline:  meshlock token fetch --permit imaging.permit

  on the signer:    meshlock signer run --api signer1.example.com:7414
                    meshlock permit create mdm --may read,revoke > mdm.permit
  anywhere:         grep ^Authorization mdm.permit > mdm.header
                    curl --cacert mdm.permit -H @mdm.header https://signer1.example.com:7414/v1/machines`,
	}, (*app).permitCreate, (*app).permitList, (*app).permitAccept, (*app).permitWithdraw)
}

type createdPermit struct {
	control.Permit
	// Secret is the text of the permit's file.
	Secret string `json:"permit"`
	// API and Bearer are set if the signer serves the HTTP API.
	API    *control.API `json:"api,omitempty"`
	Bearer string       `json:"bearer,omitempty"`
}

func (a *app) permitCreate() *cobra.Command {
	var address string
	terms := control.NewPermit{Permit: control.Permit{TokenLifetime: 24 * time.Hour}, Lifetime: 90 * 24 * time.Hour}
	cmd := &cobra.Command{
		Use:   "create LABEL",
		Short: "Make a permit and print it; it is a secret",
		Long: `Make a permit and print it. Each permit has a new secret, and a label that is in use
is refused. After exit code 5, repeat the command: it prints the permit that the
unfinished run made. With --request-key, every run with that key and the same terms
prints the same permit, so a script can ask again for an answer that it lost.`,
		Args:    cobra.ExactArgs(1),
		PreRunE: func(cmd *cobra.Command, _ []string) error { return refuseEmpty(cmd, "request-key") },
	}
	cmd.RunE = a.run(func(args []string) error {
		terms.Label = args[0]
		if err := checkPermitTerms(cmd, &terms.Permit); err != nil {
			return err
		} else if err := a.service(a.signer()).CheckTags(a.ctx, terms.Tags); err != nil {
			return err
		}
		made, err := a.createPermit(terms, address)
		if err != nil {
			return err
		}
		return a.print(made, func() { a.say("%s", made.Secret) })
	})
	flags := cmd.Flags()
	flags.StringSliceVar(&terms.Scopes, "may", []string{control.ScopeTokens}, "its `scopes`: any of tokens, read, revoke, suspend (which also resumes, and proposes reinstatements) and withdraw (any token)")
	flags.StringArrayVar(&terms.Depots, "depot", nil, "a `depot` to which it is limited (repeatable)")
	tagsFlag(cmd, &terms.Tags, "tag", "give the machines of its tokens these `tags`")
	flags.Uint32Var(&terms.PerDay, "per-day", 100, "the most machines that one day's tokens may admit")
	flags.Uint32Var(&terms.RevocationsPerDay, "revocations-per-day", 10, "the most machines that it may ask to revoke, suspend or let back in during one day")
	flags.Var((*duration)(&terms.TokenLifetime), "token-expires", "the longest that its tokens may last")
	flags.Var((*duration)(&terms.Lifetime), "expires", "how long the permit lasts")
	flags.StringVar(&terms.RequestKey, "request-key", "", "a `text` that marks repeats of this request")
	flags.StringVar(&address, "address", "", "the `host:port` at which token fetch reaches this signer (default: its --permit-listen)")
	return cmd
}

// checkPermitTerms also composes the depots' names, and clears the daily counts of the scopes that the permit lacks.
func checkPermitTerms(cmd *cobra.Command, terms *control.Permit) error {
	scopes, err := control.ParseScopes(terms.Scopes)
	switch {
	case err != nil:
		return err
	case scopes == 0:
		return invalid("--may is empty")
	case slices.Contains(terms.Depots, ""):
		return invalid("--depot is empty")
	case terms.Label == "" || terms.PerDay == 0 || terms.RevocationsPerDay == 0:
		return invalid("a permit needs a label, and must allow at least one machine a day")
	case scopes&(trust.ScopeRevoke|trust.ScopeSuspend) == 0 && cmd.Flags().Changed("revocations-per-day"):
		return invalid("--revocations-per-day goes with --may revoke or suspend")
	case scopes&trust.ScopeTokens == 0 && (cmd.Flags().Changed("token-expires") || cmd.Flags().Changed("address")):
		return invalid("--token-expires and --address go with --may tokens")
	case scopes&trust.ScopeTokens == 0 && len(terms.Tags) > 0:
		return invalid("--tag goes with --may tokens")
	case scopes&trust.ScopeTokens == 0 && cmd.Flags().Changed("per-day"):
		return invalid("--per-day goes with --may tokens").WithHint("--revocations-per-day limits revocations")
	}
	terms.Scopes = control.ScopeNames(scopes)
	if scopes&(trust.ScopeRevoke|trust.ScopeSuspend) == 0 {
		terms.RevocationsPerDay = 0
	}
	if scopes&trust.ScopeTokens == 0 {
		terms.PerDay = 0
	}
	if err := service.CheckTokenRequest(control.TokenRequest{Uses: 1, Lifetime: terms.TokenLifetime, Label: terms.Label}); err != nil {
		return invalid("%v", err)
	}
	for i, depot := range terms.Depots {
		terms.Depots[i] = composed(depot)
	}
	return checkDepotNames(terms.Depots)
}

// createPermit writes a file with a part for each port that the signer has. The API's part has
// the header that a caller sends and the certificate that it pins, in forms that curl reads as they are.
func (a *app) createPermit(terms control.NewPermit, address string) (made createdPermit, _ error) {
	ports, err := call(a, a.signer(), control.PermitListRoute, control.None{})
	switch {
	case err != nil:
		return made, err
	case ports.API == nil && !slices.Equal(terms.Scopes, []string{control.ScopeTokens}):
		return made, invalid("this signer serves no API, which those scopes need").
			WithHint(`restart it with --api HOST:PORT, or with "api" set in its config.json`)
	case ports.Listen == "" && (ports.API == nil || address != ""):
		return made, invalid("this signer has no permit port").
			WithHint(`restart it with --permit-listen HOST:PORT, or with "listen" set in its config.json`)
	}
	var port trust.Coordinator
	if ports.Listen != "" {
		if port, err = a.permitPort(cmp.Or(address, ports.Listen)); err != nil {
			return made, err
		}
	}
	created, err := a.requestPermit(terms)
	if err != nil {
		return made, err
	} else if created.Repeated {
		a.note("An earlier run of this request made the permit, at height %d. It expires at %s.", created.Height, created.Expires.Format(time.RFC3339))
	}
	made.Permit = created.Permit
	key := trust.NewKey(created.Seed)
	if ports.Listen != "" {
		made.Secret = permit.Permit{Signer: port, Key: key}.Reveal()
	}
	if ports.API != nil {
		made.API, made.Bearer = ports.API, permit.Bearer(key)
		made.Secret += permit.APILines(made.API.URL, "Authorization: Bearer "+made.Bearer+"\n"+made.API.Certificate)
	}
	return made, nil
}

// requestPermit gives a request that has no key a random one, which it keeps in the signer's folder until the request has an answer.
// So only the repeat of an unfinished run gets that run's permit, whose secret nobody has seen.
func (a *app) requestPermit(terms control.NewPermit) (control.CreatedPermit, error) {
	signer := a.service(a.signer())
	if terms.RequestKey != "" {
		return signer.CreatePermit(a.ctx, terms)
	}
	dir := a.dir(home.Signer)
	path := dir.Path(fmt.Sprintf("permit-request-%.8x", sha256.Sum256(fmt.Appendf(nil, "%#v", terms))))
	kept, _ := home.ReadFile(path)
	if terms.RequestKey = string(kept); terms.RequestKey == "" {
		terms.RequestKey = rand.Text()
		_ = dir.AsOwner(func() error { return home.WriteNew(path, []byte(terms.RequestKey)) }) // without it, a repeat is refused
	}
	created, err := signer.CreatePermit(a.ctx, terms)
	if control.Is(err, control.Unavailable) || a.ctx.Err() != nil && err != nil {
		return created, err
	}
	switch stays := os.Remove(path); {
	case len(kept) == 0:
	case stays != nil && !errors.Is(stays, fs.ErrNotExist):
		return control.CreatedPermit{}, fmt.Errorf("cannot mark the request as answered: %w", stays)
	case control.Is(err, control.Refused): // the unfinished run's permit may have ended since
		terms.RequestKey = ""
		return a.requestPermit(terms)
	}
	return created, err
}

func (a *app) permitPort(address string) (trust.Coordinator, error) {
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
			status, err := a.runningStatus(a.signer())
			if err != nil {
				return err
			}
			held, err := call(a, a.signer(), control.PermitListRoute, control.None{})
			if err != nil {
				return err
			}
			return cmp.Or(a.print(held, func() {
				table := a.table("LABEL", "DEPOT", "TODAY", "PER DAY", "EXPIRES", "SIGNER", "KEY", "MAY")
				for _, p := range held.Permits {
					ends := p.Expires.Format(time.RFC3339)
					if p.Withdrawn {
						ends = "withdrawn, but not yet in the log"
					}
					table.Row(p.Label, cmp.Or(strings.Join(p.Depots, ", "), p.Depot), admit.Spending{Day: p.Day, Spent: p.Spent}.On(time.Now()).Spent, p.PerDay, ends, p.Issuer, short(p.Key), scopesText(p))
				}
				table.Flush()
			}), checkSwitched(status.Authority, "permits"))
		}),
	})
}

func scopesText(p control.Permit) string {
	text := strings.Join(p.Scopes, ", ")
	if len(p.Tags) > 0 {
		text = strings.Replace(text, control.ScopeTokens, "tokens tagged "+tagsCell(p.Tags), 1)
	}
	if p.RevocationsPerDay > 0 {
		text += fmt.Sprintf(" (%d a day)", p.RevocationsPerDay)
	}
	if len(p.AcceptedBy) > 0 {
		text += ", accepted by " + strings.Join(p.AcceptedBy, " and ")
	}
	return text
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
			p, logged, err := a.findPermit(args[0])
			outcome := "Withdrawn"
			switch {
			case err != nil:
			case logged:
				outcome, err = fmt.Sprintf("The permit %q of %s is withdrawn already", p.Label, p.Issuer), a.service(a.signer()).AwaitSaved(a.ctx)
			default:
				err = a.withdrawPermit(p)
			}
			if err != nil {
				return err
			}
			return a.print(control.None{}, func() {
				a.say("%s. The tokens that it fetched still work; `meshlock token withdraw %q` stops them too.", outcome, p.Label)
			})
		}),
	}
}

// findPermit turns a name into a key before anything changes, so a withdrawal that is read late cannot end a later permit
// with the same label. It needs a quorum only to say that there is none.
// Logged says that the log has its withdrawal already.
func (a *app) findPermit(name string) (p control.Permit, logged bool, _ error) {
	labelled := func(p control.Permit) bool { return composed(p.Label) == composed(name) }
	other := func(p control.Permit) bool { return (!p.Own || !labelled(p)) && !proposal.NamesKey(name, p.Key) }
	behind := a.catchUpWithin(service.Briefly)
	held, err := call(a, a.signer(), control.PermitListRoute, control.None{})
	elsewhere := false
	for _, namesake := range held.Permits {
		if labelled(namesake) && other(namesake) {
			elsewhere = true
			a.note("%s has a permit with that label too, which is not withdrawn. Its key is %s.", namesake.Issuer, short(namesake.Key))
		}
	}
	found := slices.DeleteFunc(held.Permits, other)
	switch {
	case err != nil:
		return p, false, err
	case len(found) == 1:
		return found[0], false, nil
	case len(found) > 1:
		return p, false, invalid("that names %d permits", len(found)).WithHint("give the key that `meshlock permit list` shows")
	case behind != nil:
		return p, false, fmt.Errorf("this signer knows no such permit, but %w", behind)
	}
	withdrawn, err := call(a, a.signer(), control.PermitsWithdrawnRoute, control.None{})
	if err != nil {
		return p, false, err
	}
	withdrawn = slices.DeleteFunc(withdrawn, other)
	if len(withdrawn) == 0 || elsewhere {
		return p, false, control.Errorf(control.NotFound, "%v", admit.ErrNoPermit).
			WithHint("`meshlock permit list` shows them; give another signer's permit by its key")
	}
	return withdrawn[len(withdrawn)-1], true, nil
}

func (a *app) withdrawPermit(p control.Permit) error {
	if err := a.confirm("Withdraw the permit %q of %s?", p.Label, p.Issuer); err != nil {
		return err
	}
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
	var life control.Life
	cmd := &cobra.Command{
		Use:     "fetch --permit FILE",
		Short:   "Get a token from a signer over the network, with a permit",
		Args:    noArgumentBut(&life),
		PreRunE: func(cmd *cobra.Command, _ []string) error { return refuseEmpty(cmd, "depot", "owner") },
		RunE: a.run(func([]string) error {
			if err := service.CheckTokenRequest(control.TokenRequest{Life: life, Uses: wanted.Uses, Depot: wanted.Depot, Owner: wanted.Owner, Lifetime: cmp.Or(time.Duration(lifetime), time.Hour)}); err != nil {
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
			wanted.Depot, wanted.MemberFor, wanted.Idle = composed(wanted.Depot), life.MemberFor, life.Ephemeral
			wanted.Seconds = uint32(min((time.Duration(lifetime)+time.Second-1)/time.Second, 1<<31))
			token, err := held.Fetch(ctx, wanted)
			if errors.Is(err, permit.ErrRefused) {
				return control.Errorf(control.Refused, "%v", err)
			} else if err != nil {
				return control.Errorf(control.Unavailable, "%v", err)
			}
			described := query.NewToken(token, "")
			described.Life = life
			return a.printToken(described)
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&permitFile, "permit", "", "the `file` that permit create printed")
	ownerFlag(cmd, &wanted.Owner)
	flags.Uint32Var(&wanted.Uses, "uses", 1, "how many machines may join with it")
	flags.StringVar(&wanted.Depot, "depot", "", "the only depot that they may join (default: the permit's)")
	flags.Var(&lifetime, "expires", "how long it lasts (default: the longest that the permit allows)")
	lifeFlags(cmd, &life)
	cobra.CheckErr(cmd.MarkFlagRequired("permit"))
	return cmd
}
