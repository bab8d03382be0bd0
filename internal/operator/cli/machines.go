package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/meshdns"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/sheet"
	"meshlock/internal/operator/terminal"
)

func init() { register(groupAnswers, (*app).listCommand, (*app).showCommand, (*app).whyCommand) }

func (a *app) listCommand() *cobra.Command {
	var q control.Query
	var asCSV bool
	var idle uint32
	var token, tokenFile, owner string
	var cmd *cobra.Command
	cmd = &cobra.Command{
		Use:     "list",
		Aliases: []string{"ls", "machines"},
		Short:   "List machines by name, depot, tag, key, signer, token or state (on a signer or replica)",
		Example: "  meshlock list --depot leeds\n  meshlock list --name 'till-*' --csv > tills.csv\n  meshlock list --state cut-off\n  meshlock list --idle 30d\n  meshlock list --token imaging --csv > suspects.csv",
		Args:    cobra.NoArgs,
		RunE: a.run(func([]string) error {
			if asCSV && a.json {
				return invalid("--csv does not go with --json")
			}
			if err := a.requireCurrent(a.ledger()); err != nil {
				return err
			}
			if err := refuseEmpty(cmd, "name", "depot", "key", "signer", "state", "owner"); err != nil {
				return err
			}
			q, err := a.service(a.ledger()).OwnedBy(a.ctx, owner, q)
			if err != nil {
				return err
			}
			var unlisted error
			if cmd.Flags().Changed("token") || cmd.Flags().Changed("token-file") {
				// A whole ID may have admitted machines although the signer does not list its token.
				if unlisted = a.selectTokens(&q, token, tokenFile); len(q.Tokens) == 0 {
					return unlisted
				}
			}
			client := a.ledger()
			if q.Idle = time.Duration(idle) * time.Second; idle > 0 {
				client = a.signer()
			}
			list, err := a.service(client).List(a.ctx, q)
			if err != nil {
				return err
			}
			machines, incomplete := list.Machines, a.checkComplete(q, &list)
			if len(machines) == 0 {
				incomplete = cmp.Or(incomplete, unlisted)
			}
			if slices.ContainsFunc(machines, func(m control.Machine) bool { return m.State == control.StateTrusted }) {
				defer a.noteUnheard(list.Vantage)
			}
			defer a.noteUnwitnessed(machines)
			if asCSV {
				return cmp.Or(printMachinesCSV(a.out, machines), incomplete)
			}
			if len(machines) == 0 && !a.json && incomplete == nil {
				a.note("No machine matches.")
			}
			return cmp.Or(a.print(machines, func() { a.printMachines(machines) }), incomplete)
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&q.Name, "name", "", "a name, which may hold the wildcards * and ?")
	flags.StringVar(&q.Depot, "depot", "", "a depot")
	tagsFlag(cmd, &q.Tags, "tag", "`tags` that they must all have")
	flags.BoolVar(&q.Untagged, "untagged", false, "only those without tags")
	flags.StringVar(&q.Key, "key", "", "an identity or node key, or its first digits")
	flags.StringVar(&q.Signer, "signer", "", "the signer that vouched for them, or issued their token or its permit")
	flags.StringVar(&q.State, "state", "", "trusted, cut-off, blocked, suspended, reinstated, unknown, revoked, left or any (default: all that are in the roster)")
	flags.StringVar(&token, "token", "", "the `ID` of the token that admitted them; on a signer, also its label or the start of its ID")
	flags.StringVar(&tokenFile, "token-file", "", "the `file` that holds that token")
	flags.Var((*seconds)(&idle), "idle", "only those that this signer has asked for in vain for this long, such as 30d")
	flags.StringVar(&owner, "owner", "", "on a signer, the `owner` that their tokens named")
	flags.BoolVar(&asCSV, "csv", false, "print CSV")
	cmd.MarkFlagsMutuallyExclusive("token", "token-file", "owner")
	cmd.MarkFlagsMutuallyExclusive("tag", "untagged")
	return a.withLocal(cmd)
}

// checkComplete refuses to pass a list for whole, if machines that it lacks may match.
func (a *app) checkComplete(q control.Query, list *service.Listing) error {
	for _, m := range list.Unsure {
		a.note("  %s in %s (%s, %s, vouched for by %s)", m.Name, m.Depot, m.MeshIP, m.State, cmp.Or(m.Voucher, "an unknown signer"))
	}
	var causes []string
	missing, hint := "blocks were lost", "judge those by your own records; `meshlock list --state unknown` lists all that have not been on since"
	if q.ByLabel {
		missing = "the labels of some tokens are in lost blocks, or are from 0.8.0 and known only to their issuers"
		hint = "on each signer named above, repeat this with --signer and its own name; judge the rest by your own records"
	}
	if len(list.Unsure) > 0 {
		causes = append(causes, fmt.Sprintf("%s, and the log cannot tell whether the %s above should be in it", missing, terminal.Count(len(list.Unsure), "machine")))
	} else {
		hint = "it lacks no machine that is still in"
	}
	if list.Forgotten > 0 {
		causes = append(causes, terminal.Count(list.Forgotten, "machine")+" joined and went in lost blocks, and left no record")
	}
	if len(causes) == 0 {
		return nil
	}
	return control.Errorf(control.Refused, "the list may be incomplete: %s", strings.Join(causes, "; ")).WithHint("%s", hint)
}

// selectTokens gives a query at least one token. Its errors do not quote name, which may be a token given by mistake.
func (a *app) selectTokens(q *control.Query, name, file string) error {
	switch {
	case file != "":
		token, err := a.readOwnToken(a.ledger(), file)
		if err == nil {
			q.Tokens, q.Issued = []trust.PublicKey{token.Grant.Key}, token.Pin.Height
		}
		return err
	case name == "":
		return invalid("give a token's ID or label to --token, or a file to --token-file")
	}
	const elsewhere = "a replica takes a token's whole ID, or --token-file; a signer also takes its label"
	found, err := call(a, a.client(home.Signer, home.Replica), control.TokenFindRoute, name)
	if id := wholeID(name); len(found) == 0 && id != (trust.PublicKey{}) {
		q.Tokens = []trust.PublicKey{id}
	}
	switch {
	case len(q.Tokens) > 0 && control.Is(err, control.Invalid): // a replica lists no tokens
		return nil
	case control.Is(err, control.Invalid):
		return invalid("--token is not a whole ID, and this is not a signer").WithHint(elsewhere)
	case err != nil:
		return err
	case len(found) == 0:
		return control.Errorf(control.NotFound, "--token is not the ID or label of a token that this signer knows").
			WithHint("`meshlock token list --all` shows them; it lacks those of lost blocks, and those that other signers had finished with under 0.8.0")
	}
	q.Issued = found[0].Issued
	for _, t := range found {
		q.Tokens, q.Issued = append(q.Tokens, t.ID), min(q.Issued, t.Issued)
		if !proposal.NamesKey(name, t.ID) {
			q.ByLabel, q.Issued = true, 0 // earlier tokens may have had the label too
		}
	}
	if wholeID(name) == (trust.PublicKey{}) {
		a.note("That is %s.", terminal.Count(len(found), "token"))
	}
	return nil
}

func (a *app) printMachines(machines []control.Machine) {
	tagged := slices.ContainsFunc(machines, func(m control.Machine) bool { return len(m.Tags) > 0 })
	ending := slices.ContainsFunc(machines, func(m control.Machine) bool { return m.Term != control.Term{} })
	seen := slices.ContainsFunc(machines, func(m control.Machine) bool { return m.LastSeen != nil })
	row := func(tags, ends, lastSeen string, cells ...any) []any {
		return andCell(seen, lastSeen, andCell(ending, ends, andCell(tagged, tags, cells...)...)...)
	}
	table := a.table(row("TAGS", "ENDS", "LAST SEEN", "NAME", "DEPOT", "MESH ADDRESS", "STATE", "VOUCHER", "IDENTITY")...)
	for _, m := range machines {
		table.Row(row(tagsCell(m.Tags), endsCell(m.Term), seenCell(&m), m.Name, m.Depot, m.MeshIP.String(), m.State, m.Voucher, short(m.Identity))...)
	}
	table.Flush()
}

func printMachinesCSV(out io.Writer, machines control.Machines) error {
	texts, err := encodeInParts(machines, machineRows)
	if err == nil {
		err = sheet.Write(out, [][]string{{"name", "depot", "mesh address", "state", "voucher", "admitted", "identity", "node key", "address",
			"revoked at height", "revoked at", "revoked by", "permit", "actor", "reason", "ends", "last seen", "tags"}})
	}
	if err != nil {
		return err
	}
	return writeAll(out, texts)
}

func machineRows(machines control.Machines) ([]byte, error) {
	var rows [][]string
	for _, m := range machines {
		row := []string{m.Name, m.Depot, m.MeshIP.String(), m.State, m.Voucher,
			strconv.FormatUint(m.Admitted, 10), m.Identity.String(), m.NodeKey.String(), m.Address.String()}
		rows = append(rows, append(append(row, revokedCells(m.Revoked)...), endsCell(m.Term), seenCell(&m), tagsCell(m.Tags)))
	}
	var text bytes.Buffer
	err := sheet.Write(&text, rows)
	return text.Bytes(), err
}

func (a *app) showCommand() *cobra.Command {
	return a.withLocal(&cobra.Command{
		Use:   "show MACHINE",
		Short: "Show a machine, by name, mesh address or key, with its chain of trust",
		Args:  cobra.ExactArgs(1),
		RunE: a.run(func(args []string) error {
			if err := a.requireCurrent(a.ledger()); err != nil {
				return err
			}
			shown, err := a.service(a.ledger()).Show(a.ctx, args[0])
			if err != nil {
				return err
			}
			m, from := shown.Machine, shown.Vantage
			state := strings.TrimSuffix(m.State+": "+m.Reason, ": ")
			if m.State == control.StateTrusted {
				state = fmt.Sprintf("%s at height %d", m.State, max(from.Height, m.Vouched))
				defer a.noteUnheard(from)
			}
			if shown.Doubt != "" {
				a.note("Note that %s.", shown.Doubt)
			}
			return a.print(shown, func() {
				table := a.table()
				table.Row("name", m.Name)
				table.Row("depot", m.Depot)
				if m.Owner != "" {
					table.Row("owner", m.Owner)
				}
				if len(m.Tags) > 0 {
					table.Row("tags", query.TagsText(m.Tags))
				}
				table.Row("state", state)
				table.Row("mesh address", m.MeshIP)
				table.Row("reached at", m.Address)
				if m.Target().StandsIn() {
					table.Row("roster entry", m.Identity)
				} else {
					table.Row("DNS name", meshdns.NameOf(m.Name))
					table.Row("identity", m.Identity)
					table.Row("node key", fmt.Sprintf("%s (generation %d)", m.NodeKey, m.Generation))
					table.Row("admitted", fmt.Sprintf("at height %d", m.Admitted))
					table.Row("voucher", fmt.Sprintf("%s, at height %d", m.Voucher, m.Vouched))
				}
				termRows(table, &m)
				decisionRows(table, &m)
				table.Flush()
				a.printChain(&m, from.LockOff)
			})
		}),
	})
}

func (a *app) printChain(m *control.Machine, lockOff bool) {
	switch passage := m.Passage(lockOff); {
	case passage == control.MayPass:
		a.say("\n%s may still pass traffic: %s.", m.Name, m.Reason)
	case passage == control.Barred:
		a.say("\n%s is refused: %s.", m.Name, m.Reason)
	case m.State != control.StateTrusted:
		a.say("\n%s is let in only because the lock is off, and not through a relay: %s.", m.Name, m.Reason)
	default:
		a.say("\n%s passes the gate:", m.Name)
		for _, link := range m.Chain {
			a.say("  - %s", link)
		}
	}
}

// verdict is the result of `why`.
type verdict struct {
	CanTalk bool `json:"can_talk"`
	// Unknown says that the log cannot tell, for want of a credential.
	Unknown bool                 `json:"unknown,omitempty"`
	Height  uint64               `json:"height"`
	LockOff bool                 `json:"lock_off"`
	Ends    []control.Resolution `json:"machines"`
	// Rules is the word of the access rules, if they were asked.
	Rules *control.RulesVerdict `json:"access_rules,omitempty"`
	// Obstacles is what a poll found that may keep them from talking. Polled says that there was one.
	Polled    bool     `json:"polled,omitempty"`
	Obstacles []string `json:"obstacles,omitempty"`
}

func (a *app) whyCommand() *cobra.Command {
	var poll bool
	var port string
	var cmd *cobra.Command
	cmd = &cobra.Command{
		Use:   "why MACHINE MACHINE",
		Short: "Say whether two machines may talk, with the signatures or the reason",
		Long: `Say whether two machines may talk, with each one's chain of signatures or the
reason for its refusal. Run it on a signer or replica. It exits with code 3 if
they may not, with 4 if there is no such machine, and with 5 if no quorum confirms that
this node's head is current, or if the log has lacked a machine's credential since a recovery.

With --port it says whether the access rules let the first machine call that port of
the second. Without it, whether they let either call the other at all.

If they may, it polls the fleet, and names what else stands in the way, such as a
machine that is off, or NAT without relays. To see more, run ` + "`meshlock ping`" + ` on one
of them: that tries the network, and shows what those two enforce at their own heads.`,
		Args:    cobra.ExactArgs(2),
		PreRunE: func(cmd *cobra.Command, _ []string) error { return refuseEmpty(cmd, "port") },
		RunE: a.run(func(args []string) error {
			client := a.ledger()
			if err := a.requireCurrent(client); err != nil {
				return err
			}
			status, err := a.runningStatus(client)
			if err != nil {
				return err
			}
			if status.Role == string(home.Agent) {
				return invalid("a machine does not hold the log that `why` reads").
					WithHint("run it on a signer or replica; here, `meshlock ping MACHINE` tells what this machine enforces")
			}
			chosen, err := a.service(client).Resolve(a.ctx, args...)
			if err != nil {
				return err
			}
			v, passage := verdict{Height: status.Height, LockOff: status.LockOff}, control.Passes
			for _, text := range args {
				_, end := chosen.Meaning(text)
				switch {
				case end.Doubt != "":
					passage = min(passage, control.MayPass)
				case end.Machine == nil:
					return noSuchMachine(end)
				default:
					passage = min(passage, end.Machine.Passage(status.LockOff))
				}
				v.Ends = append(v.Ends, end)
			}
			v.CanTalk, v.Unknown = passage == control.Passes, passage == control.MayPass
			if err := a.askRules(&v, port, status.Authority); err != nil {
				return err
			}
			if v.CanTalk {
				defer a.noteUnheard(service.VantageOf(&status))
			}
			if v.CanTalk && poll && (!a.json || cmd.Flags().Changed("poll")) {
				v.Polled, v.Obstacles = true, a.findObstacles(client, &status, v.Ends)
			}
			return cmp.Or(a.print(v, func() { a.printVerdict(v, args) }), v.refusal(args))
		}),
	}
	cmd.Flags().StringVar(&port, "port", "", "the `port` to ask the access rules about: 443, udp:53, tcp:8000-8099 or icmp")
	cmd.Flags().BoolVar(&poll, "poll", true, "ask the machines too; with --json, only if this flag is given")
	return a.withLocal(cmd)
}

func noSuchMachine(meaning control.Resolution) error {
	return control.Errorf(control.NotFound, "%s", meaning.Problem).WithHint("`meshlock list --name 'part*'` searches")
}

func (v verdict) refusal(names []string) error {
	if v.CanTalk {
		return nil
	} else if v.Unknown {
		return control.Errorf(control.Unavailable, "the log cannot tell whether %s and %s may talk", names[0], names[1]).
			WithHint("a machine gives its credential again as soon as it is on; `meshlock ping` on one of them tries it")
	} else if v.Rules != nil {
		return control.Errorf(control.Refused, "the access rules refuse that traffic between %s and %s", names[0], names[1])
	}
	return control.Errorf(control.Refused, "%s and %s may not talk", names[0], names[1])
}

func (a *app) printVerdict(v verdict, names []string) {
	if v.CanTalk {
		a.say("Yes: at height %d, %s and %s accept each other.", v.Height, names[0], names[1])
	} else if v.Unknown {
		a.say("It cannot be told at height %d.", v.Height)
	} else if v.Rules != nil {
		a.say("No: at height %d they accept each other's keys, but the access rules refuse the traffic.", v.Height)
	} else {
		a.say("No, not at height %d.", v.Height)
	}
	if v.Rules != nil {
		a.say("\n%s", strings.Join(v.Rules.Reasons, "\n"))
	}
	for _, end := range v.Ends {
		if end.Machine == nil {
			a.say("\nUnknown: %s.", end.Problem)
		} else {
			a.printChain(end.Machine, v.LockOff)
		}
		if end.Machine != nil && end.Doubt != "" {
			a.say("Note that %s.", end.Doubt)
		}
	}
	for _, obstacle := range v.Obstacles {
		a.say("\nBut %s.", obstacle)
	}
	if v.Polled && len(v.Obstacles) == 0 {
		a.say("\nBoth report that they are well.")
	}
	if v.CanTalk && len(v.Obstacles) == 0 {
		a.note("\nIf they still cannot talk, run `meshlock ping` on one of them.")
	}
	if v.LockOff {
		a.say("\nThe lock is off, so machines also accept whichever peers the coordinator lists.")
	}
}
