package denial_test

import (
	"flag"
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

var knownMisses = flag.Bool("known-misses", false, "fail the tests of known issues that show their faults")

// A machine that is behind gets one page, and the removal itself is withheld. This is an expected failure while agents
// of 0.8.0 are supported, since their pages cannot tell a rotation from a re-vouch. Ending that support must mend it.
func TestV6APageAloneShutsOutAThiefsMachineThatHasRotated(t *testing.T) {
	for _, ended := range []bool{false, true} {
		n := trusttest.New(1, 5, trusttest.FirstRules)
		n.Commit(n.Switch())
		if ended {
			n.Commit(n.Set(func(s *trust.Settings) { s.OldAgentsEnded = true }))
		}
		elsewhere := n.Enrol(0, "oslo", roster.PageSlots)[0]
		cutOff := n.State.Height()
		vouched := n.Enrol(1, "oslo", 2)
		behind, kept, intruder := &n.State.Sight, n.Credential(vouched[0]), n.Credential(vouched[1])
		n.Commit(n.Rotate(elsewhere), n.Rotate(vouched[1]))
		n.Commit(n.Remove(1, 0, cutOff, true, n.Revouch(0, vouched[0])))
		page := &trust.Evidence{Checkpoints: n.State.Proof(), Proof: n.State.Known.Prove(roster.Wants([]uint32{kept.Slot}))}
		sight := trusttest.Must(behind.Learn(n.Verifier, page))
		expect(t, "the kept machine", sight.Gate(n.Verifier, kept), nil)
		switch passes := sight.Gate(n.Verifier, intruder) == nil; {
		case passes && (ended || *knownMisses):
			t.Errorf("the thief's machine passes on its earlier key; support has ended: %t", ended)
		case passes:
			t.Log("expected failure: the thief's machine passes on its earlier key")
		case !ended:
			t.Log("open, but passed: see docs/known-issues.md")
		}
	}
}
