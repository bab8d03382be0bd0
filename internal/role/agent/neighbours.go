package agent

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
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
	file      *store.File
}

func (n *neighbours) Code(c *codec.Coder) {
	codec.ListOf(c, &n.addresses, 2*keepersEach, (*codec.Coder).Address)
}

// review follows each head. While there are few, any head may bring more.
func (n *neighbours) review(env node.Env, head *trust.State, own *trust.Credential) {
	if env.Uptime() < n.due || own == nil || !proves(head, own) {
		return
	}
	var found []netip.AddrPort
	for _, slot := range keepers(head.Roster, own.Slot) {
		found = append(found, head.Roster.Entry(slot).Address)
	}
	if !slices.Equal(found, n.addresses) {
		n.addresses = found
		n.file.SaveIn(cacheDelay)
	}
	if n.due = env.Uptime(); len(found) >= keepersEach {
		n.due += neighboursInterval
	}
}
