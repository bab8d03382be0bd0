package kernel

import (
	"net"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	nl "github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
)

// Linux would let mesh addresses go around the tunnel, and so around the gate,
// in two ways. This file stops them coming in while the interface exists, and
// Fence does the rest.

var mesh = &net.IPNet{IP: trust.MeshPrefix.Addr().AsSlice(), Mask: net.CIDRMask(trust.MeshPrefix.Bits(), 32)}

// An incomingFence is an nftables table that belongs to one netlink socket.
// Nobody else can change it, `nft flush ruleset` spares it, and it goes when
// the socket closes.
type incomingFence struct {
	tables *nftables.Conn
	table  *nftables.Table
}

func newIncomingFence(device string) (incomingFence, error) {
	table := &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "meshlock-" + device}
	tables, err := nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(socket *nl.Conn) error {
		err := addOwnedTable(socket, table)
		if err != nil {
			socket.Close()
		}
		return err
	}))
	return incomingFence{tables, table}, err
}

// addOwnedTable is needed because package nftables cannot set a table's flags.
func addOwnedTable(socket *nl.Conn, table *nftables.Table) error {
	const flagOwner = 2 // NFT_TABLE_F_OWNER
	attributes, err := nl.MarshalAttributes([]nl.Attribute{
		{Type: unix.NFTA_TABLE_NAME, Data: append([]byte(table.Name), 0)},
		{Type: unix.NFTA_TABLE_FLAGS, Data: binaryutil.BigEndian.PutUint32(flagOwner)},
	})
	if err != nil {
		return err
	}
	batch := []byte{0, unix.NFNETLINK_V0, 0, unix.NFNL_SUBSYS_NFTABLES}
	_, err = socket.SendMessages([]nl.Message{
		{Header: nl.Header{Type: unix.NFNL_MSG_BATCH_BEGIN, Flags: nl.Request}, Data: batch},
		{
			Header: nl.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_NEWTABLE, Flags: nl.Request | nl.Acknowledge | nl.Create},
			Data:   append([]byte{byte(table.Family), unix.NFNETLINK_V0, 0, 0}, attributes...),
		},
		{Header: nl.Header{Type: unix.NFNL_MSG_BATCH_END, Flags: nl.Request}, Data: batch},
	})
	if err == nil {
		_, err = socket.Receive()
	}
	return err
}

// set drops what other interfaces receive for this machine's mesh address, or
// from an address that is routed to the tunnel. By default Linux accepts both
// from any neighbour.
func (f incomingFence) set(link *netlink.LinkAttrs, address netip.Addr) error {
	const loopbackIndex, destinationOffset = 1, 16
	tables, table := f.tables, f.table
	tables.FlushTable(table)
	chain := addFenceChain(tables, table)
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

func addFenceChain(tables *nftables.Conn, table *nftables.Table) *nftables.Chain {
	return tables.AddChain(&nftables.Chain{
		Table: table, Name: "fence", Type: nftables.ChainTypeFilter,
		Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw,
	})
}
