package roll

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// memory is how long a machine speaks for a neighbour. It lets signers hear of one that ran only between two roll calls.
const memory = Slowest * 5 / 4

// sightings has the uptime at which each machine was last heard, by slot.
type sightings map[uint32]time.Duration

func (s *sightings) note(slot uint32, at time.Duration) {
	if *s == nil {
		*s = sightings{}
	}
	if last, known := (*s)[slot]; !known || at > last {
		(*s)[slot] = at
	}
}

// Heard notes a machine that has proved its identity, and has been silent for some time since.
func (r *Machine) Heard(slot uint32, silence time.Duration) {
	now := r.Env.Uptime()
	if r.heardAt.note(slot, now-silence); now-r.swept > memory {
		r.sweep()
	}
}

// HeardNear is Heard for a machine that has proved to be near.
func (r *Machine) HeardNear(slot uint32, silence time.Duration) {
	r.nearAt.note(slot, r.Env.Uptime()-silence)
	r.Heard(slot, silence)
}

// HeardOn notes the machine at the other end of a link.
func (r *Machine) HeardOn(link node.Link, slot uint32) {
	if r.near(link, slot) {
		r.HeardNear(slot, link.Silence())
	} else {
		r.Heard(slot, link.Silence())
	}
}

// near reports whether a link joins two machines of a depot at their logged addresses, with no relay or NAT between them.
// Two sites that have the same subnet have no such link.
func (r *Machine) near(link node.Link, slot uint32) bool {
	self, _, in := r.Self()
	own, other := r.Head().Entry(self), r.Head().Entry(slot)
	local, remote := link.Local().Addr().Unmap(), link.Remote().Addr().Unmap()
	return in && own.Depot == other.Depot && local == own.Address.Addr() && remote == other.Address.Addr() && local.IsPrivate() == remote.IsPrivate()
}

// sweep keeps a near machine until the signers have been told of it, however long the site is cut off.
func (r *Machine) sweep() {
	r.swept = r.Env.Uptime()
	told := r.Summoned()
	maps.DeleteFunc(r.nearAt, func(_ uint32, at time.Duration) bool { return r.swept-at > memory && told > max(0, at) })
	maps.DeleteFunc(r.heardAt, func(slot uint32, at time.Duration) bool {
		_, near := r.nearAt[slot]
		return r.swept-at > memory && !near
	})
}

// Near returns the uptime at which each machine was last near, by slot. The caller must not change the map.
func (r *Machine) Near() map[uint32]time.Duration {
	for link, slot := range r.Members {
		r.HeardOn(link, slot)
	}
	return r.nearAt
}

// heard lists the wanted neighbours, by slot.
func (r *Machine) heard(wanted func(slot uint32) bool) (list []wire.Neighbour) {
	for slot, silence := range r.Peers {
		r.Heard(slot, silence)
	}
	r.Near()
	r.sweep()
	for _, known := range []sightings{r.heardAt, r.nearAt} {
		for slot, at := range known {
			if wanted(slot) {
				list = append(list, wire.Neighbour{Slot: slot, Silence: uint32((r.swept - at) / time.Second)})
			}
		}
	}
	slices.SortFunc(list, func(a, b wire.Neighbour) int {
		return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Silence, b.Silence))
	})
	return list
}
