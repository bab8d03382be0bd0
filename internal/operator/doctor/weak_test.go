package doctor

import (
	"strings"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/query"
)

func TestAWeakKeyInTheAuthorityIsNamed(t *testing.T) {
	n := trusttest.New(1, 4, func(a *trust.Authority) {
		a.Signers[2].SigningKey, a.Coordinators[1].Key = trust.PublicKey{1}, trust.PublicKey{1}
	})
	e := new(exam)
	e.checkWeakKeys(query.Authority(&n.State.Sight))
	if len(e.findings) != 2 || !strings.Contains(e.findings[0].Detail, "signer-2") || !strings.Contains(e.findings[1].Detail, "127.0.1.2") {
		t.Fatalf("found %+v", e.findings)
	}
}
