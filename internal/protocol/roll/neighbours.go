package roll

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meshlock/internal/protocol/wire"
)

// memory is how long a machine speaks for a neighbour. It lets signers hear of one that ran only between two roll calls.
const memory = Slowest * 5 / 4

// neighbours has the uptime at which each machine was last heard, by slot.
type neighbours struct {
	heardAt map[uint32]time.Duration
	swept   time.Duration
}

// Heard notes a machine that has proved its identity, on a link or in a contact, and has been silent for some time since.
func (r *Machine) Heard(slot uint32, silence time.Duration) {
	n, now := &r.neighbours, r.Env.Uptime()
	if n.heardAt == nil {
		n.heardAt = map[uint32]time.Duration{}
	}
	if last, known := n.heardAt[slot]; !known || now-silence > last {
		n.heardAt[slot] = now - silence
	}
	if now-n.swept > memory {
		n.swept = now
		maps.DeleteFunc(n.heardAt, func(_ uint32, at time.Duration) bool { return now-at > memory })
	}
}

// heard lists the wanted neighbours, by slot.
func (r *Machine) heard(wanted func(slot uint32) bool) (list []wire.Neighbour) {
	for link, slot := range r.Members {
		r.Heard(slot, link.Silence())
	}
	for slot, silence := range r.Peers {
		r.Heard(slot, silence)
	}
	now := r.Env.Uptime()
	for slot, at := range r.neighbours.heardAt {
		if now-at <= memory && wanted(slot) {
			list = append(list, wire.Neighbour{Slot: slot, Silence: uint32((now - at) / time.Second)})
		}
	}
	slices.SortFunc(list, func(a, b wire.Neighbour) int { return cmp.Compare(a.Slot, b.Slot) })
	return list
}
