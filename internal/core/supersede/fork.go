package supersede

import (
	"net/netip"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// Two heads do not tell what a rival did from what it inherited, or from what the log has taken over and approvers
// have since undone. The log's own blocks do. They only ever excuse a machine, so what they cannot tell stays strict.

// A Fork is what the live log's blocks say of a Parting.
type Fork struct {
	// Early and Late are the states at the heights Likely and AtMost.
	Early, Late *trust.State
	// Heals are those that have been sealed since the first.
	Heals []*trust.Heal
}

// A past tells which of a rival's restrictions are news to the log.
type past struct {
	*departures
	bases []base
	// carried has what heals of the rival's branch have done to each machine.
	carried map[identity][]trust.HealEnd
	// admitted has the machines that the rival has admitted or reinstated since the fork. If untraced, it may have reinstated others too.
	admitted map[identity]bool
	untraced bool
	// blind says that the roster at the fork lacks some identities, and so excuses nobody.
	blind bool
}

// A base is a state at which the branches may have parted, with its machines.
type base struct {
	*trust.State
	members map[identity]roster.Entry
}

func pastOf(d *departures, fork *Fork) *past {
	p := &past{departures: d, carried: map[identity][]trust.HealEnd{}, admitted: map[identity]bool{}}
	for _, state := range slices.Compact([]*trust.State{fork.Early, fork.Late}) {
		b := base{state, make(map[identity]roster.Entry, state.Summary.Machines)}
		for slot := range state.Roster.Depots() {
			entry := state.Roster.Entry(slot)
			b.members[entry.Binding.Identity], p.blind = entry, p.blind || !entry.Binding.Bound()
		}
		p.bases = append(p.bases, b)
	}
	ofBranch := map[trust.Head]bool{d.rival.Head(): true}
	for _, h := range fork.Heals {
		if h.Final != nil && len(h.Final.Stretches) > 0 {
			last := h.Final.Stretches[len(h.Final.Stretches)-1]
			ofBranch[h.Rival] = ofBranch[h.Rival] || last.Last == h.Rival.Height && d.rival.Lineage().Continues(last)
		}
	}
	for _, h := range fork.Heals {
		for _, end := range h.Ends {
			if ofBranch[h.Rival] {
				p.carried[end.Machine.Identity] = append(p.carried[end.Machine.Identity], end)
			}
		}
	}
	p.traceAdmissions(fork.Early)
	return p
}

// traceAdmissions accounts for each admission that the rival has counted since the fork. A slot shows only
// its last one. A new machine takes the next address too, and a reinstated one does not.
func (p *past) traceAdmissions(fork *trust.State) {
	var returned, joined uint64
	for slot := range p.rival.Roster.Slots() {
		was, is := fork.Roster.Entry(slot), p.rival.Roster.Entry(slot)
		if was == is || was.Occupied() && was.Binding.Identity == is.Binding.Identity && (!is.Occupied() || was.Occupant == is.Occupant) {
			continue
		}
		if p.admitted[is.Binding.Identity] = true; is.HostIn(slot) > fork.Summary.LastHost() {
			joined++
		} else {
			returned++
		}
	}
	if !p.wrapped && p.rival.Healed().Count == fork.Healed().Count { // a heal skips addresses
		joined = max(joined, addressesBetween(fork, p.rival))
	}
	p.untraced = p.rival.Summary.Admissions > fork.Summary.Admissions+returned+joined
}

// addressesBetween counts the addresses that went out between two states of one branch.
func addressesBetween(earlier, later *trust.State) (count uint64) {
	reserved := slices.Concat(earlier.Settings().Reserved, later.Settings().Reserved)
	for host := earlier.Summary.LastHost() + 1; host <= later.Summary.LastHost(); host++ {
		if !slices.ContainsFunc(reserved, func(p netip.Prefix) bool { return p.Contains(trust.HostAddress(host)) }) {
			count++
		}
	}
	return count
}

// mayHaveReadmitted reports whether the rival may have admitted a live machine's identity since the fork.
func (p *past) mayHaveReadmitted(live roster.Entry) bool {
	joinedSince := !p.wrapped && live.Binding.Host > p.bases[len(p.bases)-1].Summary.LastHost()
	return p.admitted[live.Binding.Identity] || p.untraced && !joinedSince
}

// revoked reports whether the rival has ended a live machine since the fork, by an act that no heal has carried.
func (p *past) revoked(live roster.Entry) bool {
	id := live.Binding.Identity
	wasIn := slices.ContainsFunc(p.bases, func(b base) bool { return b.members[id].Occupied() })
	carried := slices.ContainsFunc(p.carried[id], func(e trust.HealEnd) bool { return e.Does() == trust.KindRevoke })
	return p.blind || wasIn && !carried || p.mayHaveReadmitted(live)
}

// suspended is revoked for the suspension that a live machine has on the rival.
func (p *past) suspended(live roster.Entry) bool {
	id := live.Binding.Identity
	theirs := p.rival.Roster.Entry(p.members[id])
	isNew := slices.ContainsFunc(p.bases, func(b base) bool {
		return b.members[id].Occupant != theirs.Occupant || b.members[id].Standing != theirs.Standing
	})
	carried := !p.admitted[id] && slices.ContainsFunc(p.carried[id], func(e trust.HealEnd) bool { return e.Standing == theirs.Standing })
	return p.blind || isNew && !carried
}

// untagged is revoked for each of the tags that a live machine lacks on the rival.
func (p *past) untagged(live roster.Entry, lacked roster.Tags) (tags roster.Tags) {
	id, settings := live.Binding.Identity, p.live.Settings()
	theirs := p.rival.Roster.Entry(p.members[id])
	kept := p.rival.Settings().TagNames(theirs.Binding.Tags)
	for _, b := range p.bases {
		was := b.members[id]
		if p.blind || !was.Occupied() || theirs.Depot != was.Depot && p.movedAway(live, theirs) {
			tags = lacked
		}
		had := b.Settings().TagNames(was.Binding.Tags)
		tags = tags.With(roster.NewTags(slices.DeleteFunc(lacked.Numbers(), func(tag uint16) bool {
			return !slices.Contains(had, settings.Tags[tag].Name) || slices.Contains(kept, settings.Tags[tag].Name)
		})...))
	}
	for _, end := range p.carried[id] {
		tags = tags.Without(end.Untag)
	}
	return tags
}
