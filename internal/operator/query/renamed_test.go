package query

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func newAmendingFleet(t *testing.T) *fleet {
	f := newFleet()
	f.commit(t, f.Set(func(s *trust.Settings) { s.Binds, s.OldAgentsEnded = true, true }))
	return f
}

func (f *fleet) rename(t *testing.T, m *trusttest.Machine, name string) {
	f.commit(t, f.Amendment(f.Relabel(m, name, "")))
}

func TestANameWhoseLastHolderWasRenamedMeansNoEarlierHolder(t *testing.T) {
	f := newAmendingFleet(t)
	f.commit(t, f.Revoke(0, f.admit(t, "till")))
	second := f.admit(t, "spare")
	f.rename(t, second, "till")
	f.rename(t, second, "shop")
	if got := f.resolve("till"); got.Machine != nil {
		t.Errorf("it means %+v", got.Machine)
	}
	third := f.admit(t, "till")
	f.commit(t, f.Revoke(0, third))
	if got := f.resolve("till"); got.Machine == nil || got.Machine.Identity != third.Application.Identity {
		t.Errorf("after another holder it means %+v", got)
	}
}

func TestANameIsGuardedAfterItsHolderWasRenamedAndRevoked(t *testing.T) {
	f := newAmendingFleet(t)
	lost := f.admit(t, "till")
	f.rename(t, lost, "till-lost")
	f.admit(t, "till")
	if got := f.resolve("till"); got.Predecessor != nil {
		t.Errorf("before the revocation it has %+v", got.Predecessor)
	}
	f.commit(t, f.Revoke(0, lost))
	if got := f.resolve("till"); got.Predecessor == nil || got.Predecessor.Identity != lost.Application.Identity {
		t.Errorf("got %+v", got)
	}
}

func TestANameStaysGuardedAfterAReinstatement(t *testing.T) {
	f := newAmendingFleet(t)
	till := f.admit(t, "till")
	revoked := f.Credential(till)
	f.commit(t, f.Revoke(0, till))
	f.commit(t, f.Reinstate(0, revoked))
	if got := f.resolve("till"); got.Predecessor != nil {
		t.Errorf("it is its own predecessor: %+v", got.Predecessor)
	}
	f.commit(t, f.Leave(till))
	f.admit(t, "till")
	if got := f.resolve("till"); got.Predecessor == nil {
		t.Error("the name is not guarded")
	}
}
