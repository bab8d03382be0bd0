package cli

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
	"meshlock/internal/role/signer"
)

func init() { register(groupMachines, (*app).tokenCommand) }

// tokenCommand on its own is `token create`.
func (a *app) tokenCommand() *cobra.Command {
	cmd := a.tokenCreate()
	cmd.Use, cmd.Aliases, cmd.Short = "token", nil, "Issue, list and withdraw join tokens (on a signer)"
	cmd.AddCommand(a.tokenCreate(), a.tokenList(), a.tokenWithdraw(), a.tokenFetch())
	return cmd
}

// parseDuration reads a positive duration, which may also be in days: 90m, 36h, 7d.
func parseDuration(text string) (time.Duration, error) {
	d, err := time.ParseDuration(text)
	if digits, inDays := strings.CutSuffix(text, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(digits, 10, 16)
		d = time.Duration(days) * 24 * time.Hour
	}
	if err != nil || d <= 0 {
		return 0, errors.New("want a duration such as 90m, 36h or 7d")
	}
	return d, nil
}

// duration is a flag that parseDuration reads.
type duration time.Duration

func (d *duration) Type() string { return "duration" }

func (d *duration) String() string {
	if days := time.Duration(*d) / (24 * time.Hour); days > 0 && time.Duration(*d)%(24*time.Hour) == 0 {
		return strconv.Itoa(int(days)) + "d"
	}
	return time.Duration(*d).String()
}

func (d *duration) Set(text string) error {
	parsed, err := parseDuration(text)
	*d = duration(parsed)
	return err
}

func tokenFlags(cmd *cobra.Command, request *control.TokenRequest) {
	flags := cmd.Flags()
	request.Lifetime = 24 * time.Hour
	flags.Uint32Var(&request.Uses, "uses", 1, "how many machines may join with it")
	flags.StringVar(&request.Depot, "depot", "", "the only depot that they may join")
	flags.Var((*duration)(&request.Lifetime), "expires", "how long it lasts, such as 90m or 7d")
	flags.StringVar(&request.Label, "label", "", "what it is for, to show in lists")
}

func checkTokenRequest(request control.TokenRequest) error {
	if request.Uses == 0 || request.Uses > math.MaxInt32 {
		return errors.New("uses must be a whole number, at least 1")
	}
	if request.Lifetime < time.Second || request.Lifetime > signer.MaxLifetime {
		return errors.New("a token must last between a second and five years")
	}
	for _, text := range []string{request.Depot, request.Label} {
		if err := trust.CheckName(text); text != "" && err != nil {
			return errors.New(strconv.Quote(text) + ": " + err.Error())
		}
	}
	return nil
}

func (a *app) tokenCreate() *cobra.Command {
	var request control.TokenRequest
	var csvFile, outFile string
	cmd := &cobra.Command{
		Use:     "create",
		Aliases: []string{"issue", "new"},
		Short:   "Issue a join token, or one for each row of a CSV file",
		Long: `Issue a join token and print it. Run it on a signer, which must be running when a
machine joins with it. A token is a secret, and is shown only once.

With --csv it issues a token for each row, into the CSV file --out. The heading
row needs a column called name, and may have depot, uses and expires; the flags
fill what a row leaves empty. Every bad row is named before any token is issued.
A run is safe to repeat: it keeps the tokens in --out that still work or are
used up, and replaces those that have expired, were withdrawn or came from a signer
since removed. Telling which is which needs a quorum of signers; without one it
exits with 5 and changes nothing.`,
		Example: "  meshlock token create --depot leeds --uses 200 --expires 7d > leeds.token\n  meshlock token create --csv tills.csv --out tills-tokens.csv",
		Args:    noSecretArgument,
		PreRunE: refuseEmptyDepot,
		RunE: a.run(func([]string) error {
			request.Depot = composed(request.Depot)
			if err := checkTokenRequest(request); err != nil {
				return invalid("%v", err)
			}
			if csvFile != "" {
				return a.issueFromSheet(csvFile, outFile, request)
			} else if outFile != "" {
				return invalid("--out goes with --csv")
			}
			if a.dryRun {
				return a.print(request, func() { a.say("Would issue 1 token.") })
			}
			tokens, err := a.issueTokens(a.signer(), []control.TokenRequest{request})
			if err != nil {
				return err
			}
			return a.printToken(tokens[0])
		}),
	}
	tokenFlags(cmd, &request)
	cmd.Flags().StringVar(&csvFile, "csv", "", "issue a token for each row of this `file`")
	cmd.Flags().StringVar(&outFile, "out", "", "with --csv, the `file` that receives the tokens")
	return a.withDryRun(cmd)
}

