package kernel

import (
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	nl "github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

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
	if err != nil {
		return err
	}
	c := config{name, exclude}
	return c.keepStanding(routes, c.chains(netip.Addr{}))
}

func (c config) keepStanding(routes []route, fence []chain) error {
	writer, _ := nftables.New(nftables.WithSockOptions(makeRoom)) // only a lasting one can fail
	return errors.Join(c.keepUnreachable(routes), keepTable(writer, standingTable, fence))
}

// makeRoom is for a whole table, and for the kernel's answers to each of its rules.
func makeRoom(socket *nl.Conn) error {
	const room = 2 << 20
	return errors.Join(socket.SetWriteBuffer(room), socket.SetReadBuffer(room))
}

// beforeJoining is ahead of connection tracking, which joins fragments whatever
// interfaces they came by, and gives the whole packet that of the last.
var beforeJoining = nftables.ChainPriorityRef(*nftables.ChainPriorityConntrackDefrag - 50)

// A chain is rules at one hook.
type chain struct {
	nftables.Chain
	rules [][]expr.Any
}

// chains names interfaces and never numbers them, so that a saved ruleset loads
// before the interface exists. own is unset until the machine has an address.
// Guests may use that address as the host's programs do.
func (c config) chains(own netip.Addr, guests ...guestRange) []chain {
	const source, destination = 12, 16 // offsets in an IPv4 header
	passing := func(interfaceKey expr.MetaKey) [][]expr.Any {
		return [][]expr.Any{onInterface(interfaceKey, c.name), onInterface(interfaceKey, "lo")}
	}
	in, out := passing(expr.MetaKeyIIFNAME), passing(expr.MetaKeyOIFNAME)
	if own.IsValid() {
		for _, guest := range guests {
			in = append(in, slices.Concat(isInterface(expr.MetaKeyIIFNAME, guest.bridge), between(source, guest.first, guest.last), decide(expr.VerdictAccept)))
		}
		in = append(in, inRange(destination, netip.PrefixFrom(own, 32), expr.VerdictDrop))
	}
	for _, excluded := range c.exclude {
		in = append(in, inRange(source, excluded, expr.VerdictAccept))
		out = append(out, inRange(destination, excluded, expr.VerdictAccept))
	}
	in = append(in, inRange(source, trust.MeshPrefix, expr.VerdictDrop))
	return []chain{
		{nftables.Chain{Name: "fence-first", Hooknum: nftables.ChainHookPrerouting, Priority: beforeJoining}, in},
		// Saved rulesets name this one at this priority, and would be refused whole if it had another.
		{nftables.Chain{Name: "fence", Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw}, in},
		{ // Sent and forwarded packets both pass here, after every rerouting and DNAT.
			nftables.Chain{Name: "fence-out", Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityFilter},
			append(out, inRange(destination, trust.MeshPrefix, expr.VerdictDrop)),
		},
	}
}

func onInterface(key expr.MetaKey, name string) []expr.Any {
	return append(isInterface(key, name), decide(expr.VerdictAccept)...)
}

func inRange(offset uint32, addresses netip.Prefix, verdict expr.VerdictKind) []expr.Any {
	return append(within(offset, addresses), decide(verdict)...)
}

func isInterface(key expr.MetaKey, name string) []expr.Any {
	padded := make([]byte, unix.IFNAMSIZ)
	copy(padded, name)
	return []expr.Any{&expr.Meta{Key: key, Register: 1}, &expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: padded}}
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

// isWhole reports whether a table is in force with just these chains. What cannot be read is not.
func isWhole(table *nftables.Table, chains []chain) bool {
	reader := new(nftables.Conn)
	if found, err := reader.ListTableOfFamily(table.Name, table.Family); err != nil || table != ownedTable && found.Flags != 0 { // such as dormant
		return false
	}
	found, _ := reader.ListChainsOfTableFamily(table.Family)
	found = slices.DeleteFunc(found, func(c *nftables.Chain) bool { return c.Table.Name != table.Name })
	return slices.EqualFunc(found, chains, func(got *nftables.Chain, wanted chain) bool {
		got.Table = table
		return reflect.DeepEqual(got, wanted.in(table)) && holds(table, wanted)
	})
}

// holds reports whether the kernel has just these rules in a chain, with their counters as they are here.
func holds(table *nftables.Table, wanted chain) bool {
	rules, _ := new(nftables.Conn).GetRules(table, &wanted.Chain)
	return slices.EqualFunc(rules, wanted.rules, func(a *nftables.Rule, b []expr.Any) bool { return reflect.DeepEqual(a.Exprs, b) })
}

func (c chain) in(table *nftables.Table) *nftables.Chain {
	c.Table, c.Type, c.Policy = table, nftables.ChainTypeFilter, new(nftables.ChainPolicyAccept)
	return &c.Chain
}

// keepTable rewrites a table in one transaction, unless it is whole.
func keepTable(writer *nftables.Conn, table *nftables.Table, chains []chain) error {
	if isWhole(table, chains) {
		return nil
	}
	if table != ownedTable {
		writer.DelTable(writer.AddTable(table))
		writer.AddTable(table)
	}
	return writeChains(writer, table, chains)
}

// writeChains ends a transaction.
func writeChains(writer *nftables.Conn, table *nftables.Table, chains []chain) error {
	writer.FlushTable(table)
	for _, c := range chains {
		added := writer.AddChain(c.in(table))
		for _, rule := range c.rules {
			writer.AddRule(&nftables.Rule{Table: table, Chain: added, Exprs: rule})
		}
	}
	if err := writer.Flush(); err != nil {
		return fmt.Errorf("cannot write the nftables table %q: %w", table.Name, err)
	}
	return nil
}

// An owner is the only connection that can change its table.
type owner struct {
	*nftables.Conn
	socket *nl.Conn
}

func (o *owner) keep(chains []chain) error {
	return o.write(func() error { return keepTable(o.Conn, ownedTable, chains) })
}

// write never waits for long, and leaves no answers behind a failure, which the next write would take for its own.
func (o *owner) write(transaction func() error) error {
	const patience, quiet = 5 * time.Second, 50 * time.Millisecond
	_ = o.socket.SetDeadline(time.Now().Add(patience)) // it fails only if closed
	err := transaction()
	for unread := err != nil; unread; {
		_ = o.socket.SetDeadline(time.Now().Add(quiet))
		_, failed := o.socket.Receive()
		_, fromKernel := errors.AsType[unix.Errno](failed)
		unread = failed == nil || fromKernel && !errors.Is(failed, unix.EBADF)
	}
	return err
}

// ownTable makes a table that only the connection can change, and that goes when it closes.
func ownTable(table *nftables.Table) (o *owner, err error) {
	o = new(owner)
	o.Conn, err = nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(socket *nl.Conn) error {
		o.socket = socket
		err := errors.Join(makeRoom(socket), addOwnedTable(socket, table))
		if err != nil {
			socket.Close()
		}
		return err
	}))
	if errors.Is(err, unix.EPERM) {
		return nil, errors.New("another agent has a TUN device on this host")
	} else if err != nil {
		return nil, fmt.Errorf("a TUN device takes Linux 5.12 with nftables: %w", err)
	}
	return o, nil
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
