package meet_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
)

// A depot that returns from a cut answers the Calls that have waited for it.
func TestOneLateAnswerLeavesTheNextCallTimeToMakeUpForALoss(t *testing.T) {
	p := newPair(t)
	p.node = p.world.Add("bystander", farEnd, trust.PublicKey{2}, func(node.Env) error { return nil })
	p.admitted = map[uint16]bool{}
	call := p.call()
	p.world.Run(4 * time.Second)
	answer, _ := p.other.ReadCall(p.sent[0], p.theirs.Fingerprint()).Prepare(&greeting.Greeting{Credential: *p.theirs, TunnelPort: 1})()
	p.meetings.Take(lane.Origin{From: farEnd}, answer, func() {})
	if call.Unheard() {
		t.Fatal("the Answer was not taken")
	}
	p.sent = nil
	p.call()
	if p.world.Run(2100 * time.Millisecond); len(p.sent) < 2 {
		t.Errorf("the next Call was sent %d times in 2.1 s", len(p.sent))
	}
}
