package branches

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/sim/simtest"
)

// One replica and some machines hold a lost branch that waits for approvers. The other servers come later than those.
func TestAServerThatIsBehindAForkCatchesUpAlongTheLiveBranch(t *testing.T) {
	t.Parallel()
	for role, index := range map[string]int{"replica": 1, "signer": 6, "early signer": 6} {
		for _, disk := range []string{"empty", "restored"} {
			t.Run(disk+" "+role, func(t *testing.T) {
				eachSeed(t, 3, func(w *world) {
					w.catchUpBesideALostBranch(role, index, disk)
				})
			})
		}
	}
}

func (w *world) catchUpBesideALostBranch(role string, index int, disk string) {
	lost, behind := w.servers[2], w.servers[index]
	var branch *kvtest.Memory
	w.fork(w.cast(), func() {
		w.change(proposal.Edit{Budget: new(uint32(9))})
		for range 8 {
			w.admitStranger()
		}
		w.Run(time.Second)
		branch = lost.db.Clone()
	}, w.admitStranger)
	w.Run(10 * time.Second)
	for _, s := range w.servers {
		if role == "signer" {
			s.Crash() // a dial to a host that is off would not be repeated in time
		} else {
			s.PowerOff()
		}
	}
	if lost.db, behind.db = branch, behind.backup.Clone(); disk == "empty" {
		behind.db = kvtest.NewMemory()
	}
	lost.Restart()
	behind.Restart()
	w.Run(map[string]time.Duration{"replica": 2 * time.Second, "signer": 200 * time.Millisecond, "early signer": 2 * time.Second}[role])
	for _, s := range w.servers {
		if !s.Up() {
			s.Restart()
		}
	}
	w.Run(30 * time.Second)
	if err := w.servesTheLog(behind); role == "early signer" {
		simtest.ExpectFault(w.t, err != nil, "a signer that starts 2 s before the live servers copies the lost branch")
	} else {
		w.check(err)
	}
}

func TestASignerThatStartsWithoutReplicasTakesTheMachinesBlocksAtOnce(t *testing.T) {
	eachSeed(t, 3, func(w *world) {
		late := w.signers[3]
		late.PowerOff()
		w.admitStranger()
		w.awaitTogether()
		for _, replica := range w.servers[:3] {
			replica.PowerOff()
		}
		late.Restart()
		if w.Run(3 * time.Second); late.signer.Ledger().State().Head() != w.head().Head() {
			w.t.Error("the signer does not know the newest machine, and so could not revoke it")
		}
	})
}

// servesTheLog says why a server is not ready at the log's head, or returns nil.
func (w *world) servesTheLog(s *server) error {
	switch {
	case s.signer != nil && (s.signer.Ledger().State().Head() != w.head().Head() || !s.signer.Status().Ready):
		return fmt.Errorf("the log is at height %d, and %s says %+v", w.head().Height(), s.Name, s.signer.Status())
	case s.replica != nil && (s.replica.Ledger().State().Head() != w.head().Head() || !s.replica.Status().Ready):
		return fmt.Errorf("the log is at height %d, and %s says %+v", w.head().Height(), s.Name, s.replica.Status())
	}
	return nil
}
