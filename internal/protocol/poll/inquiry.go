package poll

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wire"
)

// A question is a poll, and the inquiry that it stands for, if any.
type question struct {
	wire.Poll
	inquiry *wire.Inquiry
}

func (q *question) frames() []wire.Frame {
	if q.inquiry == nil {
		return []wire.Frame{wire.Encode(&q.Poll)}
	}
	return []wire.Frame{wire.Encode(q.inquiry), wire.Encode(&q.Poll)}
}

// excuses reports whether the asker has the answer of the machine in a slot already.
func (q *question) excuses(slot uint32) bool {
	return q.inquiry != nil && len(q.inquiry.Only) > 0 && !q.inquiry.Only.Has(slot)
}

func (c *Census) send(to *neighbour.Peer, frames []wire.Frame) {
	for _, frame := range frames {
		c.table.Send(to, frame)
	}
}

// Inquire is Poll for an inquiry.
func (c *Census) Inquire(m *wire.Inquiry, deliver func([]wire.Report)) bool {
	return c.ask(question{m.Poll(), m}, deliver)
}

// OnInquiry is OnPoll for an inquiry.
func (c *Census) OnInquiry(from *neighbour.Peer, m *wire.Inquiry) {
	c.asked(from, question{m.Poll(), m})
}

// AnswerInquiries has a machine say which others it refuses. Refuses must hold only if that would outlast a loss of power.
func (c *Census) AnswerInquiries(refuses func(trust.Target) bool) { c.refuses = refuses }

func (c *Census) refusesAll(q *question) bool {
	return q.inquiry != nil && c.refuses != nil && !slices.ContainsFunc(q.inquiry.Refused, func(t trust.Target) bool { return !c.refuses(t) })
}
