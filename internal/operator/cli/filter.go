package cli

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// shownFlows is how many a trial lists in text, unless all machines are asked for.
const shownFlows = 50

// addTrial follows a poll of the fleet with one for what the access rules would refuse, while they only report.
func (a *app) addTrial(fleet *control.Fleet, query control.FleetQuery, cached bool) error {
	if !fleet.RulesReportOnly {
		return nil
	}
	q := control.TrialQuery{Since: fleet.Since, Cached: cached, Depot: query.Depot, Limit: shownFlows}
	if query.All || a.json {
		q.Limit = math.MaxInt32
	}
	trial, err := call(a, a.ledger(), control.TrialRoute, q)
	if err == nil {
		fleet.Trial = &trial
	}
	return err
}

func (a *app) printTrial(trial *control.Trial) {
	if trial == nil {
		return
	}
	a.say("")
	a.say("The access rules (version %s) only report. %d of %s said which calls to them the rules would refuse.",
		trial.Version, trial.Answered, terminal.Count(trial.Machines, "machine"))
	if len(trial.Flows) == 0 && trial.OtherCalls == 0 {
		if trial.Answered > 0 {
			a.say("They have had no such call, each since its agent last started.")
		}
		return
	}
	tags := func(names []string) string { return cmp.Or(strings.Join(names, "+"), "(no tags)") }
	table := a.table("FROM", "TO", "PORT", "CALLS", "CALLEES", "LATEST")
	for _, f := range trial.Flows {
		latest := fmt.Sprintf("%s to %s, %v ago", cmp.Or(f.Caller, "?"), f.Callee, max(0, time.Since(f.Latest)).Round(time.Second))
		table.Row(tags(f.From), tags(f.To), f.Port, f.Calls, f.Callees, latest)
	}
	table.Flush()
	if trial.OtherCalls > 0 {
		a.say("... and %s in rarer flows, which the callees' own logs name.", terminal.Count(int(min(trial.OtherCalls, math.MaxInt32)), "call"))
	}
}

// accessRows are a machine's own.
func accessRows(table terminal.Table, r *control.AgentStatus) {
	if len(r.Tags) > 0 || r.Access != nil {
		table.Row("tags", cmp.Or(strings.Join(r.Tags, ", "), "none"))
	}
	if s := r.Access; s != nil {
		effect := fmt.Sprintf("enforced; refused %d outgoing and %d incoming connections, and reset %d", s.Refused.Outgoing, s.Refused.Incoming, s.Reset)
		if s.Mode == "report" {
			effect = fmt.Sprintf("REPORT ONLY; would have refused %d outgoing and %d incoming connections", s.WouldRefuse.Outgoing, s.WouldRefuse.Incoming)
		}
		if s.Isolated {
			effect += "; no rule selects this machine"
		}
		table.Row("access rules", fmt.Sprintf("version %s, with %s, %s", s.Version, terminal.Count(s.Rules, "rule"), effect))
	}
	if r.UnloggedConnections > 0 {
		table.Row("not logged", fmt.Sprintf("%d connections, which the file could not take", r.UnloggedConnections))
	}
}

// sayAccess follows a ping, which passes whatever the rules say.
func (a *app) sayAccess(pong control.Pong) {
	if pong.Access == nil {
		return
	}
	ports := func(words []string) string {
		const most = 12
		if len(words) > most {
			return fmt.Sprintf("%s and %d more", strings.Join(words[:most], ", "), len(words)-most)
		} else if len(words) == 1 && words[0] == "*" {
			return "every port"
		}
		return cmp.Or(strings.Join(words, ", "), "no port")
	}
	verb := "The agents answer each other whatever the access rules say. Programs here may"
	if pong.Access.ReportOnly {
		verb = "The access rules only report. If they were enforced, programs here could"
	}
	a.say("%s call %s on %s, and be called on %s.", verb, pong.Peer.Name, ports(pong.Access.Outgoing), ports(pong.Access.Incoming))
}
