package supersede

import (
	"slices"
	"sync"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
)

// An identity is as much of one as a roster has.
type identity = [8]byte

// A departures tells which machines have gone on a rival branch. A roster has no list of those. But a vacant slot
// keeps its last machine's binding until it is used again, and mesh addresses are given out in order.
type departures struct {
	live, rival *trust.State
	parting     Parting
	// members has the rival's machines by identity, and gone the addresses of those that its vacant slots remember.
	members map[identity]uint32
	gone    map[identity]bool
	// held has each address that some machine is known to have, or to have had, on the rival.
	held    map[roster.Host]bool
	wrapped bool
	// rules are the live log's, once they are needed.
	rules *rules.Set
}

func departuresOf(live, rival *trust.State, parting Parting) *departures {
	d := &departures{live, rival, parting, map[identity]uint32{}, map[identity]bool{}, map[roster.Host]bool{}, false, nil}
	last := rival.Summary.LastHost()
	// A reinstatement counts as an admission and takes no address, so only a count beyond all addresses shows that they have wrapped.
	d.wrapped = rival.Summary.Admissions > uint64(roster.MaxHost) ||
		slices.ContainsFunc(rival.Epochs, func(k trust.Checkpoint) bool { return k.Summary.LastHost() > last })
	for slot := range rival.Roster.Slots() {
		entry := rival.Roster.Entry(slot)
		switch {
		case entry.Occupied():
			d.members[entry.Binding.Identity] = slot
		case entry.Binding.Bound():
			d.gone[entry.Binding.Identity] = true
		default:
			continue
		}
		d.held[entry.HostIn(slot)], d.wrapped = true, d.wrapped || entry.HostIn(slot) > last
	}
	return d
}

// ends reports whether the rival has ended a live machine's admission.
func (d *departures) ends(k *trust.Credential, reinstated bool) bool {
	target, entry := k.Target(), d.live.Roster.Entry(k.Slot)
	if d.rival.Holds(target) {
		return false
	}
	if target.Since() <= d.parting.Certain {
		return true
	}
	id, host := entry.Binding.Identity, entry.HostIn(k.Slot)
	slot, member := d.members[id]
	readmitted := member && d.rival.Roster.Entry(slot).HostIn(slot) == host // a reinstatement keeps the address
	switch mayPredate := d.mayPredate(k, host); {
	case entry.Binding.Bound() && readmitted:
		return mayPredate
	case entry.Binding.Bound() && d.gone[id]:
		return mayPredate || d.parting.Fresh
	default:
		// The machine was never on a rival that has not given out its address, or has given it to another.
		return (mayPredate || reinstated && d.parting.Fresh) && (d.wrapped || host <= d.rival.Summary.LastHost() && !d.held[host])
	}
}

// suspends reports whether the rival has suspended a live machine, and the log has yet to take that over.
// A machine that both have suspended is suspended again, since a resumption on either may be meant for another suspension.
func (d *departures) suspends(live roster.Entry) (_ roster.Standing, stricter bool) {
	slot, member := d.members[live.Binding.Identity]
	ours, theirs := live.Standing, d.rival.Roster.Entry(slot).Standing
	if theirs.Holder == roster.Idleness && ours.Suspended() {
		return theirs, false // whoever may resume it here may there too
	}
	takenOver := ours.Holder == roster.Approvers && ours.After(theirs)
	counted := d.rival.Roster.Entry(slot).Occupant == live.Occupant && theirs.After(ours) // each admission counts from zero
	return theirs, member && theirs.Suspended() && (counted || d.parting.Fresh && !takenOver)
}

// mayPredate reports whether an admission may be from before the branches parted.
// A stand-in dates from a recovery, whose block admits nobody. If that came later still, only its address tells.
func (d *departures) mayPredate(k *trust.Credential, host roster.Host) bool {
	fork := d.parting.AtMost
	switch since := k.Target().Since(); {
	case !k.StandsIn():
		return since <= fork
	case k.Slot >= d.rival.Summary.Slots:
		return false
	case since <= fork+1:
		return true
	case !d.parting.Fresh:
		return false // the rival may be an ancestor, and the machine reinstated since
	case host > d.live.Summary.LastHost():
		return true // the addresses have wrapped since it joined
	case !d.wrapped && host > min(d.live.Summary.LastHostBy(fork), d.rival.Summary.LastHostBy(fork)):
		return false
	}
	// The first checkpoint after the parting bounds the addresses that had gone out by then.
	// Slots are reused at once, so the rival's machine in that slot is a later one only if it has a later address.
	after := append(slices.Clip(trust.Above(d.live.Epochs, fork)), d.live.Checkpoint)[0].Summary
	theirs := d.rival.Roster.Entry(k.Slot)
	return host <= after.LastHost() && (!theirs.Occupied() || theirs.HostIn(k.Slot) > host)
}

// Ends returns, by slot, the live machines that the rival has been stricter with since the fork. Until the Log has read the Fork,
// it leaves out those that the log may have let back in, and is not whole.
// A log that still supports agents of 0.9.1 can hold no suspension, so it revokes such a machine, which approvers can undo.
func Ends(log Log, rival *trust.State, parting Parting) (ends []trust.HealEnd, whole bool) {
	live, d := log.Head, departuresOf(log.Head, rival, parting)
	recall := sync.OnceValue(func() *past {
		if fork := log.Fork(parting); fork != nil {
			return pastOf(d, fork)
		}
		return nil
	})
	whole = true
	for slot := range live.Roster.Depots() {
		k, entry := log.Directory.Slot(slot), live.Roster.Entry(slot)
		revoked, tags := d.ends(k, log.Directory.Registry.WasReinstated(k.Identity)), d.untags(entry)
		standing, suspended := d.suspends(entry)
		// Below a recovery, signers differ in the blocks that they have.
		disputed := parting.Likely >= live.Summary.Recovered() && (k.Target().Since() > parting.Likely && (revoked || suspended || tags != "") ||
			suspended && entry.Standing.Times != 0 || tags != "" && entry.Binding.Amended > parting.Likely)
		if disputed {
			p := recall()
			if p == nil {
				whole = false
				continue
			}
			revoked = revoked && (k.Target().Since() <= parting.AtMost || p.revoked(entry))
			suspended, tags = suspended && p.suspended(entry), p.untagged(entry, tags)
		}
		if revoked || suspended && !live.Settings().OldAgentsEnded {
			ends = append(ends, trust.HealEnd{Machine: k.Target().Ref()})
			continue
		}
		if suspended {
			ends = append(ends, trust.HealEnd{Machine: k.Target().Ref(), Standing: standing})
		}
		if tags != "" {
			ends = append(ends, trust.HealEnd{Machine: k.Target().Ref(), Untag: tags})
		}
	}
	return ends, whole
}

// Revives reports whether a head seems to have a machine that an earlier one had ended, suspended or taken a tag from. A machine, which has no
// credentials, can tell no more. It may be true of a descendant, since approvers can let a machine back in.
func Revives(earlier, later *trust.State) bool {
	last := earlier.Summary.LastHost()
	for change := range later.Roster.Differing(earlier.Roster) {
		slot, was, is := change.Slot, earlier.Roster.Entry(change.Slot), change.Entry
		if !is.Occupied() {
			continue
		}
		if same := was.Occupied() && was.Occupant == is.Occupant; !same && is.HostIn(slot) <= last || same && was.Standing.Suspended() && !is.Standing.Suspended() {
			return true
		} else if same && was.Binding.Amended > 0 && (!was.Binding.Tags.Contains(is.Binding.Tags) || was.Depot != is.Depot) {
			return true
		}
	}
	return false
}
