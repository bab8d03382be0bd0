package kernel

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"reflect"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// A diversion turns DNS datagrams for the mesh's names round to a port of this host, whichever resolver they were sent to.
// The kernel picks them by their names, so no other query is touched or depends on this process. A stream cannot be picked
// before it is open, so none is taken, and one that asks for a mesh name is reset.
//
// It swaps a packet's two addresses and replaces the resolver's port, and does the same to the answer. So the packets themselves
// remember the resolver, and the host needs no connection tracking. Queries are turned after the host's firewall and answers
// before it, so a firewall that does track connections sees an ordinary exchange with that resolver.
//
// Both cross the loopback interface from the host's address to the resolver's. Otherwise the host's NAT would redo its
// translations on a turned query, and a rule against spoofing, such as wg-quick's, would drop the answer.

// divertingTable is owned, and its name ends in a space, for the reasons that ownedTable's does.
var divertingTable = &nftables.Table{Family: nftables.TableFamilyINet, Name: "meshlock-names "}

// PortAt is where a diverted query carries the resolver's port, which the host's NAT may have changed, and where the answer must repeat it.
// It is the offset of a DNS message's count of questions, which is always one. A query also loses the count of answers, which is zero,
// since nft cannot load a saved rule that copies just a port there.
const PortAt = 4

const (
	dnsPort = 53
	// These are the priorities of a query that has been picked, and of its answer. No queue gives them a meaning.
	picked, answering = 0x7411_0001, 0x7411_0002
	// These are offsets from the start of a UDP header. The first two hold for TCP too.
	sourcePortAt, destinationPortAt, udpChecksumAt, dnsFlagsAt, carriedAt, questionAt = 0, 2, 6, 10, 8 + PortAt, 20
)

// Diverted says what a Diversion takes, and where to.
type Diverted struct {
	// Server answers for the mesh itself.
	Server netip.Addr
	// Port is that of a UDP socket that is bound to every address. Only diverted packets can reach it.
	Port uint16
}

// A Diversion lasts until Close, or until the process ends.
type Diversion struct {
	Diverted
	owner *owner
	names Names
}

// Divert starts to divert the queries for some names.
func Divert(to Diverted, names Names) (*Diversion, error) {
	o, err := ownTable(divertingTable)
	if err != nil {
		return nil, err
	}
	d := &Diversion{to, o, names}
	if err := d.write(append(names.chains(), d.chains()...)...); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// Take replaces the names.
func (d *Diversion) Take(names Names) error {
	if reflect.DeepEqual(names, d.names) {
		return nil
	}
	err := d.write(names.chains()...)
	if err == nil {
		d.names = names
	}
	return err
}

// Close ends the diversion.
func (d *Diversion) Close() error { return d.owner.CloseLasting() }

// write replaces some chains in one transaction. A chain comes after those that it jumps to.
func (d *Diversion) write(chains ...chain) error {
	return d.owner.write(func() error {
		for _, c := range chains {
			c.Table = divertingTable
			d.owner.FlushChain(d.owner.AddChain(&c.Chain))
			for _, rule := range c.rules {
				d.owner.AddRule(&nftables.Rule{Table: divertingTable, Chain: &c.Chain, Exprs: rule})
			}
		}
		if err := d.owner.Flush(); err != nil {
			return fmt.Errorf("cannot write the nftables table %q: %w", divertingTable.Name, err)
		}
		return nil
	})
}

// chains picks a query anew after each of the host's own chains, which may give it a priority of their own.
func (d *Diversion) chains() []chain {
	hooked := func(name string, kind nftables.ChainType, hook *nftables.ChainHook, priority nftables.ChainPriority, rules ...[]expr.Any) chain {
		return chain{nftables.Chain{Name: name, Type: kind, Hooknum: hook, Priority: &priority}, rules}
	}
	onLoopback := isInterface(expr.MetaKeyIIFNAME, "lo")
	fromOutside := []expr.Any{&expr.Meta{Key: expr.MetaKeyIIFNAME, Register: 1}, &expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: paddedName("lo")}}
	isTCP, isUDP := isProtocol(expr.CmpOpEq, unix.IPPROTO_TCP), isProtocol(expr.CmpOpEq, unix.IPPROTO_UDP)
	isQuery, isPicked, isAnswer := hasPort(destinationPortAt, dnsPort), hasPriority(picked), hasPriority(answering)
	pick, swap := append(slices.Clone(isQuery), jumpTo("pick")...), jumpTo("swap")
	reset := slices.Concat(isPicked, isTCP, []expr.Any{&expr.Reject{Type: unix.NFT_REJECT_TCP_RST}})
	beforeNAT, last := *nftables.ChainPriorityNATDest-1, *nftables.ChainPrioritySELinuxLast+10
	return []chain{
		plainChain("swap", ipVersions[0].swapping(), ipVersions[1].swapping()),
		plainChain("pick", append(isFor(d.Server), decide(expr.VerdictReturn)...),
			slices.Concat(isTCP, beginsUpdate(tcpHeader), decide(expr.VerdictReturn)), slices.Concat(isTCP, beginsUpdate(tcpHeader+timestamps), decide(expr.VerdictReturn)),
			append(slices.Clone(isTCP), jumpTo(namesChain)...),
			slices.Concat(isUDP, hasMasked(dnsFlagsAt, []byte{0xf8, 0, 0xff, 0xff}, []byte{0, 0, 0, 1}), jumpTo(namesChain))), // a plain query, with one question
		// A resolver on this host would pass the mesh's answers on to whoever asks it.
		plainChain("strangers", jumpTo(guestsChain), jumpTo("pick"), jumpTo(reverseChain), reset,
			append(slices.Clone(isPicked), &expr.Reject{Type: unix.NFT_REJECT_ICMPX_UNREACH, Code: unix.NFT_REJECT_ICMPX_PORT_UNREACH})),
		hooked("answer", nftables.ChainTypeRoute, nftables.ChainHookOutput, *nftables.ChainPriorityRaw-10,
			slices.Concat(isUDP, hasPort(sourcePortAt, d.Port), copying(carriedAt, sourcePortAt, 2), writing(carriedAt, 1), setPriority(answering), swap)),
		hooked("before-nat", nftables.ChainTypeFilter, nftables.ChainHookOutput, beforeNAT, pick, reset),
		hooked("route", nftables.ChainTypeRoute, nftables.ChainHookOutput, last, pick, slices.Concat(isPicked, swap)),
		hooked("routed", nftables.ChainTypeFilter, nftables.ChainHookOutput, last+1, slices.Concat(isPicked, swap)),
		hooked("answer-leaves", nftables.ChainTypeFilter, nftables.ChainHookPostrouting, last, slices.Concat(isAnswer, swap)),
		hooked("answer-arrives", nftables.ChainTypeFilter, nftables.ChainHookPrerouting, beforeNAT, slices.Concat(isAnswer, onLoopback, swap)),
		hooked("arrive", nftables.ChainTypeFilter, nftables.ChainHookInput, last,
			slices.Concat(isQuery, fromOutside, jumpTo("strangers")), pick,
			slices.Concat(isUDP, hasPort(destinationPortAt, d.Port), fromOutside, decide(expr.VerdictDrop)),
			slices.Concat(isPicked, isUDP, copying(destinationPortAt, carriedAt, 4), writing(destinationPortAt, d.Port), swap)),
	}
}

