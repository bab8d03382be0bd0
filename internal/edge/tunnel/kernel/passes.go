package kernel

import (
	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// passTable is owned, and named, as ownedTable is. It is apart from the fence, which must not fail on a kernel that has no counters.
var passTable = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "meshlock-test "}

// A passCounter has the kernel count the packets from an interface that every firewall has let by, to the host's programs or on to its guests.
// It leaves out ICMP, which many firewalls let by though no program can use the mesh. A nil one knows nothing.
type passCounter struct {
	owner  *owner
	chains []chain
}

// countPasses returns nil if the kernel cannot count.
func countPasses(name string) *passCounter {
	o, err := ownTable(passTable)
	if err != nil {
		return nil
	}
	count := [][]expr.Any{append(isInterface(expr.MetaKeyIIFNAME, name),
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1}, &expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: []byte{unix.IPPROTO_ICMP}}, &expr.Counter{})}
	c := &passCounter{o, []chain{
		{nftables.Chain{Name: "delivered", Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityLast}, count},
		{nftables.Chain{Name: "forwarded", Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityLast}, count},
	}}
	if o.write(func() error { return writeChains(o.Conn, passTable, c.chains) }) != nil {
		c.close()
		return nil
	}
	return c
}

// read returns how many packets have passed, if the kernel says.
func (c *passCounter) read() (packets uint64, known bool) {
	if c == nil {
		return 0, false
	}
	for _, counting := range c.chains {
		rules, err := new(nftables.Conn).GetRules(passTable, &counting.Chain)
		if err != nil || len(rules) != 1 {
			return 0, false
		}
		for _, e := range rules[0].Exprs {
			if counter, is := e.(*expr.Counter); is {
				packets += counter.Packets
			}
		}
	}
	return packets, true
}

func (c *passCounter) close() {
	if c != nil {
		_ = c.owner.CloseLasting() // the table goes in any case
	}
}
