package kernel

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	nl "github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/trust"
)

// Linux would let mesh addresses go around the tunnel, and so around the gate:
// in from any neighbour, and out by any closer route or bound socket. The fence
// drops those packets. Two nftables tables hold the same rules.
var (
	// standingTable outlasts the agent, but anyone may flush it.
	standingTable = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "meshlock"}
	// ownedTable belongs to one netlink socket. Nobody else can change it, `nft
	// flush ruleset` spares it, and it goes when the socket closes.
	//
	// A saved ruleset that named it would be refused whole while the agent runs.
	// So its name ends in a space, which nft prints and does not read back: the
	// saved copy is another table, and goes when nft exits.
	ownedTable = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "meshlock-agent "}
)

// Fence stops packets to and from mesh addresses while the interface is
// missing. It is meant to outlast this process, and may be repeated.
func Fence(name string, exclude ...netip.Prefix) error {
	routes, err := meshRoutes()
	if err != nil && !isInterrupted(err) {
		return err
	}
	c := config{name: name, exclude: exclude}
	return errors.Join(c.keepUnreachable(routes), c.orWithoutRewriting(func() error { return keepStanding(c.chains(netip.Addr{})) }))
}

func keepStanding(fence []chain) error {
	writer, _ := nftables.New(nftables.WithSockOptions(makeRoom)) // only a lasting one can fail
	return keepTable(writer, standingTable, fence)
}

// orWithoutRewriting calls write again, for a fence that changes no packet, if the kernel forbids that.
// Recent kernels do so in a container that has users of its own.
func (c *config) orWithoutRewriting(write func() error) error {
	err := write()
	if c.mayNotRewrite || !errors.Is(err, unix.EPERM) {
		return err
	}
	c.mayNotRewrite = true
	return write()
}

// makeRoom is for a whole table, and for the kernel's answers to each of its rules.
func makeRoom(socket *nl.Conn) error {
	const room = 2 << 20
	return errors.Join(socket.SetWriteBuffer(room), socket.SetReadBuffer(room))
}

// beforeJoining is ahead of connection tracking, which joins fragments whatever
// interfaces they came by, and gives the whole packet that of the last.
var beforeJoining = nftables.ChainPriorityRef(*nftables.ChainPriorityConntrackDefrag - 50)

// These are offsets in an IPv4 header.
const checksum, source, destination = 10, 12, 16

// A chain is rules at one hook.
type chain struct {
	nftables.Chain
	rules [][]expr.Any
}

// chains names interfaces and never numbers them, so that a saved ruleset loads
// before the interface exists. own is unset until the machine has an address.
// Guests may use that address as the host's programs do.
func (c config) chains(own netip.Addr, guests ...guestRange) []chain {
	passing := func(interfaceKey expr.MetaKey) [][]expr.Any {
		return [][]expr.Any{onInterface(interfaceKey, c.name), onInterface(interfaceKey, "lo")}
	}
	in, out := passing(expr.MetaKeyIIFNAME), slices.Insert(passing(expr.MetaKeyOIFNAME), 0, c.undiverted())
	var tracked [][]expr.Any
	if own.IsValid() {
		for _, guest := range guests {
			in = append(in, guest.passing())
		}
		toOwn := inRange(destination, netip.PrefixFrom(own, 32), expr.VerdictDrop)
		if uplink := c.spared.uplink; uplink.Address == own { // a network can choose that lease, so it may only answer
			tracked = append(tracked, slices.Concat(isInterface(expr.MetaKeyIIFNAME, uplink.Device), isNoAnswer(), toOwn))
			in = append(in, append(isFragment(), toOwn...)) // which could be joined to another interface's before that
			toOwn = slices.Concat([]expr.Any{
				&expr.Meta{Key: expr.MetaKeyIIFNAME, Register: 1}, &expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: paddedName(uplink.Device)},
			}, toOwn)
		}
		in = append(in, toOwn)
	}
	// A carrier's gateway renews the host's lease. No answer to the host's mesh address has got this far.
	in, out = append(in, betweenUDPPorts(dhcpServerPort, dhcpClientPort)), append(out, betweenUDPPorts(dhcpClientPort, dhcpServerPort))
	for _, excluded := range c.exclude {
		in = append(in, inRange(source, excluded, expr.VerdictAccept))
		out = append(out, inRange(destination, excluded, expr.VerdictAccept))
	}
	answers, calls := c.spared.fenceRules()
	if len(calls) > 0 {
		out = append(out, append(hasPriority(leaving), decide(expr.VerdictAccept)...))
	}
	in = append(slices.Concat(in, answers, c.routersErrors()), inRange(source, trust.MeshPrefix, expr.VerdictDrop))
	return []chain{
		{nftables.Chain{Name: "fence-first", Hooknum: nftables.ChainHookPrerouting, Priority: beforeJoining}, in},
		// Saved rulesets name this one at this priority, and would be refused whole if it had another.
		{nftables.Chain{Name: "fence", Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw}, in},
		{nftables.Chain{Name: "fence-tracked", Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityMangle}, tracked},
		{ // Sent and forwarded packets both pass here, after every rerouting and DNAT.
			nftables.Chain{Name: "fence-out", Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityFilter},
			append(out, inRange(destination, trust.MeshPrefix, expr.VerdictDrop)),
		},
	}
}

