package cli

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/terminal"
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
	flags.StringVar(&request.Label, "label", "", "what it is for, to show in lists; every member can read it")
	ownerFlag(cmd, &request.Owner)
}

func ownerFlag(cmd *cobra.Command, owner *string) {
	cmd.Flags().StringVar(owner, "owner", "", "whose its machines are, such as a user's `name`; every member can read it")
}

func (a *app) tokenCreate() *cobra.Command {
	var request control.TokenRequest
	var csvFile, outFile, replaces string
	var ignored []string
	var ownerColumn string
	var cmd *cobra.Command
	cmd = &cobra.Command{
		Use:     "create",
		Aliases: []string{"issue", "new"},
		Short:   "Issue a join token, or one for each row of a CSV file",
		Long: `Issue a join token and print it. Run it on a signer. Any signer then admits
machines on it. A token is a secret, and is shown only once. Its terms and
its label go into the log, so issuing needs a quorum of signers.

With --csv it issues a token for each row, into the CSV file --out. The heading
row needs a column called name, which gives each token its label. It may have
depot, uses and expires. An empty cell in one of those is refused, unless the flag
of that name is given. A column called tags adds to those of --tag.
The depot * means any. Other columns are named and not read.
Every bad row is named before any token is issued.
A run is safe to repeat: it keeps the tokens in --out that still work or are
used up, and replaces those that have expired, were withdrawn or came from a signer
since removed as stolen.`,
		Example: "  meshlock token create --depot leeds --uses 200 --expires 7d > leeds.token\n  meshlock token create --csv tills.csv --out tills-tokens.csv\n" +
			"  meshlock token create --member-for 24h\n  meshlock token create --ephemeral 10m --uses 500\n  meshlock token create --replaces till-7",
		Args: noArgumentBut(&request.Life),
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			return refuseEmpty(cmd, "owner", "owner-column", "depot", "csv", "out", "replaces")
		},
		RunE: a.run(func([]string) error {
			if request.Depot = composed(request.Depot); replaces != "" {
				if err := a.planReplacement(&request, replaces); err != nil {
					return err
				}
			}
			flags := request
			if csvFile != "" {
				flags.Tags = nil // the rows may give the depots
			}
			if err := service.CheckTokenRequest(flags); err != nil {
				return invalid("%v", err)
			}
			switch {
			case csvFile != "" && request.Label != "":
				return invalid("--label does not go with --csv: each token's label is its row's name").
					WithHint("give the tokens a depot, so that `meshlock token withdraw --depot` can end them together")
			case csvFile != "":
				return a.issueFromSheet(tokenSheet{path: csvFile, defaults: request, given: cmd.Flags().Changed, ignored: ignored, ownerColumn: ownerColumn}, outFile)
			case outFile != "":
				return invalid("--out goes with --csv")
			case ownerColumn != "":
				return invalid("--owner-column goes with --csv")
			case len(ignored) > 0:
				return invalid("--ignore-column goes with --csv")
			}
			if err := a.service(a.signer()).CheckTags(a.ctx, request.Tags); err != nil {
				return err
			} else if a.dryRun {
				return a.print(request, func() { a.say("Would issue 1 token.") })
			}
			tokens, err := a.service(a.signer()).IssueTokens(a.ctx, []control.TokenRequest{request})
			if err != nil {
				return err
			}
			return a.printToken(tokens[0])
		}),
	}
	tokenFlags(cmd, &request)
	tagsFlag(cmd, &request.Tags, "tag", "give its machines these `tags`; it then needs a depot")
	lifeFlags(cmd, &request.Life)
	cmd.Flags().StringVar(&replaces, "replaces", "", "give its machine the name, depot and tags of this `machine`, which is revoked when the token is used")
	cmd.Flags().StringVar(&csvFile, "csv", "", "issue a token for each row of this `file`")
	cmd.Flags().StringVar(&outFile, "out", "", "with --csv, the `file` that receives the tokens")
	cmd.Flags().StringVar(&ownerColumn, "owner-column", "", "with --csv, the `heading` of the column that gives each token's owner")
	cmd.Flags().StringArrayVar(&ignored, "ignore-column", nil, "with --csv, a `heading` that only looks like a limit on the tokens (repeatable)")
	cmd.MarkFlagsMutuallyExclusive("replaces", "csv")
	return a.withDryRun(cmd)
}

func (a *app) printToken(token control.Token) error {
	if !a.json {
		a.note("Token %s admits %s until %s. On each, run `meshlock join` and paste it.",
			short(token.ID), terminal.Count(token.Uses, "machine"), token.Expires.Format(time.RFC3339))
	}
	if !a.json && token.Life != (control.Life{}) {
		a.note("Its terms: %s.", token.Terms())
	}
	return a.print(token, func() { a.say("%s", token.Secret) })
}

func (a *app) tokenList() *cobra.Command {
	var all bool
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List every signer's tokens that still work",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			if err := a.requireCurrent(a.signer()); err != nil {
				return err
			}
			status, err := a.runningStatus(a.signer())
			if err != nil {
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
				if all || token.State == control.TokenValid || token.State == control.TokenBarred {
					tokens = append(tokens, token)
				}
			}
			incomplete := a.checkTokensComplete(status.Authority, all)
			if incomplete == nil {
				a.noteSilentIssuers(&status)
			}
			return cmp.Or(a.print(tokens, func() {
				tagged := slices.ContainsFunc(tokens, func(t control.Token) bool { return len(t.Tags) > 0 })
				ending := slices.ContainsFunc(tokens, func(t control.Token) bool { return t.Life != control.Life{} })
				owned := slices.ContainsFunc(tokens, func(t control.Token) bool { return t.Owner != "" })
				headings := andCell(tagged, "TAGS", "ID", "STATE", "USED", "OF", "DEPOT", "EXPIRES", "SIGNER", "LABEL")
				table := a.table(andCell(ending, "TERMS", andCell(owned, "OWNER", headings...)...)...)
				for _, t := range tokens {
					cells := andCell(tagged, tagsCell(t.Tags), short(t.ID), t.State, t.Used, t.Uses, t.Depot, t.Expires.Format(time.RFC3339), t.Issuer, t.Label)
					table.Row(andCell(ending, t.Terms(), andCell(owned, t.Owner, cells...)...)...)
				}
				table.Flush()
				if hidden := len(issued) - len(tokens); hidden > 0 {
					a.note("--all adds %s: used up, expired or withdrawn.", terminal.Count(hidden, "token"))
				}
			}), incomplete)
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
	status, err := a.runningStatus(client)
	if err == nil && status.Authority == nil {
		err = noHead(&status)
	}
	return status.Network, err
}
