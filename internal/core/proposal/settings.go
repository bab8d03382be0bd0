package proposal

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"meshlock/internal/core/trust"
)

// checkEnforced refuses new settings that the log has room for, and that no node would act on.
func (p *Proposal) checkEnforced() error {
	idle := func(s *trust.Settings) *trust.Settings {
		return &trust.Settings{Tags: s.Tags, AccessRules: s.AccessRules, ExpireAfter: s.ExpireAfter}
	}
	if next := p.Change().Settings; next == nil || idle(&p.Summary().Extension.Settings).Equal(idle(next)) {
		return nil
	}
	return fmt.Errorf("%w: this release enforces no access rules, tags or expiry", trust.ErrBadSettings)
}

// settings describes every difference between two Settings, since approvers sign them whole.
func (d *description) settings(old, next *trust.Settings, authority *trust.Authority) {
	if next.Binds && !old.Binds {
		d.add("End support for agents of 0.8.0 and older.")
	}
	if next.OldAgentsEnded && !old.OldAgentsEnded {
		d.add("END SUPPORT for agents of 0.9.1 and older. Any that remain can miss revocations and lose their peers until they are upgraded. This cannot be undone.")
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
	for id, tag := range next.Tags {
		if id >= len(old.Tags) {
			d.add("Add the tag %q, which %s may give to machines.", tag.Name, nameSigners(authority, tag.Granters))
		} else if was := old.Tags[id]; !slices.Equal(was.Granters, tag.Granters) {
			d.add("Let %s give the tag %q to machines, in place of %s.", nameSigners(authority, tag.Granters), tag.Name, nameSigners(authority, was.Granters))
		}
	}
	if next.AccessRules != old.AccessRules {
		d.add("Enforce the access rules with hash %s. Traffic that they do not allow is refused.", next.AccessRules)
	}
	switch next.ExpireAfter {
	case old.ExpireAfter:
	case 0:
		d.add("Stop revoking machines that are silent.")
	default:
		d.add("Revoke each machine that has been silent for %s.", describeSeconds(next.ExpireAfter))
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
		relays = append(relays, fmt.Sprintf("the machine with identity %s at %v", r.Machine.Identity, r.Addresses))
	}
	return relays
}

func nameSigners(authority *trust.Authority, ids []trust.SignerID) string {
	if len(ids) == 0 {
		return "no signer"
	}
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = fmt.Sprintf("the future signer number %d", id)
		if int(id) < len(authority.Signers) {
			names[i] = fmt.Sprintf("%q", authority.Signers[id].Name)
		}
	}
	return strings.Join(names, ", ")
}

func describeSeconds(seconds uint64) string {
	const day = uint64(24 * time.Hour / time.Second)
	if seconds%day == 0 {
		return fmt.Sprintf("%d days", seconds/day)
	}
	return fmt.Sprintf("%d seconds", seconds)
}
