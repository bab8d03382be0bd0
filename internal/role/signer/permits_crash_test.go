package signer

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/sim"
)

// A replica still holds a token's record that the signer sent before it crashed. That record is
// sealed only after the restarted signer has judged the next request, whose number it then takes.
func TestATokenFromBeforeACrashCountsAgainstItsPermit(t *testing.T) {
	for name, next := range map[string]struct {
		key   string
		uses  uint32
		err   error
		spent uint32
	}{
		"beyond the limit": {"second", 15, admit.ErrNotPermitted, 15},
		"within the limit": {"second", 5, nil, 20},
		"a repeat":         {"first", 15, nil, 15},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			permit := c.mdmPermit()
			c.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
				_, submits := m.(*wire.Submit)
				return !submits || from != c.signers[0].node
			}
			fetch := func(key string, uses uint32) (*result[admit.Fetched], trust.Update) {
				r := expect[admit.Fetched](c)
				c.signers[0].Book().Fetch(permit, wire.TokenWanted{Uses: uses}, key, r.done)
				unsealed := func() []*trust.Update { return c.signers[0].outbox.Unsealed(trust.SequenceVouch) }
				c.await("the token is signed", func() bool { return len(unsealed()) == 1 })
				return r, *unsealed()[0]
			}
			_, delayed := fetch("first", 15)
			c.signers[0].restartWith(c.signers[0].db)
			c.await("the signer is ready", func() bool { return c.signers[0].Status().Ready })
			answer, _ := fetch(next.key, next.uses)
			c.signers[1].outbox.Put(delayed)
			c.await("the first token is sealed", func() bool { return len(c.entries(trust.KindTokens)) == 1 })
			c.world.Intercept = nil
			c.want(answer.wait(), next.err)
			c.rest()
			if spent := c.signers[0].Book().Permits()[0].Spent; spent != next.spent {
				t.Errorf("the permit allows 20 machines, and its tokens admit %d", spent)
			}
		})
	}
}
