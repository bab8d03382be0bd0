package daemon

import (
	"net/netip"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent"
)

// inherited is the kernel's connections from before the agent's start. The agent has not met
// their machines, but each held its slot at the first head, and its connections end with it.
type inherited struct {
	connected func() []netip.Addr
	part      func(netip.Prefix)

	begun  bool
	height uint64
	// occupants holds the first head's mark for each of their slots.
	occupants map[uint32]string
}

func (h *inherited) observer() agent.Observer {
	return agent.Observer{Parted: h.part, Enforced: func(e agent.Enforcement) { h.enforced(e.Head) }, PeerAdded: h.met}
}

func (h *inherited) enforced(head *trust.Sight) {
	if !h.begun {
		h.begun, h.height, h.occupants = true, head.Height(), map[uint32]string{}
		for _, address := range h.connected() {
			if slot, ok := trust.SlotOf(address); ok && occupantOf(head, slot) != "" {
				h.occupants[slot] = occupantOf(head, slot)
			}
		}
	}
	for slot, was := range h.occupants {
		if is := occupantOf(head, slot); is == nobody || is != was {
			h.end(slot)
		}
	}
}

// met leaves a slot to the agent from now on.
func (h *inherited) met(peer agent.Peer, _ *trust.Sight) {
	k := peer.Credential
	if _, found := h.occupants[k.Slot]; found && k.Admitted > h.height {
		h.end(k.Slot)
	}
	delete(h.occupants, k.Slot)
}

func (h *inherited) end(slot uint32) {
	delete(h.occupants, slot)
	h.part(netip.PrefixFrom(trust.MeshAddress(slot), 32))
}
