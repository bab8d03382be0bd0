package kernel

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// callerTable is owned, and named, as ownedTable is. It is apart from the fence, which must not fail on a kernel that cannot keep its sets.
var callerTable = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "meshlock-test "}

// A callerLog has the kernel note two sets of peers, ahead of every firewall and behind them all. A nil one knows no peer.
type callerLog struct {
	owner *owner
	// called has the peers that have lately tried to open a TCP connection, or to answer such a try.
	called *nftables.Set
	// passed has those with a packet that got to the host's programs, or on to its guests. ICMP does not count, since many
	// firewalls let that by though no program can use the mesh. A call that passes stays in this set for longer than in called.
	passed *nftables.Set
}

// logCallers returns nil if the kernel cannot keep the sets.
func logCallers(name string) *callerLog {
	o, err := ownTable(callerTable)
	if err != nil {
		return nil
	}
	newSet := func(name string, life time.Duration) *nftables.Set {
		return &nftables.Set{Table: callerTable, Name: name, KeyType: nftables.TypeIPAddr, Dynamic: true, HasTimeout: true, Timeout: life}
	}
	l := &callerLog{o, newSet("called", 2*testEvery), newSet("passed", 3*testEvery)}
	if o.write(func() error { return l.write(name) }) != nil {
		l.close()
		return nil
	}
	return l
}

func (l *callerLog) write(name string) error {
	if err := errors.Join(l.owner.AddSet(l.called, nil), l.owner.AddSet(l.passed, nil)); err != nil {
		return err
	}
	note := func(set *nftables.Set, conditions ...[]expr.Any) [][]expr.Any {
		return [][]expr.Any{slices.Concat(isInterface(expr.MetaKeyIIFNAME, name), slices.Concat(conditions...), []expr.Any{
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: source, Len: 4},
			&expr.Dynset{SrcRegKey: 1, SetName: set.Name, SetID: set.ID, Operation: unix.NFT_DYNSET_OP_UPDATE},
		})}
	}
	isSYN := []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: header.TCPFlagsOffset, Len: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 1, Mask: []byte{byte(header.TCPFlagSyn)}, Xor: []byte{0}},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: []byte{0}},
	}
	passing := note(l.passed, isProtocol(expr.CmpOpNeq, unix.IPPROTO_ICMP))
	return writeChains(l.owner.Conn, callerTable, []chain{
		{nftables.Chain{Name: "arrived", Hooknum: nftables.ChainHookPrerouting, Priority: beforeJoining}, note(l.called, isProtocol(expr.CmpOpEq, unix.IPPROTO_TCP), isSYN)},
		{nftables.Chain{Name: "delivered", Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityLast}, passing},
		{nftables.Chain{Name: "forwarded", Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityLast}, passing},
	})
}

// refused lists, in order, the peers that have called and had nothing let in.
func (l *callerLog) refused() (peers []netip.Addr, _ error) {
	if l == nil {
		return nil, nil
	}
	reader := new(nftables.Conn)
	called, calledErr := reader.GetSetElements(l.called) // first, so that a call which comes meanwhile is not taken for refused
	passed, passedErr := reader.GetSetElements(l.passed)
	gotIn := map[netip.Addr]bool{}
	for _, element := range passed {
		gotIn[ipOf(element.Key)] = true
	}
	for _, element := range called {
		if peer := ipOf(element.Key); !gotIn[peer] {
			peers = append(peers, peer)
		}
	}
	slices.SortFunc(peers, netip.Addr.Compare)
	return peers, errors.Join(calledErr, passedErr)
}

func (l *callerLog) close() {
	if l != nil {
		_ = l.owner.CloseLasting() // the table goes in any case
	}
}
