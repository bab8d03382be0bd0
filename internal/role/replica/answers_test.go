package replica

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A slowLink sends nothing until the test empties it.
type slowLink struct {
	node.Link
	backlog, frames int
}

func (l *slowLink) Backlog() int          { return l.backlog }
func (l *slowLink) Send(frame wire.Frame) { l.backlog, l.frames = l.backlog+len(frame), l.frames+1 }

func TestASlowSignerGetsEveryAnswerThatTheReplicaHasRoomFor(t *testing.T) {
	const parts = 100
	for limit, want := range map[int]int{parts * wire.MaxReports: parts, 10 * wire.MaxReports: 10} {
		var q answerQueue
		for range parts {
			q.add(&wire.MachineAnswers{Askers: wire.Askers{{1}}, Reports: make([]wire.Report, wire.MaxReports)}, limit)
		}
		asker, other := new(slowLink), new(slowLink)
		for had := 0; had < q.end(); asker.backlog = 0 {
			had = q.send(asker, trust.Hash{1}, had)
			if asker.backlog > maxBacklog {
				t.Fatalf("the link holds %d bytes", asker.backlog)
			}
		}
		q.send(other, trust.Hash{2}, 0)
		if asker.frames != want || other.frames != 0 {
			t.Errorf("the asker got %d parts of %d, and a signer with another nonce %d", asker.frames, want, other.frames)
		}
	}
}
