package cli

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/terminal"
)

// shownMachines is how many are named in text, unless all are asked for.
const shownMachines = 100

func init() { register(groupAnswers, (*app).fleetCommand) }

func (a *app) fleetCommand() *cobra.Command {
	var query control.FleetQuery
	var cached bool
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Ask every machine for its head, lock state and alarms (on a signer or replica)",
		Long: `Ask every machine for its head, lock state and alarms, and list those that are
behind, not reached, shut out, in trouble or on a release before 0.10.0. Run it on
a signer or a replica. While the access rules only report, it also lists the calls
that they would refuse.

Who belongs to the fleet is verified from this node's log. How a machine is
doing is only reported: each answer is signed by that machine, so nobody else can
make it look well, but a relay or the coordinator can make it look silent.`,
		Args:    cobra.NoArgs,
		PreRunE: refuseEmptyDepot,
		RunE: a.run(func([]string) error {
			fleet, err := a.askFleet(query, cached)
			if err != nil {
				return err
			}
			if err := a.addTrial(&fleet, query, cached); err != nil {
				a.note("The machines could not be asked what the access rules would refuse: %v", err)
			}
			if cached && !fleet.Since.IsZero() {
				a.note("The machines were asked %v ago.", time.Since(fleet.Since).Round(time.Second))
			}
			return a.print(fleet, func() { a.printFleet(&fleet) })
		}),
	}
	cmd.Flags().StringVar(&query.Depot, "depot", "", "only this `depot`")
	cmd.Flags().BoolVar(&query.All, "all", false, "list every machine")
	cmd.Flags().BoolVar(&cached, "cached", false, "show the last answers at once, without asking again")
	return a.withLocal(cmd)
}

func (a *app) askFleet(query control.FleetQuery, cached bool) (control.Fleet, error) {
	client := a.ledger()
	if err := a.requireCurrent(client); err != nil {
		return control.Fleet{}, err
	}
	query.Limit = shownMachines
	if query.All || a.json {
		query.Limit = math.MaxInt32
	}
	return a.service(client).Fleet(a.ctx, query, cached)
}

func (a *app) printFleet(fleet *control.Fleet) {
	a.say("Verified here:  %s in %s at height %d", terminal.Count(fleet.Machines, "machine"), terminal.Count(len(fleet.Depots), "depot"), fleet.Height)
	if fleet.Suspended > 0 {
		a.say("                and %d suspended", fleet.Suspended)
	}
	a.say("Reported:       %d current, %d behind, %d silent", fleet.Confirmed, fleet.Behind, fleet.Silent)
	if fleet.Required < fleet.Height {
		a.say("                current means at height %d or above, which was the head when they were asked", fleet.Required)
	}
	if fleet.Unreached > 0 {
		a.say("                %d unreached: no answer came, and no direct call got through", fleet.Unreached)
	}
	if fleet.Mobile > 0 {
		a.say("                %d mobile, away from their depots; %d of those gave no answer", fleet.Mobile, fleet.MobileUnanswered)
	}
	if fleet.ShutOut > 0 {
		a.say("                %d shut out: up to date, but the others refuse them", fleet.ShutOut)
	}
	if fleet.Unasked > 0 && fleet.Polled {
		a.say("                %d unasked: they joined after the poll", fleet.Unasked)
	} else if fleet.Unasked > 0 {
		a.say("                %d unasked: no poll from this node has got through to the replicas", fleet.Unasked)
	}
	for _, name := range slices.Sorted(maps.Keys(fleet.Conditions)) {
		a.say("                %d %s", fleet.Conditions[name], name)
	}
	for _, release := range slices.Sorted(maps.Keys(fleet.Releases)) {
		a.say("                %d on release %s", fleet.Releases[release], release)
	}
	a.printAnswers(fleet.Listed, fleet.Unlisted)
	a.printReturning(fleet.Returning)
	a.printUnsealed(fleet)
	a.printTrial(fleet.Trial)
}

var callFindings = map[string]string{
	control.CallAnswered:   "none, though its agent took a call",
	control.CallRefused:    "none, and a call to its address was refused",
	control.CallUnanswered: "none, and a call went unanswered",
}

func (a *app) printAnswers(machines []control.MachineReport, unlisted int) {
	if len(machines) == 0 {
		return
	}
	a.say("")
	table := a.table("MACHINE", "DEPOT", "ANSWER", "HEIGHT", "RELEASE", "REPORTS")
	for _, m := range machines {
		answer := m.Answer
		if m.Refused != "" {
			answer += " (" + m.Refused + ")"
		}
		if m.Mobile {
			answer += " (mobile)"
		}
		if !m.Reported() {
			table.Row(m.Name, m.Depot, answer, "-", "-", callFindings[m.Call])
		} else {
			table.Row(m.Name, m.Depot, answer, m.Height, m.Release, strings.Join(m.Conditions, ", "))
		}
	}
	table.Flush()
	if unlisted > 0 {
		a.say("... and %d more; --json lists them all.", unlisted)
	}
}

func waitFlag(cmd *cobra.Command, wait *bool) {
	cmd.Flags().BoolVar(wait, "wait", false, "wait, up to --timeout, until every machine confirms, and name those that do not")
}

// partialWaitFlags are those of a wait that the operator may accept with some machines unreached.
func (a *app) partialWaitFlags(cmd *cobra.Command, wait *bool) {
	waitFlag(cmd, wait)
	cmd.Flags().Func("allow-unreached", "wait, but accept that this `percentage` of each depot gives no answer, and may lack the change", func(text string) (err error) {
		*wait = true
		a.allowUnreached, err = service.ParsePercentage(text)
		return err
	})
}

func (a *app) printEnforcement(e *control.Enforcement) {
	if e != nil {
		a.say("%d of %s confirmed within %.2f s.", e.Confirmed, terminal.Count(e.Machines, "machine"), e.Seconds)
		if e.NotReached > 0 {
			unreached := slices.DeleteFunc(slices.Concat(e.Unconfirmed, e.Off), func(m control.MachineReport) bool { return m.Reported() })
			a.say("Not reached: %s. Each may be running, and may lack the change until its next contact.", query.CountByDepot(depotsOfReports(unreached)))
		}
		rest := slices.Concat(e.Unconfirmed, e.Off)
		shown := min(len(rest), shownMachines)
		a.printAnswers(rest[:shown], len(rest)-shown)
	}
}

func depotsOfReports(machines []control.MachineReport) (depots []string) {
	for _, m := range machines {
		depots = append(depots, m.Depot)
	}
	return depots
}

// incomplete is the error of a wait that some machines did not answer.
func incomplete(e *control.Enforcement) error {
	if e == nil || e.Complete {
		return nil
	}
	return control.Errorf(control.Unavailable, "the change is made, but there is no confirmation from %s", terminal.Count(len(e.Unconfirmed), "machine")).
		WithHint("each catches up at its next contact with any other; `meshlock fleet` asks again")
}
