package signer

import "testing"

func TestARepeatedRequestThatHasShrunkIsNotedOnce(t *testing.T) {
	for _, then := range []string{"first approved", "second approved", "first discarded", "another motive"} {
		t.Run(then, func(t *testing.T) {
			c := newCluster(t, 4)
			targets, sold := c.enrol(1, 4), Motive{Reason: "sold"}
			first := c.propose(0, Draft{Revoke: targets[:3], Motive: sold}).must()
			c.revokeFor(Motive{Reason: "stolen"}, targets[2]).must()
			c.rest()
			before := c.head().Height()
			p := c.propose(0, Draft{Revoke: targets[:2], Motive: sold}).must()
			c.propose(0, Draft{Revoke: targets[:2], Motive: sold}).must()
			if c.rest(); c.head().Height() != before {
				t.Fatal("the repeat has a note of its own")
			}
			switch then {
			case "first approved":
				p = first
			case "first discarded":
				c.mustDiscard(0, first)
			case "another motive":
				c.propose(0, Draft{Revoke: append(targets[:2:2], targets[3]), Motive: Motive{Reason: "wrong sheet"}}).must()
			}
			c.rest()
			c.submit(1, c.approve(p, 1)).must()
			c.wantCause(targets[0], sold)
			c.wantCause(targets[1], sold)
		})
	}
}
