package kernel

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
)

// A diversion turns DNS queries for the mesh's names round to a port of this host, whichever resolver they were sent to.
//
// It swaps a packet's two addresses and replaces the port 53, and does the same to the answer. So the packets themselves
// remember the resolver, and the host needs no connection tracking. Queries are turned after the host's firewall and answers
// before it, so a firewall that does track connections sees an ordinary exchange with that resolver.
// The host's NAT would redo its translations on a turned query. So a query is turned only to be routed to the loopback interface,
// crosses that as it was, and is turned for good on arrival.
//
// The kernel picks datagrams by their names, so others never depend on this process. Streams and names of one label
// may be anyone's, so they are taken only under a lease, which runs out when the process is frozen.

// divertingTable is owned, and its name ends in a space, for the reasons that ownedTable's does.
var divertingTable = &nftables.Table{Family: nftables.TableFamilyINet, Name: "meshlock-names "}

// Undiverted is the SO_PRIORITY of a socket whose queries go where they are sent. It takes CAP_NET_ADMIN, and no queue gives it a meaning.
const Undiverted = 0x7411_0000

// Lease is how long a datagram from an Undiverted socket to the Pulse shows that the process runs.
// Programs ask again after this time.
const Lease = 5 * time.Second

// leases is a set that is empty unless the Lease lasts. Its key is one that all queries share, since nft cannot load a saved constant there.
const leases = "leases"

const (
	dnsPort = 53
	// turned is the priority of a query that is on its way to the process.
	turned = Undiverted + 1
	// These are offsets from the start of a UDP or TCP header.
	sourcePortAt, destinationPortAt, dnsFlagsAt, questionAt = 0, 2, 10, 20
	// deepestDomain is how far into a name the domain is looked for. No machine's name takes over half of that, which leaves room for a TCP header.
	deepestDomain = 2 * (trust.MaxName + 1)
)

// dockerResolver is reached by a translation of its port, so its queries must be turned before that.
var dockerResolver = netip.AddrFrom4([4]byte{127, 0, 0, 11})

// Diverted says what a Diversion takes, and where to.
type Diverted struct {
	// Domain is diverted, and so are names of one label and reverse look-ups in 100.0.0.0/8.
	Domain string
	// Server answers such queries itself.
	Server netip.Addr
	// UDP and TCP are the ports of sockets that are bound to every address. Only diverted packets can reach them.
	UDP, TCP uint16
}

// Pulse is where the process renews its Lease.
func (d Diverted) Pulse() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), d.UDP)
}

// A Diversion lasts until Close, or until the process ends.
type Diversion struct {
	Diverted
	owner     *owner
	resolvers []netip.Addr
}