func isFragment() []expr.Any {
	const flagsAndOffset = 6
	return []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: flagsAndOffset, Len: 2},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 2, Mask: []byte{0x3f, 0xff}, Xor: []byte{0, 0}},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: []byte{0, 0}},
	}
}

func isNoAnswer() []expr.Any {
	return []expr.Any{
		&expr.Ct{Key: expr.CtKeySTATE, Register: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: binaryutil.NativeEndian.PutUint32(expr.CtStateBitESTABLISHED | expr.CtStateBitRELATED), Xor: make([]byte, 4)},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: make([]byte, 4)},
	}
}

func (g guestRange) passing() []expr.Any {
	return slices.Concat(isInterface(expr.MetaKeyIIFNAME, g.bridge), between(source, g.first, g.last), decide(expr.VerdictAccept))
}

// anonymousRouter is the address that RFC 7600 gives to the ICMP errors of a router that has no usable one.
var anonymousRouter = netip.AddrFrom4([4]byte{192, 0, 0, 8})

// routersErrors lets in the ICMP errors of a carrier's routers that are numbered in the mesh's range, since path discovery needs them.
// Linux goes by the packet that an error quotes, so these can do nothing that any stranger's cannot. They come
// in from anonymousRouter, because rp_filter would drop them otherwise, and so that no program takes one for a peer's.
func (c config) routersErrors() (rules [][]expr.Any) {
	for _, kind := range []header.ICMPv4Type{header.ICMPv4DstUnreachable, header.ICMPv4TimeExceeded, header.ICMPv4ParamProblem} {
		rule := slices.Concat(within(source, trust.MeshPrefix), isProtocol(expr.CmpOpEq, unix.IPPROTO_ICMP), []expr.Any{
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Len: 1},
			&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{byte(kind)}},
		})
		if !c.mayNotRewrite {
			rule = append(rule, &expr.Immediate{Register: 1, Data: anonymousRouter.AsSlice()}, &expr.Payload{
				OperationType: expr.PayloadWrite, SourceRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: source, Len: 4,
				CsumType: expr.CsumTypeInet, CsumOffset: checksum,
			})
		}
		rules = append(rules, append(rule, decide(expr.VerdictAccept)...))
	}
	return rules
}

const dhcpServerPort, dhcpClientPort = 67, 68

func betweenUDPPorts(from, to byte) []expr.Any {
	return slices.Concat(isProtocol(expr.CmpOpEq, unix.IPPROTO_UDP), []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Len: 4},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{0, from, 0, to}},
	}, decide(expr.VerdictAccept))
}

func isProtocol(comparison expr.CmpOp, protocol byte) []expr.Any {
	return []expr.Any{&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1}, &expr.Cmp{Op: comparison, Register: 1, Data: []byte{protocol}}}
}

func onInterface(key expr.MetaKey, name string) []expr.Any {
	return append(isInterface(key, name), decide(expr.VerdictAccept)...)
}

func inRange(offset uint32, addresses netip.Prefix, verdict expr.VerdictKind) []expr.Any {
	return append(within(offset, addresses), decide(verdict)...)
}

func isInterface(key expr.MetaKey, name string) []expr.Any {
	return []expr.Any{&expr.Meta{Key: key, Register: 1}, &expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: paddedName(name)}}
}

func paddedName(name string) []byte {
	padded := make([]byte, unix.IFNAMSIZ)
	copy(padded, name)
	return padded
}

func between(offset uint32, first, last netip.Addr) []expr.Any {
	if first == last { // some versions of nft would not read such a range back
		return within(offset, netip.PrefixFrom(first, 32))
	}
	return []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: 4},
		&expr.Range{Op: expr.CmpOpEq, Register: 1, FromData: first.AsSlice(), ToData: last.AsSlice()},
	}
}

func within(offset uint32, addresses netip.Prefix) []expr.Any {
	network := ipNet(addresses)
	return []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: 4},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: network.Mask, Xor: make([]byte, 4)},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: network.IP},
	}
}

func decide(verdict expr.VerdictKind) []expr.Any { return []expr.Any{&expr.Verdict{Kind: verdict}} }
