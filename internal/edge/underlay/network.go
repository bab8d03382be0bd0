package underlay

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
)

// ipv4Patience is how long the preferred version has before both are tried. It outlasts one lost SYN
// or ARP request, which would otherwise decide the machine's address for good.
const ipv4Patience = 2500 * time.Millisecond

// Network is the operating system's, for an agent. A machine advertises the
// address from which it reaches a replica, so it dials a name of both IP
// versions by the one in which most machines can call it back.
type Network struct {
	sockets.OS
	// OnMesh, if set, reports whether the host routes an address into the tunnel. Such an address is never dialled.
	OnMesh func(netip.Addr) bool
	// Translator, if set, keeps a dial from failing because the host has only just come to a network with NAT64.
	Translator *Translator
}

// ErrInMeshRange is the failure to dial a machine whose own network has addresses of the mesh's range, as behind a carrier's NAT.
var ErrInMeshRange = errors.New("the address is in the range of a carrier's NAT, which the mesh uses too")

// Dial implements sockets.Network.
func (n Network) Dial(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	conn, err := n.dial(ctx, source, address)
	if n.Translator != nil && errors.Is(err, syscall.ENETUNREACH) && n.Translator.catchUp(ctx) {
		return n.dial(ctx, source, address)
	}
	return conn, err
}

func (n Network) dial(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	name, port, _ := net.SplitHostPort(address)
	if ip, err := netip.ParseAddr(name); err == nil && n.OnMesh != nil && n.OnMesh(ip) {
		return nil, ErrInMeshRange
	}
	found, err := sockets.Resolve(ctx, name)
	if err != nil {
		return nil, err
	}
	if ip := preferred(found, sourceFor); ip.IsValid() {
		brief, cancel := context.WithTimeout(ctx, ipv4Patience)
		defer cancel()
		if conn, err := n.OS.Dial(brief, source, net.JoinHostPort(ip.String(), port)); err == nil {
			return conn, nil
		}
	}
	return n.OS.Dial(ctx, source, address)
}

// preferred returns the IPv4 address of a name that has both versions, unless
// the way there shows NAT, behind which nobody could call this machine.
func preferred(found []netip.Addr, sourceFor func(netip.Addr) netip.Addr) netip.Addr {
	v4 := slices.IndexFunc(found, func(ip netip.Addr) bool { return ip.Unmap().Is4() })
	if v4 < 0 || !slices.ContainsFunc(found, func(ip netip.Addr) bool { return !ip.Unmap().Is4() }) {
		return netip.Addr{}
	}
	to := found[v4].Unmap()
	if from := sourceFor(to); from.IsValid() && !trust.MeshPrefix.Contains(from) && (to.IsPrivate() || !from.IsPrivate()) {
		return to
	}
	return netip.Addr{}
}
