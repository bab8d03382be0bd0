package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
	"meshlock/internal/protocol/relay"
)

func init() { register(groupAnswers, (*app).statusCommand, (*app).logCommand) }

func (a *app) statusCommand() *cobra.Command {
	var wait bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show this node's head, its health and the signers that it trusts",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			client := a.client(anyRole...)
			var status control.Status
			var err, late error
			ready := func() (bool, error) {
				status, err = call(a, client, control.StatusRoute, control.None{})
				return !wait || err == nil && status.Ready, nil
			}
			if late = a.poll("the node to be ready", ready); err != nil {
				return err
			}
			return cmp.Or(a.print(status, func() { a.printStatus(&status) }), late)
		}),
	}
	cmd.Flags().BoolVar(&wait, "wait", false, "first wait, within --timeout, until the node is up and ready")
	return cmd
}

func (a *app) printStatus(s *control.Status) {
	table := a.table()
	health := "ready"
	if !s.Ready {
		health = "not ready: " + s.Problem
	} else if s.Unsealable != "" {
		health = "running, but no change can be sealed through it: " + s.Unsealable
	}
	table.Row(s.Role, fmt.Sprintf("%s (process %d)", health, s.PID))
	for _, alarm := range s.Alarms {
		table.Row("ALARM", alarm)
	}
	if len(s.Starting) > 0 {
		table.Row("starting", strings.Join(s.Starting, ", ")+": no vote until machines have answered; `meshlock status` there names the depots that it waits for")
	}
	if len(s.Unable) > 0 {
		table.Row("cannot vote", strings.Join(s.Unable, ", "))
	}
	roleRows(table, s)
	if s.Authority == nil {
		table.Flush()
		return
	}
	lock, freshness := "on", ""
	if s.LockOff {
		lock = "OFF"
	}
	if s.Stale {
		freshness = "; STALE: nothing fresh has been heard"
	}
	table.Row("lock", lock)
	table.Row("network", s.Network)
	table.Row("head", fmt.Sprintf("%d (%s) of %s%s", s.Height, short(s.Head), s.HeadTime.Format(time.RFC3339), freshness))
	table.Row("machines", s.Machines)
	if s.Suspended > 0 {
		table.Row("suspended", fmt.Sprintf("%d of those; `meshlock list --state suspended` names them", s.Suspended))
	}
	if s.Denials > 0 {
		table.Row("denials", fmt.Sprintf("%d in force and not sealed", s.Denials))
	}
	table.Row("quorum", fmt.Sprintf("a seal takes %d of %s, and a change %s",
		s.Authority.Quorum, terminal.Count(s.Authority.Votes, "vote"), terminal.Count(s.Authority.Approvals, "approval")))
	table.Flush()
	a.say("")
	a.printSigners(s.Authority.Signers, s.Releases)
}

func roleRows(table terminal.Table, s *control.Status) {
	if r := s.Replica; r != nil {
		table.Row("leader", cmp.Or(r.LeaderAddress, "none"))
		table.Row("connected", fmt.Sprintf("%s with %s; %s", terminal.Count(len(r.Signers), "signer"), terminal.Count(r.Votes, "vote"), terminal.Count(s.Links.Open, "link")))
	}
	if r := s.Signer; r != nil {
		table.Row("name", r.Name)
		table.Row("connected", terminal.Count(r.Replicas, "replica"))
		table.Row("waiting", terminal.Count(r.Waiting, "update")+", "+terminal.Count(r.Proposals, "proposal"))
	}
	if r := s.Agent; r != nil {
		for _, trouble := range r.Troubles {
			table.Row("WARNING", trouble.Detail)
		}
	}
	if r := s.Agent; r != nil && r.Machine != nil {
		table.Row("machine", fmt.Sprintf("%s in %s, at %s", r.Machine.Name, r.Machine.Depot, r.Machine.MeshIP))
		table.Row("identity", r.Machine.Identity)
		table.Row("node key", fmt.Sprintf("%s (generation %d)", r.Machine.NodeKey, r.Machine.Generation))
		termRows(table, r.Machine)
		accessRows(table, r)
		table.Row("tunnels", r.Peers)
		table.Row("names", namesText(r.Names))
		links := fmt.Sprintf("follows %s, with %s", cmp.Or(r.Source, "nobody"), terminal.Count(r.Spares, "spare"))
		if r.Mobile {
			links += "; it is mobile, away from its depot"
		} else if r.Reach == relay.DialsOutOnly {
			links += "; it can only dial out"
		}
		table.Row("links", links)
		for _, refusal := range slices.Compact(r.Refusals) {
			if refusal.Claims == "" {
				table.Row("refused by", fmt.Sprintf("%s: %s", refusal.Address, refusal.Reason))
			} else {
				table.Row("refused", fmt.Sprintf("%s, which claims to be %s: %s", refusal.Address, refusal.Claims, refusal.Reason))
			}
		}
	}
}