// beginsUpdate matches a segment with a header of some length that begins an update or a notification, whose records may name members.
func beginsUpdate(header uint32) []expr.Any {
	const lengthAt, opcodeAt = 12, 4
	return append(hasMasked(lengthAt, []byte{0xf0}, []byte{byte(header << 2)}), hasMasked(header+opcodeAt, []byte{0xf0}, []byte{0x20})...)
}

func plainChain(name string, rules ...[]expr.Any) chain {
	return chain{nftables.Chain{Name: name}, rules}
}

func hasPriority(priority uint32) []expr.Any {
	return []expr.Any{&expr.Meta{Key: expr.MetaKeyPRIORITY, Register: 1}, &expr.Cmp{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, priority)}}
}

func setPriority(priority uint32) []expr.Any {
	return []expr.Any{&expr.Immediate{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, priority)}, &expr.Meta{Key: expr.MetaKeyPRIORITY, SourceRegister: true, Register: 1}}
}

func loadTransport(at uint32, length int) expr.Any {
	return &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: at, Len: uint32(length)}
}

// storeInDatagram mends the checksum unless that is left to the device.
func storeInDatagram(at, length uint32) expr.Any {
	return &expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: at, Len: length,
		CsumType: expr.CsumTypeInet, CsumOffset: udpChecksumAt}
}

func copying(from, to, length uint32) []expr.Any {
	return []expr.Any{loadTransport(from, int(length)), storeInDatagram(to, length)}
}

func writing(at uint32, value uint16) []expr.Any {
	return []expr.Any{&expr.Immediate{Register: 1, Data: binary.BigEndian.AppendUint16(nil, value)}, storeInDatagram(at, 2)}
}

func hasMasked(at uint32, mask, wanted []byte) []expr.Any {
	return []expr.Any{loadTransport(at, len(mask)),
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: uint32(len(mask)), Mask: mask, Xor: make([]byte, len(mask))}, &expr.Cmp{Register: 1, Data: wanted}}
}

func hasPort(at uint32, port uint16) []expr.Any {
	return []expr.Any{loadTransport(at, 2), &expr.Cmp{Register: 1, Data: binary.BigEndian.AppendUint16(nil, port)}}
}

func jumpTo(name string) []expr.Any {
	return []expr.Any{&expr.Verdict{Kind: expr.VerdictJump, Chain: name}}
}

// An ipVersion is where a header has its addresses.
type ipVersion struct {
	family                          byte
	sourceAt, destinationAt, length uint32
}

var ipVersions = [2]ipVersion{{unix.NFPROTO_IPV4, source, destination, 4}, {unix.NFPROTO_IPV6, 8, 24, 16}}

func (v ipVersion) matches() []expr.Any {
	return []expr.Any{&expr.Meta{Key: expr.MetaKeyNFPROTO, Register: 1}, &expr.Cmp{Register: 1, Data: []byte{v.family}}}
}

func (v ipVersion) load(register, at uint32) expr.Any {
	return &expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: at, Len: v.length}
}

// isFor takes an IPv4 address.
func isFor(address netip.Addr) []expr.Any {
	return append(ipVersions[0].matches(), ipVersions[0].load(1, destination), &expr.Cmp{Register: 1, Data: address.AsSlice()})
}

// swapping exchanges the addresses, which changes no checksum.
func (v ipVersion) swapping() []expr.Any {
	store := func(register, at uint32) expr.Any {
		return &expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: at, Len: v.length}
	}
	return append(v.matches(), v.load(1, v.sourceAt), v.load(2, v.destinationAt), store(2, v.sourceAt), store(1, v.destinationAt))
}
