package proposal

import (
	"cmp"
	"fmt"
	"net/netip"
	"time"

	"meshlock/internal/core/trust"
)

// LeastIdle is the fewest seconds of silence after which a machine can be made to end.
const LeastIdle = 10

// checkSettings refuses new settings that the log would not take, or that no node would act on.
func (p *Proposal) checkSettings() error {
	current, next := &p.Summary().Extension.Settings, p.Change().Settings
	switch {
	case next == nil:
		return nil
	case next.ExpireAfter > 0 && next.ExpireAfter < LeastIdle, next.ExpireRate > 100:
		return fmt.Errorf("%w: expiry takes at least %d seconds, and at most 100%% of a depot", trust.ErrBadSettings, LeastIdle)
	case (len(next.Tags) > len(current.Tags) || next.ExpireAfter > current.ExpireAfter) && !next.OldAgentsEnded:
		return trust.ErrOldAgents
	}
	return cmp.Or(p.Change().CheckSettings(p.Summary()), checkAccess(current, next))
}

// settings describes every difference between two Settings, since approvers sign them whole.
func (d *description) settings(old, next *trust.Settings, authority *trust.Authority) {
	if next.Binds && !old.Binds {
		d.add("End support for agents of 0.8.0 and older.")
	}
	if next.OldAgentsEnded && !old.OldAgentsEnded {
		d.add("END SUPPORT for agents of 0.9.1 and older. Any that remain can miss revocations, ignore access rules and lose their peers until they are upgraded. This cannot be undone.")
	}
	if was, now := describeReturns(old), describeReturns(next); was != now {
		d.add("Change the spent tickets that come back to each signer from %s to %s.", was, now)
	}
	differences(old.Reserved, next.Reserved,
		func(p netip.Prefix) { d.add("Stop reserving the mesh addresses %v.", p) },
		func(p netip.Prefix) { d.add("Give no new machine a mesh address in %v.", p) })
	differences(describeRelays(old), describeRelays(next),
		func(relay string) { d.add("Stop relaying through %s.", relay) },
		func(relay string) { d.add("Relay traffic through %s.", relay) })
	d.access(old, next, authority)
	switch next.ExpireAfter {
	case old.ExpireAfter:
	case 0:
		d.add("Stop suspending machines that stay away.")
	default:
		d.add("Suspend each machine that has been silent for %s. Silence so far counts too: `meshlock list --idle` shows it.", describeSeconds(next.ExpireAfter))
	}
	if next.ExpireRate != old.ExpireRate {
		d.add("Let up to %d%% of a depot be suspended in a day for staying away.", cmp.Or(next.ExpireRate, trust.DefaultExpireRate))
	}
}

func describeReturns(s *trust.Settings) string {
	switch {
	case s.FixedReturns:
		return fmt.Sprintf("%d a day", s.ReturnsPerDay)
	case s.ReturnsPerDay > 0:
		return fmt.Sprintf("a budget a day (with %d unused)", s.ReturnsPerDay)
	default:
		return "a budget a day"
	}
}

func describeRelays(s *trust.Settings) (relays []string) {
	for _, r := range s.Relays {
		relays = append(relays, fmt.Sprintf("the machine with identity %s, as admitted at height %d, at %v", r.Machine.Identity, r.Machine.Since(), r.Places()))
	}
	return relays
}

func describeSeconds(seconds uint64) string {
	const day = uint64(24 * time.Hour / time.Second)
	switch {
	case seconds == day:
		return "a day"
	case seconds%day == 0:
		return fmt.Sprintf("%d days", seconds/day)
	case seconds < day:
		return fmt.Sprintf("LESS THAN A DAY (%v)", time.Duration(seconds)*time.Second)
	}
	return fmt.Sprintf("%d days and %v", seconds/day, time.Duration(seconds%day)*time.Second)
}
