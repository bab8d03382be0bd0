package netem

import (
	"net/netip"
	"time"

	"meshlock/internal/lab/scenario"
)

// A handheld is alone in a site of its own, behind a carrier's NAT with random ports. It listens on all its addresses.
// Each time it roams it takes the next of a few pairs of a private and a public address.
const (
	// carrierDelay is how much further away a handheld is than its depot, each way.
	carrierDelay = 20 * time.Millisecond
	// The public addresses of a site's attachments are scenario.MaxSites apart.
	attachments = 8
)

var carrierRange = netip.MustParsePrefix("127.208.0.0/12")

// HandheldAddress is where the handheld of a site is until it first roams.
func HandheldAddress(site int) netip.AddrPort {
	return netip.AddrPortFrom(privateAddress(site, 0), insidePort)
}

// privateAddress gives neighbouring sites different /24s, so that the handhelds of a depot do not seem to share a local network.
func privateAddress(site int, turn uint8) netip.Addr {
	subnets := 1 << (24 - carrierRange.Bits())
	return nthOf(carrierRange, (site+int(turn)*subnets/attachments)%subnets<<8)
}

// OutsideAddresses lists all at which the world may see the handheld of a site.
func OutsideAddresses(site int) (all []netip.Addr) {
	for turn := range uint8(attachments) {
		all = append(all, outsideAt(site, turn))
	}
	return all
}

func outsideAt(site int, turn uint8) netip.Addr {
	return OutsideAddress(site + int(turn)*scenario.MaxSites)
}

// siteBehind is the inverse of outsideAt.
func siteBehind(ip netip.Addr) (site int, turn uint8, found bool) {
	if !outsideRange.Contains(ip) {
		return 0, 0, false
	}
	n := int(numberOf(ip) - numberOf(outsideRange.Addr()) - 1)
	return n % scenario.MaxSites, uint8(n / scenario.MaxSites), n >= 0 && n < attachments*scenario.MaxSites
}

// An attachment is a site's connection to the world. A depot has one for good, and a handheld until it roams.
type attachment struct {
	turn uint8
	// gate stalls the streams of an attachment that has ended.
	gate gate
}

// Roam gives a handheld new addresses. Its mappings are gone and its streams fall silent, and nobody is told.
func (m *Machine) Roam() {
	router := m.network.nat
	for _, socket := range router.sockets {
		socket.mu.Lock()
		defer socket.mu.Unlock()
		clear(socket.mappings)
	}
	old := router.attached.Load()
	router.attached.Store(&attachment{turn: (old.turn + 1) % attachments})
	old.gate.set(true)
}

// Address is the private address that a handheld has now.
func (m *Machine) Address() netip.Addr {
	return privateAddress(m.network.index, m.network.nat.attached.Load().turn)
}

// attachedNow returns the network as one stream sees it, whose lanes a handheld's next move cuts for good, and that stream's source.
func (n *network) attachedNow(source netip.Addr) (_ *network, inside, outside netip.Addr) {
	a := n.nat.attached.Load()
	if !n.handheld {
		return n, source, outsideAt(n.index, a.turn)
	}
	lanes := &lanes{}
	lanes.up.gates, lanes.down.gates = []*gate{&a.gate}, []*gate{&a.gate}
	lanes.up.delay, lanes.down.delay = n.up.delay, n.down.delay
	bound := *n
	bound.lanes = lanes
	return &bound, privateAddress(n.index, a.turn), outsideAt(n.index, a.turn)
}
