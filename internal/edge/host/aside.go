package host

import (
	"net/netip"
	"sync"

	"meshlock/internal/protocol/node"
)

// maxAside is about a tenth of a second's sending.
const maxAside = 4096

// An aside holds the probes that are made and sent off the node's loop. One goroutine sends them, so they cost a core at most.
type aside struct {
	mu      sync.Mutex
	queue   []unmade
	sending bool
}

type unmade struct {
	to   netip.AddrPort
	make func() []byte
}

var _ node.Aside = (*Host)(nil)

// SendAside implements node.Aside.
func (h *Host) SendAside(to netip.AddrPort, probe func() []byte) {
	a := &h.aside
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.queue) < maxAside {
		a.queue = append(a.queue, unmade{to, probe})
	}
	if !a.sending {
		a.sending = true
		spawn(h.sendAside)
	}
}

func (h *Host) sendAside() {
	socket := h.probeSocket()
	for batch := h.aside.take(); len(batch) > 0; batch = h.aside.take() {
		for i := 0; i < len(batch) && socket != nil; i++ {
			n, _ := socket.WriteToUDPAddrPort(batch[i].make(), batch[i].to) // a probe may be lost
			h.sent.Add(uint64(max(n, 0)))
		}
	}
}

// take returns all that wait. If there are none, its caller must end.
func (a *aside) take() (batch []unmade) {
	a.mu.Lock()
	defer a.mu.Unlock()
	batch, a.queue, a.sending = a.queue, nil, len(a.queue) > 0
	return batch
}
