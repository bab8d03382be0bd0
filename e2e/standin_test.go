package e2e

import (
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/host"
	"meshlock/internal/lab/history"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A standIn answers polls for a machine that is only in the log.
type standIn struct {
	env     node.Env
	past    *history.History
	machine *history.Machine
}

// answerForDepots links a machine in each of three depots to a replica, for signers that start wait for them.
func answerForDepots(b *testing.B, past *history.History) {
	depots := map[string]bool{}
	for i := 0; i < len(past.Machines) && len(depots) < 3; i++ {
		if m := &past.Machines[i]; !depots[m.Credential.Depot] {
			depots[m.Credential.Depot] = true
			h := harness.Must(host.New(host.Config{Key: trust.NewKey(m.IdentitySeed)}))(b)
			b.Cleanup(h.Stop)
			h.Post(standIn{h, past, m}.dial)
		}
	}
}

func (s standIn) dial() {
	replica := s.past.Head.Authority().Coordinators[0]
	s.env.Dial(replica.Address, replica.Key, s)
}

func (standIn) Opened(node.Link)          {}
func (s standIn) Closed(node.Link, error) { s.env.After(100*time.Millisecond, s.dial) }

func (s standIn) Received(link node.Link, message wire.Message) {
	if poll, ok := message.(*wire.Poll); ok {
		head := s.past.Head.Head()
		report := wire.Report{Slot: s.machine.Credential.Slot, SyncSummary: wire.SyncSummary{Height: head.Height, Head: [8]byte(head.Hash[:])}}
		report.Signature = trust.NewKey(s.machine.IdentitySeed).Sign(report.Statement(s.past.Head.Network, poll.Nonce))
		node.Send(link, &wire.Reports{Nonce: poll.Nonce, Reports: []wire.Report{report}})
	}
}
