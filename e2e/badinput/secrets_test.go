package badinput

import (
	"path/filepath"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/localnet"
)

func TestASpentSecretCannotBeListedAgain(t *testing.T) {
	t.Parallel()
	ctx, n := harness.Context(t), harness.Network(t, 1, 1)
	signer, secret := n.Signers[0], harness.Must(filepath.Glob(filepath.Join(n.Secrets(), "*")))(t)[0]
	spent := harness.Must(localnet.Ask[struct{ Hash string }](ctx, signer, "disable", "--secret-file", secret, "--yes"))(t)
	again := []string{"enable", "--hash", spent.Hash, "--read-back", secret, "--dir", string(signer.Dir)}
	refuses(t, n.Dir, again...)
	harness.Must(signer.Run(ctx, "", "enable", "--secrets-dir", "new", "--yes"))(t)
	refuses(t, n.Dir, again...)
	if harness.Must(signer.Client().Status(ctx))(t).LockOff {
		t.Error("the lock is off")
	}
}