// Divert starts to divert datagrams.
func Divert(what Diverted) (*Diversion, error) {
	o, err := ownTable(divertingTable)
	if err != nil {
		return nil, err
	}
	d := &Diversion{Diverted: what, owner: o}
	err = o.AddSet(&nftables.Set{Table: divertingTable, Name: leases, KeyType: nftables.TypePktType, Dynamic: true, HasTimeout: true}, nil)
	if err == nil {
		err = d.write(d.chains()...)
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// TakeStreams also diverts all TCP queries to these resolvers while the Lease lasts, in place of those of the last call.
func (d *Diversion) TakeStreams(resolvers []netip.Addr) error {
	if slices.Equal(resolvers, d.resolvers) {
		return nil
	}
	streams := chain{Chain: nftables.Chain{Name: "streams"}}
	for _, resolver := range resolvers {
		streams.rules = append(streams.rules, append(isFor(resolver), jumpTo("turn")...))
	}
	err := d.write(streams)
	if err == nil {
		d.resolvers = resolvers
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

func (d *Diversion) chains() []chain {
	plain := func(name string, rules ...[]expr.Any) chain { return chain{nftables.Chain{Name: name}, rules} }
	hooked := func(name string, kind nftables.ChainType, hook *nftables.ChainHook, priority nftables.ChainPriority, rules ...[]expr.Any) chain {
		return chain{nftables.Chain{Name: name, Type: kind, Hooknum: hook, Priority: &priority}, rules}
	}
	isOnLoopback := func(comparison expr.CmpOp) []expr.Any {
		return []expr.Any{&expr.Meta{Key: expr.MetaKeyIIFNAME, Register: 1}, &expr.Cmp{Op: comparison, Register: 1, Data: paddedName("lo")}}
	}
	turn := [][]expr.Any{{&expr.Immediate{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, turned)}, &expr.Meta{Key: expr.MetaKeyPRIORITY, SourceRegister: true, Register: 1}}}
	arrive := [][]expr.Any{slices.Concat(hasPriority(turned), isOnLoopback(expr.CmpOpEq), jumpTo("turn"))}
	leaseKey := &expr.Meta{Key: expr.MetaKeyPKTTYPE, Register: 1}
	renew := slices.Concat(hasPriority(Undiverted), isUDP(), hasPort(destinationPortAt, d.UDP), isFor(d.Pulse().Addr()),
		[]expr.Any{leaseKey, &expr.Dynset{SrcRegKey: 1, SetName: leases, Operation: unix.NFT_DYNSET_OP_UPDATE, Timeout: Lease}}, decide(expr.VerdictDrop))
	var unturn, turnBack, queries [][]expr.Any
	for _, own := range []struct {
		protocol byte
		port     uint16
	}{{unix.IPPROTO_UDP, d.UDP}, {unix.IPPROTO_TCP, d.TCP}} {
		is := isProtocol(expr.CmpOpEq, own.protocol)
		for _, version := range ipVersions {
			turn = append(turn, slices.Concat(is, version.turning(destinationPortAt, own.port)))
			unturn = append(unturn, slices.Concat(is, version.turning(destinationPortAt, dnsPort)))
			turnBack = append(turnBack, slices.Concat(is, hasPort(sourcePortAt, own.port), version.turning(sourcePortAt, dnsPort)))
		}
		arrive = append(arrive, slices.Concat(is, hasPort(destinationPortAt, own.port), isOnLoopback(expr.CmpOpNeq), decide(expr.VerdictDrop)))
		queries = append(queries, slices.Concat(is, hasPort(destinationPortAt, dnsPort), jumpTo("queries")))
	}
	// Every packet that the host sends crosses these chains, so their first rules dismiss all that the others cannot match.
	noQuery := lacksPort(destinationPortAt, dnsPort)
	unrelated := slices.Concat(noQuery, lacksPort(destinationPortAt, d.UDP), lacksPort(sourcePortAt, d.UDP), lacksPort(sourcePortAt, d.TCP))
	early := slices.Concat([][]expr.Any{append(unrelated, decide(expr.VerdictAccept)...)}, turnBack, [][]expr.Any{renew})
	for _, query := range queries {
		early = append(early, append(isFor(dockerResolver), query...))
	}
	leased := []expr.Any{leaseKey, &expr.Lookup{SourceRegister: 1, SetName: leases}}
	late := *nftables.ChainPrioritySELinuxLast + 10
	return []chain{
		plain("turn", turn...), plain("unturn", unturn...), plain("streams"),
		plain("domain", picking(inDomain(d.Domain))...), plain("reverse", picking(inReverseZone())...), plain("short", picking(ofOneLabel())...),
		plain("queries", append(hasPriority(Undiverted), decide(expr.VerdictAccept)...), append(isFor(d.Server), decide(expr.VerdictAccept)...),
			slices.Concat(isProtocol(expr.CmpOpEq, unix.IPPROTO_TCP), leased, jumpTo("streams")),
			jumpTo("domain"), // this resets any other stream that asks about the mesh
			append(isUDP(), jumpTo("reverse")...), slices.Concat(isUDP(), leased, jumpTo("short"))),
		hooked("early", nftables.ChainTypeRoute, nftables.ChainHookOutput, *nftables.ChainPriorityRaw-10, early...),
		hooked("late", nftables.ChainTypeRoute, nftables.ChainHookOutput, late, slices.Insert(queries, 0, append(noQuery, decide(expr.VerdictAccept)...))...),
		hooked("routed", nftables.ChainTypeFilter, nftables.ChainHookOutput, late+1, append(hasPriority(turned), jumpTo("unturn")...)),
		hooked("arrive", nftables.ChainTypeFilter, nftables.ChainHookInput, late, arrive...),
	}
}

// picking turns the packets that have any of some matches. It takes many, since nftables compares only at fixed offsets.
func picking(matches [][]expr.Any) (rules [][]expr.Any) {
	for _, match := range matches {
		rules = append(rules, append(match, jumpTo("turn")...))
	}
	return rules
}

func inDomain(domain string) (matches [][]expr.Any) {
	for at := range uint32(deepestDomain) {
		matches = append(matches, hasLabels(questionAt+at, domain))
	}
	return matches
}

func inReverseZone() (matches [][]expr.Any) {
	for at := uint32(len(".0.0.0")); at <= uint32(len(".255.255.255")); at++ {
		matches = append(matches, hasLabels(questionAt+at, "100.in-addr"))
	}
	return matches
}

func ofOneLabel() (matches [][]expr.Any) {
	// A program's query asks for recursion, and has one question. Port 53 may also carry what is no DNS.
	fromProgram := hasMasked(dnsFlagsAt, []byte{0xf9, 0, 0xff, 0xff}, []byte{0x01, 0, 0, 1})
	for length := byte(1); length <= trust.MaxName; length++ {
		matches = append(matches, slices.Concat(hasBytes(questionAt, []byte{length}), hasBytes(questionAt+1+uint32(length), []byte{0}), fromProgram))
	}
	return matches
}

func isUDP() []expr.Any { return isProtocol(expr.CmpOpEq, unix.IPPROTO_UDP) }

func hasPriority(priority uint32) []expr.Any {
	return []expr.Any{&expr.Meta{Key: expr.MetaKeyPRIORITY, Register: 1}, &expr.Cmp{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, priority)}}
}

// hasLabels compares up to 15 bytes of a name, in either letter case.
func hasLabels(at uint32, name string) []expr.Any {
	const caseBit = 0x20
	var mask, wanted []byte
	for label := range strings.SplitSeq(name, ".") {
		mask, wanted = append(mask, 0xff), append(wanted, byte(len(label)))
		for _, char := range []byte(label) {
			mask, wanted = append(mask, ^byte(caseBit)), append(wanted, char&^caseBit)
		}
	}
	return hasMasked(at, mask, wanted)
}

func loadTransport(at uint32, length int) expr.Any {
	return &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: at, Len: uint32(length)}
}

func hasBytes(at uint32, wanted []byte) []expr.Any {
	return []expr.Any{loadTransport(at, len(wanted)), &expr.Cmp{Register: 1, Data: wanted}}
}

func hasMasked(at uint32, mask, wanted []byte) []expr.Any {
	return []expr.Any{loadTransport(at, len(mask)),
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: uint32(len(mask)), Mask: mask, Xor: make([]byte, len(mask))}, &expr.Cmp{Register: 1, Data: wanted}}
}

