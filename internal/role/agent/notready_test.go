package agent_test

import (
	"strings"
	"testing"
)

func TestAMachineThatIsNotReadySaysSoByNumberAndInWords(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, peer := f.machines[0], f.machines[1]
	f.awaitHead(f.machines...)
	own := peer.Status()
	f.replica.PowerOff()
	peer.node.Crash()
	m.node.Crash()
	must(m.disk.Remove("heads"))
	m.reported = 0
	m.node.Restart()
	away := f.call(m, own.Credential.Identity, own.Credential, own.Head.Height).turnedAway
	if away == nil || !away.NotReady || away.Refusal != 0 || !strings.HasPrefix(away.Reason, "this machine passes no traffic yet") {
		t.Fatalf("the answer: %+v", away)
	}
}
