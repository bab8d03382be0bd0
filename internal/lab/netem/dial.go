package netem

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"meshlock/internal/edge/sockets"
)

// Dial takes a round trip, as the handshake of TCP would. Where no machine listens, none has
// power, so nothing refuses the dial: it goes unanswered. So does a dial that a NAT is in the way of.
func (n *network) Dial(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	known, _ := netip.ParseAddrPort(address) // a name is in no depot
	target, found := n.locate(known)
	if !found {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if target != known {
		address = target.String()
	}
	// Both kinds of address behind NAT are loopback ones, so the other end really sees the right one.
	seen := source
	if n.nat != nil && n.crosses(target) {
		n, source, seen = n.attachedNow(source)
	}
	conn, err := n.connect(ctx, seen, address, target)
	if err == nil && n.nat != nil {
		conn = translatedConn{conn, netip.AddrPortFrom(source, sockets.AddrPort(conn.LocalAddr()).Port()), known}
	}
	return conn, err
}

func (n *network) connect(ctx context.Context, source netip.Addr, address string, target netip.AddrPort) (net.Conn, error) {
	crosses := n.crosses(target)
	for {
		again := time.Now().Add(resendDial)
		if !crosses || n.reach(target, ctx.Done()) {
			conn, err := sockets.OS{}.Dial(ctx, source, address)
			if err == nil && !turnAway(conn) {
				return n.dialled(conn, source, target), nil
			} else if err != nil && (!errors.Is(err, syscall.ECONNREFUSED) || slices.Contains(n.site.config.Servers, target)) {
				return nil, err
			}
		}
		if sleep(time.Until(again), ctx.Done()); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
}

// reach sends the first packet of a dial out of the depot. If that gets through, it waits for the answer.
func (n *network) reach(target netip.AddrPort, stop <-chan struct{}) bool {
	left, admitted := n.up.admit(0)
	if !admitted || (path{loss: n.site.loss}).losesHandshake() || !n.up.await(left.Add(2*n.up.delay), stop) {
		return false
	}
	index := n.site.config.DepotOf(target)
	if index < 0 {
		return true
	}
	far := n.site.depots[index]
	return !far.outboundOnly && far.line.down.await(time.Now().Add(2*far.line.down.delay), stop)
}

// dialled tells a machine where the stream comes from. The dialling end acts out the losses of both directions.
// It also acts out the delay of an uncapped site, so that a relay spends no processor time on the wires to its thousands of links.
func (n *network) dialled(conn net.Conn, source netip.Addr, target netip.AddrPort) net.Conn {
	switch far := n.site.config.DepotOf(target); {
	case n.crosses(target) && far >= 0 && n.site.depots[far].uncapped:
		beyond := n.site.depots[far].line.down.delay
		_, _ = conn.Write([]byte{actedOut}) // a broken stream fails its next use
		conn = n.shape(conn, path{n.site.loss, 2 * (n.up.delay + beyond)}, beyond)
	case n.crosses(target):
		beyond := n.site.config.ServerDelays[target]
		if far >= 0 {
			beyond = n.site.depots[far].line.down.delay
			_, _ = conn.Write([]byte{farMachine}) // a broken stream fails its next use
		}
		conn = n.shape(conn, path{n.site.loss, 2 * (n.up.delay + beyond)}, 0)
	case n.nat != nil: // a loopback source cannot be used towards a host's own address, or another's
		inside := source.As16()
		_, _ = conn.Write(append(inside[:], actedOut))
	case n.site.shaping():
		_, _ = conn.Write([]byte{actedOut})
	}
	return countedConn{conn, &n.received}
}
