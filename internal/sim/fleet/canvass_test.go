package fleet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// The signers start together and need the word of a machine that they cannot dial, so the replicas poll it.
// If its answer is lost with the link, that should cost no more than the wait for the next poll.
func TestALostAnswerHoldsStartingSignersOnlyUntilTheNextPoll(t *testing.T) {
	t.Parallel()
	const (
		seed  = 27               // its network has one machine behind NAT, alone in its depot
		limit = 12 * time.Second // the 8 s between polls, and time to start and to answer
	)
	for name, lose := range map[string]bool{"answered": false, "lost": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var waited time.Duration
			if result := play(seed, nil, func(f *fleet) { waited = f.startOnHiddenWord(lose) }); result.Err != nil {
				t.Fatal(result.Err)
			}
			t.Logf("the signers voted after %v", waited)
			if waited > limit {
				t.Errorf("the limit is %v", limit)
			}
		})
	}
}

// startOnHiddenWord returns the time at which every signer votes. It can lose a hidden machine's first answer, with its links.
func (f *fleet) startOnHiddenWord(lose bool) time.Duration {
	answered := false
	f.censor(func(from, _ *sim.Node, message wire.Message) bool {
		_, answers := message.(*wire.Reports)
		if !answers || answered || !slices.ContainsFunc(f.machines, func(m *machine) bool { return m.Node == from && m.hidden }) {
			return false
		}
		if answered = true; lose {
			f.After(0, from.ResetLinks)
		}
		return lose
	})
	f.await("progress", func() error {
		for _, s := range f.signers {
			if status := s.signer.Status(); !status.Ready {
				return fmt.Errorf("%s does not vote: %s", s.Name, status.Waiting)
			}
		}
		return nil
	})
	f.require(answered, "the script: no machine behind NAT answered a poll")
	return f.Elapsed()
}
