package kernel

import (
	"errors"
	"fmt"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Fence stops packets to and from mesh addresses whenever the interface is
// missing. It is meant to outlast this process, and may be repeated.
func Fence() error { return errors.Join(fenceOutgoing(), fenceUnrouted(new(nftables.Conn))) }

// fenceOutgoing keeps packets for the mesh off the default route, by a route of
// the lowest priority. That is marked as the kernel's because systemd-networkd
// may delete any other route that it did not make.
func fenceOutgoing() error {
	return netlink.RouteReplace(&netlink.Route{Dst: mesh, Type: unix.RTN_UNREACHABLE, Protocol: unix.RTPROT_KERNEL, Priority: 1<<31 - 1})
}

// fenceUnrouted drops packets from a mesh address to which there is no route.
// So it spares a part of the range that the host routes elsewhere.
func fenceUnrouted(tables *nftables.Conn) error {
	const sourceOffset = 12
	table := tables.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "meshlock"})
	tables.FlushTable(table)
	tables.AddRule(&nftables.Rule{Table: table, Chain: addFenceChain(tables, table), Exprs: []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: sourceOffset, Len: 4},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: mesh.Mask, Xor: make([]byte, 4)},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: mesh.IP},
		&expr.Fib{Register: 1, FlagSADDR: true, ResultOIF: true},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: make([]byte, 4)},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}})
	if err := tables.Flush(); err != nil {
		return fmt.Errorf("a TUN device needs a kernel with nftables and its fib expression: %w", err)
	}
	return nil
}
