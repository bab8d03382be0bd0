package exchange

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/wire"
)

// A depot keeps links only to its first few relays, so that each further relay takes links off the rest. A caller may still use any.
// A relay that has no door passes the ring to one of those first relays, and the callee answers the relay that the ring names.
//
// Invariants:
//   - A ring that has been passed on goes only to later relays in the depot's order, so it cannot go round.
//   - Only the relay that has the call repeats its ring. It signs the repeat, which has the others try every door.

// relaysTo returns the links of a depot's first relays, if this one is too late in its order to expect a door.
func (x *Exchange) relaysTo(callee uint32) []door {
	if len(x.cfg.Feed.Sight().Settings().Relays) <= circuit.PerRoot || x.atHome(callee) {
		return nil
	}
	before, _ := x.neighbours(callee)
	if len(before) < circuit.PerRoot {
		return nil
	}
	first := x.linksOf(before)
	return first[:min(len(first), circuit.PerDepot)]
}

// neighbours returns the relays that come before this one in the order of a callee's depot, and those after.
func (x *Exchange) neighbours(callee uint32) (before, after []trust.Relay) {
	ranked, own := circuit.Ranked(x.cfg.Feed.Sight(), x.depotOf(callee)), x.cfg.Own()
	i := slices.IndexFunc(ranked, func(r trust.Relay) bool { return own != nil && r.Machine == own.Target() })
	if i < 0 {
		return nil, nil
	}
	return ranked[:i], ranked[i+1:]
}

func (x *Exchange) linksOf(relays []trust.Relay) (doors []door) {
	for _, relay := range relays {
		slot := relay.Machine.Slot
		if link := x.doors.relays[slot]; link != nil && !x.cfg.Feed.Blocklist().BlocksSlot(slot) && !x.cfg.Feed.Sight().Standing(slot).Suspended() {
			doors = append(doors, door{slot: slot, link: link})
		}
	}
	return doors
}

// Onward takes a ring that has come on a link to another relay. If this relay has no door either, the depot may reach only later ones.
func (x *Exchange) Onward(message wire.Message) {
	ring, _ := message.(wire.Ringer)
	repeat, signed := message.(*wire.SignedRing)
	if signed {
		ring = repeat.Ringer
	}
	callee := ring.Route().Callee
	if len(x.ports) == 0 || x.atHome(callee) || x.cfg.Feed.Blocklist().BlocksSlot(callee) {
		return
	}
	doors, _ := x.firstDoors(callee)
	if len(doors) == 0 {
		_, after := x.neighbours(callee)
		doors = x.speaking(x.linksOf(after), longestAnswer)
		doors = doors[:min(len(doors), 1)]
	} else if signed && x.chargeRepeat(callee) && x.repeats.AllowN(x.clock(), 1) {
		doors = x.doorsTo(callee)
	}
	x.sendTo(doors, message)
}
