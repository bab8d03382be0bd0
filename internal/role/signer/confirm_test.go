package signer

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func (c *cluster) confirm(signer int) *result[trust.Head] {
	r, s := expect[trust.Head](c), c.signers[signer]
	s.ConfirmHead(5*time.Second, func(err error) { r.done(s.state().Head(), err) })
	return r
}

func TestAHeadIsNotConfirmedWhileALaterOneIsWithheld(t *testing.T) {
	t.Parallel()
	for name, misses := range map[string]func(signer int) bool{
		"from one signer":                   func(signer int) bool { return signer == 3 },
		"from all, who have only locked it": func(int) bool { return true },
	} {
		for _, proofToo := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", with its proof: ", proofToo), func(t *testing.T) {
				c := newCluster(t, 4)
				c.confirm(3).must()
				c.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
					_, blocks := m.(*wire.Blocks)
					_, proof := m.(*wire.Front)
					for i, s := range c.signers {
						if (blocks || proof && proofToo) && to == s.node && misses(i) {
							return false
						}
					}
					return true
				}
				c.send(c.admissionBy(0)).must()
				if answer := c.confirm(3); proofToo || answer.wait() != nil {
					c.want(answer.wait(), ErrBehind)
				} else if head := answer.must(); head != c.head().Head() {
					t.Fatalf("confirmed height %d while %d is withheld", head.Height, c.head().Height())
				}
				if !c.signers[3].Status().Ready {
					t.Fatal("the signer knew that it was behind")
				}
				c.world.Intercept = nil
				c.enrol(0, 1)
				if head := c.confirm(3).must(); head != c.head().Head() {
					t.Fatalf("confirmed height %d of %d", head.Height, c.head().Height())
				}
			})
		}
	}
}
