package kernel

import (
	"context"
	"net"
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/trust"
)

// The tunnel answers the agent's pings itself, so they show nothing of the host's firewall. The agent therefore sends a datagram as a program
// would, to the one mesh address that no machine has, and the Device answers in its name. A firewall that lets no answer in lets no program use the mesh.
const testEvery, testPatience, testTries = 10 * time.Second, time.Second, 3

var mirror = netip.AddrPortFrom(trust.MeshPrefix.Addr(), 7)

// mirroring answers the datagrams for mirror, and passes on the rest.
func (d *Device) mirroring(send func(packets [][]byte)) func(packets [][]byte) {
	return func(packets [][]byte) {
		ip := header.IPv4(packets[0])
		if len(packets) > 1 || !ip.IsValid(len(ip)) || ipOf(ip.DestinationAddressSlice()) != mirror.Addr() ||
			ip.TransportProtocol() != header.UDPProtocolNumber || len(ip.Payload()) < header.UDPMinimumSize {
			send(packets)
			return
		}
		udp := header.UDP(ip.Payload())
		from, port := ip.SourceAddress(), udp.SourcePort()
		ip.SetSourceAddress(ip.DestinationAddress()) // an exchange changes no checksum
		ip.SetDestinationAddress(from)
		udp.SetSourcePort(udp.DestinationPort())
		udp.SetDestinationPort(port)
		if d.deliver(ip) {
			d.mirrored.Add(1)
		}
	}
}

// answersDropped reports whether test datagrams leave, and their answers never arrive.
func (d *Device) answersDropped() bool {
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(mirror))
	if err != nil {
		return false
	}
	defer conn.Close()
	before := d.mirrored.Load()
	for range testTries {
		if _, err := conn.Write([]byte{0}); err != nil {
			return false // a firewall may well let only some ports out
		}
		_ = conn.SetReadDeadline(time.Now().Add(testPatience)) // it fails only if closed
		if _, err := conn.Read(make([]byte, 1)); err == nil {
			return false
		}
	}
	return d.mirrored.Load()-before >= testTries
}

// WatchCallers has Health list the peers that the firewall refuses, even while the firewall passes the test.
func (d *Device) WatchCallers() { d.watchingCallers.Store(true) }

// testUntil repeats the test. A firewall that fails it may be a list of the peers to let in, which never names the mirror.
// Only the operator knows which peers belong on such a list, so the Device reports whom the firewall refuses, and draws no conclusion.
func (d *Device) testUntil(ctx context.Context) {
	var callers *callerLog
	defer func() { callers.close() }()
	for {
		if callers == nil && (d.firewalled.Load() || d.watchingCallers.Load()) {
			callers = logCallers(d.config.name)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(testEvery):
		}
		dropped := !d.config.excludes(mirror.Addr()) && d.ownAddress().IsValid() && d.answersDropped()
		if !dropped && !d.watchingCallers.Load() {
			callers.close()
			callers = nil
		}
		if refused, err := callers.refused(); err == nil {
			d.refused.Store(&refused)
		}
		d.firewalled.Store(dropped)
	}
}
