package daemon

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/role/signer"
)

func TestAFarewellServesOneStart(t *testing.T) {
	t.Setenv("XDG_RUNTIME_DIR", t.TempDir())
	dir, left := home.Dir(t.TempDir()), signer.Farewell{Awake: time.Now(), Knew: trust.Hash{1}}
	leaveFarewell(dir, left)
	if got := takeFarewell(dir); got.Knew != left.Knew || !got.Awake.Equal(left.Awake) {
		t.Errorf("the first start gets %+v", got)
	}
	if got := takeFarewell(dir); got != (signer.Farewell{}) {
		t.Errorf("the second start gets %+v", got)
	}
}
