package cli

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

const (
	// quietFleet is how long `fleet` waits for one more answer.
	quietFleet = 1500 * time.Millisecond
	// pollAgain reaches the machines that were between sources at the last poll.
	pollAgain = 3 * time.Second
	// shownMachines is how many are named in text, unless all are asked for.
	shownMachines = 100
)

func init() { register(groupAnswers, (*app).fleetCommand) }

func (a *app) fleetCommand() *cobra.Command {
	var query control.FleetQuery
	var cached bool
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Ask every machine for its head, lock state and alarms (on a signer or replica)",
		Long: `Ask every machine for its head, lock state and alarms, and list those that are
behind, silent, shut out, in trouble or on a release of 0.8.0 or older. Run it on
a signer or a replica.

Who belongs to the fleet is verified from this node's log. How a machine is
doing is only reported: each answer is signed by that machine, so nobody else can
make it look well, but a relay or the coordinator can make it look silent.`,
		Args:    cobra.NoArgs,
		PreRunE: refuseEmptyDepot,
		RunE: a.run(func([]string) error {
			query.Depot = composed(query.Depot)
			fleet, err := a.askFleet(query, cached)
			if err != nil {
				return err
			}
			if query.Depot != "" && fleet.Machines == 0 {
				return control.Errorf(control.NotFound, "no machine is in depot %q", query.Depot)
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
	status, err := call(a, client, control.StatusRoute, control.None{})
	if err != nil {
		return control.Fleet{}, err
	}
	if query.Height, query.Limit = status.Height, shownMachines; query.All || a.json {
		query.Limit = math.MaxInt32
	}
	if cached {
		return a.sumFleet(client, query)
	}
	if query.Since, err = a.firstPoll(client, query.Height); err != nil {
		return control.Fleet{}, err
	}
	fleet, err := a.watchFleet(client, query, quietFleet)
	if err != nil || fleet.Conditions[control.DenialAlarm] == 0 {
		return fleet, err
	}
	// If this fails, the answer stands, and counts the machines that have not named their revocations.
	if _, err := call(a, client, control.HeldRoute, query.Since); err != nil {
		a.note("The machines with a denial alarm could not be asked about it: %v", err)
		return fleet, nil
	}
	return a.sumFleet(client, query)
}

// watchFleet follows a first poll, and polls again, until every machine has confirmed, none has for the given time, or --timeout is
// over. A machine is not left silent after one poll, which a replica that has just hung may have swallowed.
func (a *app) watchFleet(client *control.Client, query control.FleetQuery, patience time.Duration) (control.Fleet, error) {
	var progress *terminal.Progress
	started := time.Now() // the wait for a turn is no silence of the machines
	polled, moved, confirmed := started, started, 0
	var askedAgain time.Time
	for pause := 5 * time.Millisecond; a.ctx.Err() == nil; pause = min(2*pause, 100*time.Millisecond) {
		if time.Since(polled) > pollAgain && time.Since(moved) > time.Second {
			if _, err := call(a, client, control.PollRoute, query.Height); err == nil {
				polled = time.Now()
				askedAgain = cmp.Or(askedAgain, polled)
			} else if !control.IsFleetBusy(err) {
				return control.Fleet{}, err
			}
		}
		time.Sleep(pause)
		counts := query
		counts.Limit = 0
		fleet, err := call(a, client, control.FleetRoute, counts)
		if err != nil {
			return fleet, err
		}
		if progress == nil {
			progress = new(terminal.NewProgress(a.errOut, "confirmed", fleet.Machines))
		}
		if progress.Set(fleet.Enforcing()); fleet.Enforcing() > confirmed {
			moved, confirmed = time.Now(), fleet.Enforcing()
		}
		settled := fleet.Unanswered() == 0 || !askedAgain.IsZero() && time.Since(askedAgain) > quietFleet
		if fleet.Enforcing() == fleet.Machines || settled && time.Since(moved) > patience || time.Since(started) > a.timeout {
			progress.Close()
			break
		}
	}
	return a.sumFleet(client, query)
}

// firstPoll waits for a turn to poll, up to --timeout.
func (a *app) firstPoll(client *control.Client, height uint64) (time.Time, error) {
	ctx, cancel := context.WithTimeout(a.ctx, a.timeout)
	defer cancel()
	for {
		switch asked, err := control.PollRoute.Call(ctx, client, height); {
		case err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded): // the node holds a call while it waits for a turn
			return time.Time{}, control.FleetBusy()
		case !control.IsFleetBusy(err):
			return asked, err
		}
	}
}

// sumFleet refuses to call machines silent that may have dropped the poll.
func (a *app) sumFleet(client *control.Client, query control.FleetQuery) (control.Fleet, error) {
	fleet, err := call(a, client, control.FleetRoute, query)
	if err == nil && fleet.Busy {
		return control.Fleet{}, control.FleetBusy()
	}
	return fleet, err
}

func (a *app) printFleet(fleet *control.Fleet) {
	a.say("Verified here:  %s in %s at height %d", terminal.Count(fleet.Machines, "machine"), terminal.Count(len(fleet.Depots), "depot"), fleet.Height)
	a.say("Reported:       %d current, %d behind, %d silent", fleet.Confirmed, fleet.Behind, fleet.Silent)
	if fleet.Unreached > 0 {
		a.say("                %d unreached: the nodes that pass polls to them did not all answer, and no direct call got through", fleet.Unreached)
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
	a.printUnsealed(fleet)
}

var callFindings = map[string]string{
	control.CallAnswered:   "none, though its agent took a call",
	control.CallRefused:    "none, and no agent listens at its address",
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
		if m.Answer == control.Silent || m.Answer == control.Unreached || m.Answer == control.Unasked {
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

// enforcement is how far a change has spread, on the machines' own word.
type enforcement struct {
	Machines    int                     `json:"machines"`
	Confirmed   int                     `json:"confirmed"`
	Unconfirmed []control.MachineReport `json:"unconfirmed"`
	Seconds     float64                 `json:"seconds"`
}

func waitFlag(cmd *cobra.Command, wait *bool) {
	cmd.Flags().BoolVar(wait, "wait", false, "wait, up to --timeout, until every machine confirms, and name those that do not")
}

// awaitEnforcement waits for every machine to reach the node's head, and to have
// its lock off if that is what was changed.
func (a *app) awaitEnforcement(client *control.Client, lockOff bool) (*enforcement, error) {
	started := time.Now()
	status, err := call(a, client, control.StatusRoute, control.None{})
	if err != nil {
		return nil, err
	}
	var fleet control.Fleet
	since, err := a.firstPoll(client, status.Height)
	if err == nil {
		fleet, err = a.watchFleet(client, control.FleetQuery{Since: since, Height: status.Height, LockOff: lockOff, Limit: math.MaxInt32}, a.timeout)
	}
	if control.IsFleetBusy(err) {
		return nil, control.FleetBusy().WithHint("the change is made, but not confirmed; `meshlock fleet` asks again")
	} else if err != nil {
		return nil, err
	}
	unconfirmed := slices.DeleteFunc(fleet.Listed, func(m control.MachineReport) bool {
		return m.Answer == control.Confirmed || m.Answer == control.ShutOut
	})
	return &enforcement{fleet.Machines, fleet.Enforcing(), unconfirmed, time.Since(started).Seconds()}, nil
}

func (a *app) printEnforcement(e *enforcement) {
	if e != nil {
		a.say("%d of %s confirmed within %.2f s.", e.Confirmed, terminal.Count(e.Machines, "machine"), e.Seconds)
		shown := min(len(e.Unconfirmed), shownMachines)
		a.printAnswers(e.Unconfirmed[:shown], len(e.Unconfirmed)-shown)
	}
}

// incomplete is the error of a wait that some machines did not answer.
func (e *enforcement) incomplete() error {
	if e == nil || len(e.Unconfirmed) == 0 {
		return nil
	}
	return control.Errorf(control.Unavailable, "no confirmation from %s", terminal.Count(len(e.Unconfirmed), "machine")).
		WithHint("each catches up at its next contact with any other; `meshlock fleet` asks again")
}