func (a *app) printToken(token control.Token) error {
	if !a.json {
		a.note("Token %s admits %s until %s. On each, run `meshlock join` and paste it.",
			short(token.ID), terminal.Count(token.Uses, "machine"), token.Expires.Format(time.RFC3339))
	}
	return a.print(token, func() { a.say("%s", token.Secret) })
}

func (a *app) tokenList() *cobra.Command {
	var all bool
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the tokens that this signer issued and that still work",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			if err := a.requireCurrent(a.signer()); err != nil {
				return err
			}
			issued, err := call(a, a.signer(), control.TokenListRoute, control.None{})
			if err == nil && all {
				err = a.countEarlierUses(issued)
			}
			if err != nil {
				return err
			}
			tokens := []control.Token{}
			for _, token := range issued {
				if all || token.State == control.TokenValid || token.State == control.TokenUnknown {
					tokens = append(tokens, token)
				}
			}
			return a.print(tokens, func() {
				table := a.table("ID", "STATE", "USED", "OF", "DEPOT", "EXPIRES", "LABEL")
				for _, t := range tokens {
					if t.State == control.TokenUnknown {
						table.Row("?", t.State, "?", "?", "?", "?", "(this signer has lost data, and so may have tokens that it cannot list; `meshlock token withdraw --lost` ends them)")
						continue
					}
					table.Row(short(t.ID), t.State, t.Used, t.Uses, t.Depot, t.Expires.Format(time.RFC3339), t.Label)
				}
				table.Flush()
				if hidden := len(issued) - len(tokens); hidden > 0 {
					a.note("--all adds %s: used up, expired or withdrawn.", terminal.Count(hidden, "token"))
				}
			})
		}),
	}
	cmd.Flags().BoolVar(&all, "all", false, "also those that are used up, expired or withdrawn")
	return a.withLocal(cmd)
}

// countEarlierUses adds those from before a recovery, which only the blocks have.
func (a *app) countEarlierUses(tokens []control.Token) error {
	var grants []control.Grant
	for _, t := range tokens {
		if t.State == control.TokenWithdrawn && t.Used == 0 {
			grants = append(grants, control.Grant{ID: t.ID, Uses: t.Uses, Depot: t.Depot, Issued: t.Issued})
		}
	}
	fates, err := a.judgeTokens(grants)
	for i := range tokens {
		tokens[i].Used = max(tokens[i].Used, fates[tokens[i].ID].Used)
	}
	return err
}

func (a *app) judgeTokens(grants []control.Grant) (map[trust.PublicKey]control.Token, error) {
	const mostAtOnce = 50_000 // as many as fit in a request, since each call reads the log
	fates := make(map[trust.PublicKey]control.Token, len(grants))
	for batch := range slices.Chunk(grants, mostAtOnce) {
		tokens, err := call(a, a.signer(), control.TokenJudgeRoute, batch)
		if err != nil {
			return nil, err
		}
		for _, t := range tokens {
			fates[t.ID] = t
		}
	}
	return fates, nil
}

func (a *app) tokenWithdraw() *cobra.Command {
	var tokenFile string
	var lost bool
	var depots []string
	cmd := &cobra.Command{
		Use:     "withdraw ID|LABEL... | --depot DEPOT",
		Aliases: []string{"revoke"},
		Short:   "Withdraw tokens; machines that they admitted stay",
		Long: `Withdraw tokens. Machines that they admitted earlier stay. On the signer that
issued a token, its label or the start of its ID will do. Any other signer needs
the whole ID, or the token itself with --token-file.

Labels are only on the issuer's disk. So once a label has been withdrawn, that
signer refuses any token whose record it has lost, or loses later.

With --depot, any signer withdraws every token that was issued for that depot so
far, whoever issued it. Tokens that name no depot are not touched.`,
		RunE: a.run(func(args []string) error {
			if named := len(args) > 0 || tokenFile != "" || lost; named == (len(depots) > 0) {
				return invalid("give either the tokens' IDs or labels, or --token-file, or else --depot")
			} else if !named {
				return a.withdrawDepots(depots)
			}
			client := a.signer()
			w, err := a.findTokens(client, args, tokenFile)
			if err != nil {
				return err
			}
			count, also := terminal.Count(len(w.IDs), "token"), ""
			if lost {
				w.Labels = append(w.Labels, signer.AnyLabel)
			}
			if len(w.Labels) > 0 {
				also = ", and any that this signer has lost its record of"
			}
			if err := a.confirm("Withdraw %s%s?", count, also); err != nil {
				return err
			}
			receipt, err := call(a, client, control.WithdrawRoute, w)
			if err != nil {
				return err
			}
			return a.print(receipt, func() { a.say("Withdrew %s at height %d%s.", count, receipt.Height, also) })
		}),
	}
	cmd.Flags().StringVar(&tokenFile, "token-file", "", "withdraw the token in this `file`")
	cmd.Flags().StringArrayVar(&depots, "depot", nil, "withdraw every signer's tokens for this `depot`")
	cmd.Flags().BoolVar(&lost, "lost", false, "withdraw those that this signer has no record of, as any label does")
	return cmd
}

