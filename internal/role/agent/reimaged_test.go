package agent_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"
)

// A host that is given a new image keeps its address, and the roster still lists its earlier selves there.
// Those are the parents that a replica names to it, so one host is led to itself, and several to each other in a ring.
func TestANewcomerAtADeadParentsAddressJoinsWithoutDelay(t *testing.T) {
	t.Parallel()
	const images = 4
	for _, hosts := range []int{1, 2, 3, 8} {
		t.Run(fmt.Sprint(hosts, " hosts"), func(t *testing.T) {
			f := newFleet(t, uint64(hosts), 0)
			token := f.token(uint32(images * hosts))
			addresses := make([]netip.AddrPort, hosts)
			for i := range addresses {
				addresses[i] = f.spareAddress()
			}
			for round := range images {
				var copies []*machine
				for i, address := range addresses {
					m := f.add(f.newcomer(token, fmt.Sprint("till-", round, "-", i)).disk, address)
					m.node.Restart()
					copies = append(copies, m)
				}
				began := f.world.Elapsed()
				f.awaitHead(copies...)
				took := f.world.Elapsed() - began
				if took > 4*time.Second {
					t.Errorf("image %d took %v to join", round, took)
				}
				f.world.Run(3 * time.Second)
				for _, m := range copies {
					m.node.Crash()
					m.node.Move(netip.AddrPort{})
				}
			}
		})
	}
}
