package agent

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/agent/store"
	"meshlock/internal/client"
	"meshlock/internal/codec"
	"meshlock/internal/node"
	"meshlock/internal/roster"
	"meshlock/internal/trust"
	"meshlock/internal/wire"
)

// A machine that has moved rotates, which puts its new address in the roster.
// Until that is sealed, which may be never in a depot that is cut off, it
// leaves a signed hint with its keepers: a few machines that anyone can name
// from the roster. Whoever finds nobody at its old address asks them.
const (
	addressesFile = "addresses"

	addressInterval  = 2 * time.Second
	announceInterval = 10 * time.Second
	errandLimit      = 3 * time.Second
	// keepersEach is the number of keepers in the depot, and again in any.
	keepersEach = 3
	maxPlaces   = 1024
)

// places is what the machine knows of addresses that are not in the roster.
type places struct {
	known []place // oldest first
	save  node.Timer

	// seenAs is the machine's own IP address on its latest link to a replica.
	seenAs     netip.Addr
	probe      *client.Call
	announcing node.Timer
}

// A place is where another machine is, for as long as it keeps one credential.
type place struct {
	slot        uint32
	fingerprint [16]byte
	// worked comes from a contact with the machine itself. No hint replaces it.
	worked netip.AddrPort
	hint   *wire.Whereabouts
}

func (p *place) Code(c *codec.Coder) {
	codec.Uint(c, &p.slot)
	c.Fixed(p.fingerprint[:])
	c.Address(&p.worked)
	codec.Optional(c, &p.hint)
}

func (p *places) Code(c *codec.Coder) { codec.List(c, &p.known, maxPlaces) }

func (a *Agent) loadPlaces() {
	if store.Load(a.cfg.Disk, addressesFile, &a.places) != nil {
		a.places.known = nil // only a cache
	}
}

func (p *places) of(slot uint32) *place {
	if i := slices.IndexFunc(p.known, func(known place) bool { return known.slot == slot }); i >= 0 {
		return &p.known[i]
	}
	return nil
}

// placeOf returns what is known of the slot's present credential.
func (a *Agent) placeOf(slot uint32) place {
	if known := a.places.of(slot); known != nil && known.fingerprint == a.head.Roster.Entry(slot).Fingerprint {
		return *known
	}
	return place{slot: slot, fingerprint: a.head.Roster.Entry(slot).Fingerprint}
}

func (a *Agent) setPlace(p place) {
	known := slices.DeleteFunc(a.places.known, func(old place) bool {
		return old.slot == p.slot || old.fingerprint != a.head.Roster.Entry(old.slot).Fingerprint
	})
	if p.worked.IsValid() || p.hint != nil {
		known = append(known, p)
	}
	a.places.known = known[max(0, len(known)-maxPlaces):]
	a.later(&a.places.save, upkeepDelay, func() {
		if err := store.Save(a.cfg.Disk, addressesFile, &a.places); err != nil {
			a.diskFailed(err)
		}
	})
}

// notePlace remembers where a new peer says that it is.
func (a *Agent) notePlace(credential *trust.Credential, address netip.AddrPort) {
	if address == a.head.Roster.Entry(credential.Slot).Address || trust.CheckAddress(address) != nil {
		address = netip.AddrPort{}
	}
	if p := a.placeOf(credential.Slot); p.worked != address {
		p.worked = address
		a.setPlace(p)
	}
}

// addressOn is where the other end of a link can dial this machine.
func (a *Agent) addressOn(link node.Link) netip.AddrPort {
	if address := a.ownAddress(); address.IsValid() {
		return address
	}
	return netip.AddrPortFrom(link.Local().Addr().Unmap(), a.cfg.Address.Port())
}

// checkAddress notices that the machine has moved.
func (a *Agent) checkAddress() {
	if a.ready() != nil || a.joining != nil || a.keys.credential != a.self.credential || a.ownAddress() == a.self.credential.Address {
		return
	}
	if a.places.announcing == nil {
		a.announce()
	}
	switch {
	case a.ownAddress().IsValid():
		if a.keys.submitted() == nil {
			a.rotation.wanted = true
			a.pursueRotation()
		}
	case a.places.probe == nil:
		// Any request opens a link to a replica, which shows the new address.
		a.places.probe = a.client.Lookup(a.self.credential.Slot, "", func(*trust.Credential) bool {
			a.places.probe = nil
			return true
		})
	}
}

