package e2e

import (
	"errors"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/localnet"
)

func TestClosingADepotThatNeverExistedFails(t *testing.T) {
	t.Parallel()
	ctx, network := harness.Context(t), harness.Start(t, localnet.Config{Replicas: 1, Signers: 3})
	harness.Must(harness.Join(ctx, network, network.Signers[0], "till", "york"))(t)
	_, err := network.Signers[0].Run(ctx, "", "depot", "close", "--yes", "yrok")
	if failure, failed := errors.AsType[*localnet.Failure](err); !failed || failure.Code != 4 {
		t.Errorf("closing a mistyped depot: %v", err)
	}
}
