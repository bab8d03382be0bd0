package query

import (
	"fmt"
	"net/netip"
	"testing"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/control"
)

func TestANameMayHaveHadAHolderThatLostBlocksRevoked(t *testing.T) {
	for _, anyWent := range []bool{false, true} {
		f := newFleet()
		web, before := f.admit(t, "web"), f.unseen("before")
		if anyWent {
			f.Commit(f.Revoke(1, f.unseen("laptop")))
		}
		f.recoverWith(t, web, before, f.unseen("laptop"))
		f.admit(t, "later")
		for text, want := range map[string]bool{"web": false, "before": false, "laptop": anyWent, "later": anyWent} {
			got := f.resolve(text)
			if got.LostPredecessor != want || f.resolve(got.Machine.Identity.String()).LostPredecessor {
				t.Errorf("%s, where a machine went: %v, gave %+v", text, anyWent, got)
			}
		}
	}
}

func TestAMachineThatIsCutOffAndDeniedIsBlocked(t *testing.T) {
	f := newFleet()
	till := f.admit(t, "till")
	target := f.Credential(till).Target()
	f.commit(t, f.Remove(0, 1, 0, true))
	denials := blocklist.New(&f.State.Sight)
	trusttest.Must(0, denials.Add(f.Verifier, f.Hold(1, 0, till))[0].Err)
	if got := NewView(f.Ledger, denials).Describe(f.Ledger.InSlot(target.Slot)); got.State != control.StateBlocked {
		t.Errorf("it is %s: %s", got.State, got.Reason)
	}
}

// The replacement has a lower address than the machine that it replaces, since addresses have begun again.
func TestANameIsInDoubtWhateverItsAddressOnceAddressesAreUsedAgain(t *testing.T) {
	f := newFleet()
	var reserved []netip.Prefix // all but the first seven addresses
	for bits := 29; bits > 10; bits-- {
		reserved = append(reserved, netip.PrefixFrom(trust.HostAddress(1<<(32-bits)), bits))
	}
	f.commit(t, f.Set(func(s *trust.Settings) { s.Binds, s.Reserved = true, reserved }))
	first := f.admit(t, "first")
	for i := range 5 {
		f.admit(t, fmt.Sprint("till", i))
	}
	f.commit(t, f.Leave(first))
	f.Commit(f.Revoke(1, f.unseen("laptop")))
	f.recoverWith(t, f.unseen("laptop"))
	if got := f.resolve("laptop"); got.Machine.MeshIP.String() != "100.64.0.1" || !got.LostPredecessor {
		t.Errorf("got %+v at %s", got, got.Machine.MeshIP)
	}
}

func TestALeaversNameIsGuardedBeforeTheRequestToRevokeItIsSealed(t *testing.T) {
	f := newFleet()
	left := f.admit(t, "laptop")
	f.commit(t, f.Leave(left))
	f.admit(t, "laptop")
	for _, sought := range [][]trust.PublicKey{nil, {left.Application.Identity}} {
		v := f.view()
		v.Sought = sought
		if got := trusttest.Must(trusttest.Must(v.Resolve([]string{"laptop"}))())[0]; (got.Predecessor != nil) != (sought != nil) {
			t.Errorf("with the requests %v it gives %+v", sought, got)
		}
	}
}
