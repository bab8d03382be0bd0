package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
)

func TestBackdatedBlocksCannotMoveACutOff(t *testing.T) {
	c := newCluster(t, 4)
	heir := c.signers[0]
	remove := func(before time.Time) error {
		_, err := heir.Draft(Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: c.head().Authority().Signers[3].Name, Stolen: true, Before: before}}}})
		return err
	}
	c.enrol(3, 1)
	c.settle()
	theft := heir.env.Now().Add(10 * time.Minute)
	c.check(remove(theft))

	// An hour passes for the heir, and none for the coordinator that dates the thief's block.
	heir.node.Skew = time.Hour
	c.enrol(3, 1)
	c.settle()
	c.want(remove(theft), ErrLateBlocks)
	c.check(remove(theft.Add(2 * time.Hour)))
}