func (a *app) readToken(path string) (*trust.Token, error) {
	text, err := a.readSecret(path, "Join token")
	if err != nil {
		return nil, err
	}
	token, err := trust.ParseToken(text)
	if err != nil {
		return nil, invalid("%v", err)
	}
	return token, nil
}

// readOwnToken refuses a token of another network than the node's.
func (a *app) readOwnToken(client *control.Client, path string) (*trust.Token, error) {
	token, err := a.readToken(path)
	if err != nil {
		return nil, err
	}
	network, err := a.networkOf(client)
	if err == nil && token.Network != network {
		err = invalid("the token is another network's: %.16s, and this is %.16s", token.Network, network).WithHint("run the command on a node of that network")
	}
	return token, err
}

func (a *app) networkOf(client *control.Client) (trust.Hash, error) {
	status, err := call(a, client, control.StatusRoute, control.None{})
	if err == nil && status.Authority == nil {
		err = noHead(&status)
	}
	return status.Network, err
}

func (a *app) findTokens(client *control.Client, names []string, tokenFile string) (w control.Withdrawal, err error) {
	if tokenFile != "" {
		token, err := a.readOwnToken(client, tokenFile)
		if err != nil {
			return w, err
		}
		w.IDs = append(w.IDs, token.Grant.Key)
	}
	issued, err := call(a, client, control.TokenListRoute, control.None{})
	if err != nil {
		return w, err
	}
	for i, name := range names {
		before, label := len(w.IDs), composed(name)
		for _, token := range issued {
			if labelled := name != "" && composed(token.Label) == label; labelled || proposal.NamesKey(name, token.ID) {
				w.IDs = append(w.IDs, token.ID)
				if labelled && !slices.Contains(w.Labels, label) {
					w.Labels = append(w.Labels, label)
				}
			}
		}
		if len(w.IDs) > before {
			continue
		}
		var id trust.PublicKey
		if id.UnmarshalText([]byte(name)) != nil || id == (trust.PublicKey{}) { // name may be a token given by mistake, so it is not quoted
			return w, control.Errorf(control.NotFound, "argument %d is not the ID or label of a token that this signer lists", i+1).
				WithHint("`meshlock token list --all` shows them; if the signer has lost data since it issued this one, use --lost")
		}
		w.IDs = append(w.IDs, id)
	}
	return w, nil
}

func (a *app) issueTokens(client *control.Client, requests []control.TokenRequest) ([]control.Token, error) {
	if slices.ContainsFunc(requests, func(r control.TokenRequest) bool { return r.Depot != "" }) {
		if err := a.catchUp(); err != nil {
			return nil, fmt.Errorf("a depot's token would be dead if this signer had missed the depot's closure, and %w", err)
		}
	}
	return callOnceCaughtUp(a, client, control.TokensRoute, requests)
}

// callOnceCaughtUp asks again, within --timeout, while the signer refuses because it is behind. Such a refusal has issued nothing.
func callOnceCaughtUp[Q, R any](a *app, client *control.Client, route control.Route[Q, R], request Q) (reply R, err error) {
	_ = a.poll("the signer to catch up", func() (bool, error) { // its last refusal says more
		reply, err = call(a, client, route, request)
		return !control.Is(err, control.Unavailable) || !strings.HasPrefix(err.Error(), signer.ErrBehind.Error()), nil
	})
	return reply, err
}
