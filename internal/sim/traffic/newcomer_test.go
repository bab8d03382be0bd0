package traffic

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent"
)

func TestASteadyFlowOfJoinsFromFarAwayIsNoCrowd(t *testing.T) {
	t.Parallel()
	const joins, gap = 60, 500 * time.Millisecond
	b := newBurst(4, 2, 0, 10e6/8)
	b.Network.Delay = 150 * time.Millisecond
	var admitted []time.Duration
	for i := range joins {
		name, d := fmt.Sprint("home-", i), disktest.NewMemory()
		token := b.tokens[i%len(b.tokens)]
		trusttest.Must(d, agent.Enrol(d, agent.Enrolment{Token: token, Name: name, Depot: name}))
		b.After(time.Duration(i)*gap, func() {
			began := b.Elapsed()
			b.start(name, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 2, 0, byte(i)}), 7411), d)
			var look func()
			look = func() {
				if b.issuer.Ledger().Directory().ByName(name) != nil {
					admitted = append(admitted, b.Elapsed()-began)
				} else {
					b.After(20*time.Millisecond, look)
				}
			}
			look()
		})
	}
	if b.Run(joins*gap + 20*time.Second); len(admitted) < joins || slices.Max(admitted) > slices.Min(admitted)+time.Second {
		t.Errorf("they were admitted after %v", admitted)
	}
}
