package shelf

import (
	"testing"

	"meshlock/internal/core/codec/codectest"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func FuzzHeld(f *testing.F) {
	head := trusttest.New(1, 4).State
	p := proposal.New(&head.Trail)
	if err := p.Add(&trust.Change{Authority: head.Authority().Next()}); err != nil {
		f.Fatal(err)
	}
	codectest.Fuzz(f, &Held{Proposal: *p, Discarded: true, order: 5, charged: 2})
}
