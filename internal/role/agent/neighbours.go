package agent

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/agent/store"
)

const (
	neighboursFile = "neighbours"
	// neighboursInterval is the least time between looks at who they are now.
	neighboursInterval = 10 * time.Minute
)

// neighbours are the addresses of the machine's keepers. They have a file of their
// own, so that a machine whose heads are lost knows whom to ask besides the replicas.
type neighbours struct {
	addresses []netip.AddrPort
	due       time.Duration
	timer     node.Timer
}

func (n *neighbours) Code(c *codec.Coder) {
	codec.ListOf(c, &n.addresses, 2*keepersEach, (*codec.Coder).Address)
}

func (a *Agent) loadNeighbours() {
	if store.Load(a.cfg.Disk, neighboursFile, &a.neighbours) != nil {
		a.neighbours.addresses = nil // only a cache
	}
}

// reviewNeighbours follows each durable head. While there are few, any head may bring more.
func (a *Agent) reviewNeighbours() {
	if n := &a.neighbours; a.env.Uptime() >= n.due && a.head.Height() > 0 {
		a.later(&n.timer, upkeepDelay, func() { a.putOff(neighboursFile, a.saveNeighbours) })
	}
}

func (a *Agent) saveNeighbours() {
	if !a.self.inRoster {
		return
	}
	var found neighbours
	for _, slot := range keepers(a.head.Roster, a.self.credential.Slot) {
		found.addresses = append(found.addresses, a.head.Roster.Entry(slot).Address)
	}
	if !slices.Equal(found.addresses, a.neighbours.addresses) {
		if err := store.Save(a.cfg.Disk, neighboursFile, &found); err != nil {
			a.diskFailed(err)
			return
		}
		a.neighbours.addresses = found.addresses
	}
	if len(found.addresses) >= keepersEach {
		a.neighbours.due = a.env.Uptime() + neighboursInterval
	}
}
