package poll

import "meshlock/internal/protocol/wire"

// AnswerSummons returns nil unless this node is a machine that the summons names.
func (c *Census) AnswerSummons(m *wire.Summons) *wire.Here {
	if c.describe == nil {
		return nil
	}
	own, joined := c.describe()
	if !joined || !m.Slots.Has(own.Slot) {
		return nil
	}
	answer := &wire.Here{Signer: m.Signer, Nonce: m.Nonce, Slot: own.Slot}
	answer.Signature = c.identity.Sign(answer.Statement(c.table.State().Network))
	return answer
}
