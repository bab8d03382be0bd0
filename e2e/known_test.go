package e2e

import (
	"errors"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/sim/simtest"
)

// This is an expected failure. Only a note says that the depot is unknown, so a script takes the real one for closed.
func TestClosingADepotThatNeverExistedFails(t *testing.T) {
	t.Parallel()
	ctx, network := harness.Context(t), harness.Start(t, localnet.Config{Replicas: 1, Signers: 3})
	harness.Must(harness.Join(ctx, network, network.Signers[0], "till", "york"))(t)
	_, err := network.Signers[0].Run(ctx, "", "depot", "close", "--yes", "yrok")
	if err == nil {
		simtest.ExpectedFailure(t)("closing a mistyped depot exits with 0")
	} else if failure, failed := errors.AsType[*localnet.Failure](err); !failed || failure.Code != 4 {
		t.Error(err)
	}
}
