package kernel

import (
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// passTable is owned, and named, as ownedTable is. It is apart from the fence, which must not fail on a kernel that has no counters.
var passTable = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "meshlock-test "}

// A passCounter has the kernel count the packets from an interface that every firewall has let by, to the host's programs or on to its guests.
// A nil one knows nothing.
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
	count := [][]expr.Any{append(isInterface(expr.MetaKeyIIFNAME, name), &expr.Counter{})}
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

// isZero reports whether the kernel says that no packet has passed.
func (c *passCounter) isZero() bool {
	return c != nil && !slices.ContainsFunc(c.chains, func(counting chain) bool { return !holds(passTable, counting) })
}

func (c *passCounter) close() {
	if c != nil {
		_ = c.owner.CloseLasting() // the table goes in any case
	}
}
