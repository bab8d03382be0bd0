package daemon

import (
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
)

// Any replica can forge the word that a signer waits.
func TestASignerThatIsKnownToVoteIsNotTakenToBeStarting(t *testing.T) {
	status := control.Status{Authority: query.Authority(&trusttest.New(1, 4).State.Sight)}
	up, votes := tallySigners(&status, []trust.SignerID{0, 1}, []trust.SignerID{1, 2}, []trust.SignerID{2, 3})
	if len(up) != 3 || votes != 2 || !slices.Equal(status.Starting, up[2:]) || len(status.Unable) != 1 {
		t.Errorf("%v are up with %d votes, %v starting and %v unable", up, votes, status.Starting, status.Unable)
	}
}
