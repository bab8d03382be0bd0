package exchange

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/wire"
)

// A depot keeps links only to its first few relays, so that each further relay takes links off the rest. A caller may still use any.
// A relay that has no door passes the ring to one of those first relays, and the callee answers the relay that the ring names.
// A ring is passed on once at most. Only the relay that has the call repeats it, with a signature, which has the others try every door.

// relaysTo returns the links of a depot's first relays, if this one is too late in its order to expect a door.
func (x *Exchange) relaysTo(callee uint32) (doors []door) {
	if len(x.cfg.Feed.Sight().Settings().Relays) <= circuit.PerRoot || x.atHome(callee) {
		return nil
	}
	ranked, own := circuit.Ranked(x.cfg.Feed.Sight(), x.depotOf(callee)), x.cfg.Own()
	if slices.IndexFunc(ranked, func(r trust.Relay) bool { return own != nil && r.Machine == own.Target() }) < circuit.PerRoot {
		return nil
	}
	for _, relay := range ranked[:circuit.PerDepot] {
		slot := relay.Machine.Slot
		if link := x.doors.relays[slot]; link != nil && !x.cfg.Feed.Blocklist().BlocksSlot(slot) {
			doors = append(doors, door{slot: slot, link: link})
		}
	}
	return doors
}

// Onward takes a ring that has come on a link to another relay.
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
	if len(doors) > 0 && signed && x.chargeRepeat(callee) && x.repeats.AllowN(x.clock(), 1) {
		doors = x.doorsTo(callee)
	}
	x.sendTo(doors, message)
}
