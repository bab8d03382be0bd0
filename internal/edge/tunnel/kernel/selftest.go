package kernel

import (
	"context"
	"errors"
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

// mirroring answers the datagrams for mirror, refuses its connections, and passes on the rest.
func (d *Device) mirroring(send func(packets [][]byte)) func(packets [][]byte) {
	return func(packets [][]byte) {
		if tcp, own, peer := tcpOf(packets[0]); len(packets) == 1 && peer == mirror {
			if tcp.Flags().Contains(header.TCPFlagSyn) && d.deliver(segment(peer, own, header.TCPFlagRst|header.TCPFlagAck, 0, tcp.SequenceNumber()+1)) {
				d.mirrored.Add(1)
			}
			return
		}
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

// refusalsDropped is the same for TCP, whose answers a firewall can let in without tracking connections.
func (d *Device) refusalsDropped() bool {
	before := d.mirrored.Load()
	conn, err := net.DialTimeout("tcp4", mirror.String(), testTries*testPatience)
	if err == nil {
		conn.Close()
	}
	failure, _ := errors.AsType[net.Error](err)
	return failure != nil && failure.Timeout() && d.mirrored.Load() > before
}

// testUntil keeps a suspicion while the test fails. The firewall may be a list of the peers to let in, which never names the mirror,
// so the kernel is asked what it does with their own packets.
func (d *Device) testUntil(ctx context.Context) {
	var s suspicion
	var passes *passCounter
	defer func() { passes.close() }()
	for !d.config.excludes(mirror.Addr()) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(testEvery):
		}
		dropped := d.ownAddress().IsValid() && d.answersDropped()
		if !dropped {
			passes.close()
			passes = nil
		} else if passes == nil {
			passes = countPasses(d.config.name)
			s = suspect(d.handovers.tally(passes))
		}
		d.deaf.Store(dropped && d.refusalsDropped() && s.nothingGetsIn(d.handovers.tally(passes)))
		d.firewalled.Store(dropped)
	}
}
