package agent

import "meshlock/internal/core/roster"

// Traffic names a mesh address, and a contact is made with the machine in a slot. The roster's pages lead from one to the
// other, so the agent keeps no index. An address that they do not lead to has a want all the same, for a slot that only stands in.
// That want asks for the address's page and for newer heads, and hands over to the real slot's want once the view shows the slot.

// slotOf returns the slot of the machine that has a mesh address, as far as the view shows.
func (a *Agent) slotOf(host roster.Host) uint32 {
	if p := a.peers.AtHost(host); p != nil {
		return p.Credential.Slot
	}
	if own := a.self.credential; own != nil && own.Host() == host {
		return own.Slot
	}
	if a.head == nil || !a.head.Settings().Binds {
		return uint32(host - 1) // until the roster has bindings, each machine has its slot's address
	}
	if slot, found := a.head.Locate(host); found {
		return slot
	}
	return roster.Unlocated(host)
}

// locates reports whether slotOf would still give a slot for an address.
func (a *Agent) locates(host roster.Host, slot uint32) bool {
	entry := a.head.Entry(slot)
	return entry.Occupied() && entry.HostIn(slot) == host || a.slotOf(host) == slot
}

// relocate hands a want's traffic and waiters to the want of the slot that its address now leads to.
func (w *want) relocate() {
	a, waiters := w.agent, w.waiters
	w.waiters = nil
	w.finish(Peer{})
	if w.until <= a.env.Uptime() && len(waiters) == 0 {
		return
	}
	next, err := a.wantFor(a.slotOf(w.host), w.host)
	if err != nil {
		w.waiters = waiters
		w.tell(Peer{}, err)
		return
	}
	next.waiters, next.until = append(waiters, next.waiters...), max(next.until, w.until)
	next.plan()
}
