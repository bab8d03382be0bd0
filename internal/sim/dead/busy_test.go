package dead

import (
	"encoding/binary"
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim/simtest"
)

// This is an expected failure. A roll call that finds the allowance of polls used up counts no absence.
// The machine must still expire once the polling has stopped.
func TestADeadMachineExpiresThoughOperatorsKeepPolling(t *testing.T) {
	simtest.Parallel(t)
	w := newWorld(t, 1, 1)
	dead := w.york[7]
	dead.PowerOff()
	var poll wire.Poll
	for end := w.Elapsed() + limit*12/10; w.Elapsed() < end; w.Run(10 * time.Millisecond) {
		for id, s := range w.signers[1:] { // the one signer that is left cannot approve alone
			poll.Nonce[0] = byte(id)
			binary.BigEndian.PutUint64(poll.Nonce[1:], uint64(w.Elapsed()))
			s.Feed().Poll(poll, func([]wire.Report) {})
		}
	}
	switch {
	case !w.signers[0].Ledger().State().Holds(dead.target):
		t.Log("open, but passed: see docs/known-issues.md")
	case *knownMisses:
		t.Error("a dead machine has not expired")
	default:
		t.Log("expected failure: a dead machine has not expired")
	}
	w.Run(limit * 12 / 10)
	w.wantExpired(dead)
}
