package broadcast

import (
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/node"
)

// A Stage is a point in taking denials. One callback passes them in order, and stops after a Verifying if none is news.
type Stage uint8

// The stages. Enforcing and storing follow the last.
const (
	// VerifyingHeard begins a batch from the datagrams of signers and parents, and Verifying any other denial.
	VerifyingHeard Stage = iota
	Verifying
	Verified
	PassedOn
)

// A Tracer is told of each Stage, so that it can time them. With Verifying it gets the link, if a peer has sent the denial.
type Tracer func(stage Stage, from node.Link)

func (b *Board) trace(stage Stage, from *neighbour.Peer) {
	switch {
	case b.config.Trace == nil:
	case from == nil:
		b.config.Trace(stage, nil)
	default:
		b.config.Trace(stage, from.Link)
	}
}
