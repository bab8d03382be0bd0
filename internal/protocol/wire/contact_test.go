package wire_test

import (
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// olderTurnedAway is the message as nodes without NotReady code it.
type olderTurnedAway struct {
	fingerprint [16]byte
	height      uint64
	refusal     trust.Refusal
	reason      string
}

func (m *olderTurnedAway) Code(c *codec.Coder) {
	c.Fixed(m.fingerprint[:])
	codec.Uint(c, &m.height)
	codec.Uint(c, &m.refusal)
	c.String(&m.reason, wire.MaxReason)
}

func TestOlderNodesAndThisOneReadEachOthersRefusals(t *testing.T) {
	for ours, theirs := range map[wire.TurnedAway]olderTurnedAway{
		{Height: 7, Reason: "why"}:                               {height: 7, reason: "why"},
		{Height: 7, Reason: "why", Refusal: trust.ErrNotCurrent}: {height: 7, reason: "why", refusal: trust.ErrNotCurrent},
		{Height: 7, Reason: "why", NotReady: true}:               {height: 7, reason: "why", refusal: 255},
	} {
		var older olderTurnedAway
		if err := codec.Decode(codec.Encode(&ours), &older); err != nil || older != theirs {
			t.Errorf("an older node reads %+v as %+v: %v", ours, older, err)
		}
		var newer wire.TurnedAway
		if err := codec.Decode(codec.Encode(&theirs), &newer); err != nil || newer != ours {
			t.Errorf("this node reads %+v as %+v: %v", theirs, newer, err)
		}
	}
}