func (a *app) logCommand() *cobra.Command {
	var limit int
	var before uint64
	var events control.EventQuery
	var cmd *cobra.Command
	cmd = &cobra.Command{
		Use:   "log",
		Short: "List sealed updates, newest first, or follow them as events (on a signer or replica)",
		Long: `List sealed updates, newest first. Run it on a signer or a replica.

With --after, --follow or a filter it lists events instead: oldest first, one line
for each machine that an update changed. Every server gives an event the same ID,
and --after with that ID resumes with no gap and no repeat.`,
		Example: "  meshlock log -n 10\n  meshlock log --follow --after 1200 --json",
		Args:    cobra.NoArgs,
		RunE: a.run(func([]string) error {
			if limit < 1 {
				return invalid("--limit must be at least 1")
			}
			if err := a.requireCurrent(a.ledger()); err != nil {
				return err
			}
			if slices.ContainsFunc(eventFlags, cmd.Flags().Changed) {
				return a.streamEvents(cmd, events)
			}
			log, err := a.readLog(before, limit)
			if err != nil {
				return err
			}
			return a.print(log, func() { a.printLog(log) })
		}),
	}
	cmd.Flags().IntVarP(&limit, "limit", "n", 50, "how many updates to list; the last block is always listed whole")
	cmd.Flags().Uint64Var(&before, "before", 0, "list only updates below this `height`")
	bindEventFlags(cmd, &events)
	return a.withLocal(cmd)
}

func (a *app) readLog(before uint64, limit int) ([]control.LogEntry, error) {
	client := a.ledger()
	var log []control.LogEntry
	for {
		page, err := call(a, client, control.LogRoute, control.LogRequest{Before: before, Limit: limit - len(log)})
		if err != nil || len(page) == 0 {
			return log, err
		}
		log, before = append(log, page...), page[len(page)-1].Height
		if len(log) >= limit || before == 0 {
			return wholeBlocks(log, limit), nil
		}
	}
}

// wholeBlocks cuts a log after the block that reaches the limit, so that going on with --before skips nothing.
func wholeBlocks(log []control.LogEntry, limit int) []control.LogEntry {
	for n := limit; n < len(log); n++ {
		if log[n].Height != log[n-1].Height {
			return log[:n]
		}
	}
	return log
}

func (a *app) printLog(log []control.LogEntry) {
	table := a.table("HEIGHT", "TIME", "UPDATE", "BY", "WHAT")
	for _, entry := range log {
		items := entry.Items
		if len(items) > maxShown {
			items = append(items[:maxShown:maxShown], fmt.Sprintf("and %d more; --json lists them all", len(items)-maxShown))
		}
		table.Row(entry.Height, entry.Time.Format(time.RFC3339), entry.Kind, entry.Authors(), items[0])
		for _, item := range items[1:] {
			table.Row("", "", "", "", item)
		}
	}
	table.Flush()
}