func hasPort(at uint32, port uint16) []expr.Any {
	return hasBytes(at, binary.BigEndian.AppendUint16(nil, port))
}

func lacksPort(at uint32, port uint16) []expr.Any {
	return []expr.Any{loadTransport(at, 2), &expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: binary.BigEndian.AppendUint16(nil, port)}}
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

func isFor(address netip.Addr) []expr.Any {
	v := ipVersions[0]
	if address.Is6() {
		v = ipVersions[1]
	}
	return append(v.matches(), v.load(1, v.destinationAt), &expr.Cmp{Register: 1, Data: address.AsSlice()})
}

// turning swaps the addresses, which changes no checksum, and sets one port.
func (v ipVersion) turning(portAt uint32, port uint16) []expr.Any {
	store := func(register, at uint32) expr.Any {
		return &expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: at, Len: v.length}
	}
	return slices.Concat(v.matches(), []expr.Any{
		v.load(1, v.sourceAt), v.load(2, v.destinationAt), store(2, v.sourceAt), store(1, v.destinationAt),
		&expr.Immediate{Register: 1, Data: binary.BigEndian.AppendUint16(nil, port)},
		&expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: portAt, Len: 2, CsumFlags: unix.NFT_PAYLOAD_L4CSUM_PSEUDOHDR},
	}, decide(expr.VerdictAccept))
}
