package feed

import (
	"errors"

	"meshlock/internal/core/trust"
)

var (
	errRival    = errors.New("the head is on another branch of the log, which has not superseded this node's")
	errOffTrail = errors.New("the head is not on the way to the newest checkpoint")
)

// mayMoveTo says why a verified head must not become the node's whole head, or returns nil.
// Replayed blocks prove their descent from the whole head by the hash chain.
func (st *station) mayMoveTo(next *trust.Trail, replayed bool) error {
	if !replayed && !st.State().Allows(next) {
		return errRival
	}
	evidence := st.evidence
	if evidence == nil || evidence.SupersededBy(next) {
		return nil
	}
	// Signers that the evidence shows removed could otherwise lead the old head past it, down a history of their own.
	if passed := evidence.Back(next.Height()); !next.Reaches(passed.Pin()) {
		return errOffTrail
	}
	// Nobody can supersede a branch whose roster is lost, so a checkpoint alone binds the machine only for a while.
	if !evidence.Precedes(next) && !next.Allows(&evidence.Trail) && !st.Starved() {
		return errRival
	}
	return nil
}
