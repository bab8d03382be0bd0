package replica

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// An answerQueue holds the machines' answers to polls until each signer has had room for them. A fleet of
// 400,000 answers with 30 MB within a second or two, and a signer has to dial every machine whose answer it misses.
type answerQueue struct {
	parts []answerPart
	// dropped counts the parts that came before those, and reports the answers in those.
	dropped, reports int
}

type answerPart struct {
	askers  wire.Askers
	frame   wire.Frame
	reports int
}

// add queues some answers. Only the signers verify them, so it drops the oldest once it holds more than a limit.
func (q *answerQueue) add(m *wire.MachineAnswers, limit int) {
	q.parts, q.reports = append(q.parts, answerPart{m.Askers, wire.Encode(m), len(m.Reports)}), q.reports+len(m.Reports)
	for q.reports > limit {
		q.reports, q.dropped = q.reports-q.parts[0].reports, q.dropped+1
		q.parts = slices.Delete(q.parts, 0, 1)
	}
}

// end counts all the parts that have ever been added.
func (q *answerQueue) end() int { return q.dropped + len(q.parts) }

func (q *answerQueue) clear() { *q = answerQueue{dropped: q.end()} }

// send gives a signer that has had some parts the next ones that answer its nonce, and returns how many it has had then.
// It leaves the link room for other messages.
func (q *answerQueue) send(link node.Link, nonce trust.Hash, had int) int {
	for had = max(had, q.dropped); had < q.end() && link.Backlog() < maxBacklog/2; had++ {
		if part := &q.parts[had-q.dropped]; slices.Contains(part.askers, nonce) {
			link.Send(part.frame)
		}
	}
	return had
}