// announce leaves a hint with each keeper, for as long as the roster is wrong.
func (a *Agent) announce() {
	own := a.self.credential
	if a.ready() != nil || a.ownAddress() == own.Address {
		return
	}
	a.later(&a.places.announcing, announceInterval, a.announce)
	for _, keeper := range keepers(a.head.Roster, own.Slot) {
		a.runErrand(keeper, func(link node.Link) wire.Message {
			hint := &wire.Whereabouts{Credential: *own, Address: a.addressOn(link)}
			hint.Signature = a.identity.Sign(hint.Statement(a.keys.network))
			return hint
		}, func(*wire.Whereabouts) {})
	}
}

// keepers returns the slots of the next few machines after a slot, and of the
// next few in its depot. Heads that differ a little name nearly the same.
func keepers(table roster.Roster, slot uint32) (slots []uint32) {
	depot, near, anywhere := table.Entry(slot).Depot, 0, 0
	for step := uint32(1); step < table.Slots() && near < keepersEach; step++ {
		other := (slot + step) % table.Slots()
		switch entry := table.Entry(other); {
		case !entry.Occupied():
		case entry.Depot == depot:
			near, slots = near+1, append(slots, other)
		case anywhere < keepersEach:
			anywhere, slots = anywhere+1, append(slots, other)
		}
	}
	return slots
}

// keepHint stores a hint if the machine that now holds its slot signed it.
func (a *Agent) keepHint(hint *wire.Whereabouts) (genuine bool) {
	if trust.CheckAddress(hint.Address) != nil || a.head.Current(&hint.Credential) != nil ||
		!a.verifier.Verify(hint.Credential.Identity, hint.Statement(a.keys.network), hint.Signature) {
		return false
	}
	if p := a.placeOf(hint.Credential.Slot); p.hint == nil || *p.hint != *hint {
		p.hint = hint
		a.setPlace(p)
	}
	return true
}

// keepWhereabouts takes an unasked hint only from its own machine, so that a
// stranger cannot put an older one back.
func (a *Agent) keepWhereabouts(link node.Link, hint *wire.Whereabouts) {
	if link.Peer() == hint.Credential.Identity {
		a.keepHint(hint)
	}
	a.hangUp(link)
}

func (a *Agent) tellWhere(link node.Link, slot uint32) {
	if hint := a.placeOf(slot).hint; hint != nil {
		node.Send(link, hint)
	}
	a.hangUp(link)
}

// search asks a slot's keepers where its machine is, if it has one.
func (w *want) search() {
	a := w.agent
	if w.searched || !a.head.Roster.Entry(w.slot).Occupied() {
		return
	}
	w.searched = true
	for _, keeper := range keepers(a.head.Roster, w.slot) {
		a.runErrand(keeper, func(node.Link) wire.Message { return &wire.WhereIs{Slot: w.slot} }, func(hint *wire.Whereabouts) {
			if hint.Credential.Slot == w.slot && a.keepHint(hint) && !w.over {
				w.dial()
			}
		})
	}
}

// An errand is one message to a keeper, and at most one answer.
type errand struct {
	message func(node.Link) wire.Message
	answer  func(*wire.Whereabouts)
	timer   node.Timer
}

func (a *Agent) runErrand(slot uint32, message func(node.Link) wire.Message, answer func(*wire.Whereabouts)) {
	if slot == a.self.credential.Slot {
		return
	}
	e := &errand{message: message, answer: answer}
	address := cmp.Or(a.placeOf(slot).worked, a.head.Roster.Entry(slot).Address)
	e.timer = a.env.After(errandLimit, a.env.Dial(address.String(), trust.PublicKey{}, e).Close)
}

func (e *errand) Opened(link node.Link)   { node.Send(link, e.message(link)) }
func (e *errand) Closed(node.Link, error) { e.timer.Stop() }

func (e *errand) Received(link node.Link, message wire.Message) {
	e.timer.Stop()
	link.Close()
	if hint, ok := message.(*wire.Whereabouts); ok {
		e.answer(hint)
	}
}
