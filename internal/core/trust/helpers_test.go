package trust_test

import (
	"errors"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func expect(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

// refused expects an update to be kept out of the next block.
func refused(t *testing.T, n *trusttest.Network, what string, u trust.Update, want error) {
	t.Helper()
	_, err := n.Propose(u)
	expect(t, what, err, want)
}

// outcome commits an update and expects its last item to end as given.
func outcome(t *testing.T, n *trusttest.Network, what string, u trust.Update, want error) {
	t.Helper()
	outcomes := n.Commit(u).Entries[0].Outcomes
	expect(t, what, outcomes[len(outcomes)-1].Refusal.Err(), want)
}

// replayed returns the head as a machine would compute it.
func replayed(t *testing.T, n *trusttest.Network) *trust.State {
	t.Helper()
	state, _, err := n.Begin().Replay(new(trust.Verifier), n.Blocks)
	if err != nil {
		t.Fatal(err)
	}
	return state
}

func gate(t *testing.T, n *trusttest.Network, what string, k *trust.Credential, want error) {
	t.Helper()
	expect(t, what, replayed(t, n).Gate(new(trust.Verifier), k), want)
}
