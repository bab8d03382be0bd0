package kernel

import (
	"net"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"meshlock/internal/tunnel"
)

// Linux would let mesh addresses go around the tunnel, and so around the gate,
// in two ways. This file closes both.

var mesh = &net.IPNet{IP: tunnel.Mesh.Addr().AsSlice(), Mask: net.CIDRMask(tunnel.Mesh.Bits(), 32)}

// fenceOutgoing keeps packets for the mesh off the default route whenever the
// interface is missing. The route has the lowest priority, and is meant to
// outlast this process.
func fenceOutgoing() error {
	return netlink.RouteReplace(&netlink.Route{Dst: mesh, Type: unix.RTN_UNREACHABLE, Priority: 1<<31 - 1})
}

func fenceTable(name string) *nftables.Table {
	return &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "meshlock-" + name}
}

// fenceIncoming drops what other interfaces receive for this machine's mesh
// address, or from an address that is routed to the tunnel. By default Linux
// accepts both from any neighbour.
func fenceIncoming(link *netlink.LinkAttrs, address netip.Addr) error {
	const loopbackIndex, destinationOffset = 1, 16
	tables := new(nftables.Conn)
	table := tables.AddTable(fenceTable(link.Name))
	tables.DelTable(table) // one transaction replaces whatever a crash left
	tables.AddTable(table)
	chain := tables.AddChain(&nftables.Chain{
		Table: table, Name: "fence", Type: nftables.ChainTypeFilter,
		Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw,
	})
	rule := func(load expr.Any, equals []byte, verdict expr.VerdictKind) {
		tables.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
			load, &expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: equals}, &expr.Verdict{Kind: verdict},
		}})
	}
	arrivedOn := &expr.Meta{Key: expr.MetaKeyIIF, Register: 1}
	index := binaryutil.NativeEndian.PutUint32(uint32(link.Index))
	rule(arrivedOn, index, expr.VerdictAccept)
	rule(arrivedOn, binaryutil.NativeEndian.PutUint32(loopbackIndex), expr.VerdictAccept)
	rule(&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: destinationOffset, Len: 4}, address.AsSlice(), expr.VerdictDrop)
	rule(&expr.Fib{Register: 1, FlagSADDR: true, ResultOIF: true}, index, expr.VerdictDrop)
	return tables.Flush()
}

func removeIncomingFence(name string) error {
	tables := new(nftables.Conn)
	tables.DelTable(tables.AddTable(fenceTable(name)))
	return tables.Flush()
}
