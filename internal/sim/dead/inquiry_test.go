package dead

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// inquire returns, by slot, the answer of each machine that gives one.
func (w *world) inquire(m *wire.Inquiry) map[uint32]bool {
	answers := map[uint32]bool{}
	w.signers[0].Feed().Inquire(m, func(reports []wire.Report) {
		for _, report := range reports {
			answers[report.Slot] = report.TakeRefuses()
		}
	})
	w.Run(time.Second)
	return answers
}

func TestAMachineConfirmsAnInquiryOnlyOnceItHasStoredEveryDenial(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		stolen, other, broken := w.york[7], w.york[6], w.leeds[7]
		want := func(what string, answers map[uint32]bool, confirming ...*machine) {
			for _, m := range w.leeds {
				if refuses, answered := answers[m.target.Slot]; !answered || refuses != slices.Contains(confirming, m) {
					w.t.Errorf("%s: %s has answered=%v, refuses=%v", what, m.Name, answered, refuses)
				}
			}
		}
		w.signers[2].PowerOff()
		w.signers[3].PowerOff()
		broken.disk.SetBroken(syscall.EIO)
		refused := []trust.Target{stolen.target}
		w.signers[0].Revoke(refused, func(ledger.Receipt, error) {})
		want("the revoked machine", w.inquire(&wire.Inquiry{Refused: refused}), w.leeds[:7]...)
		want("one more", w.inquire(&wire.Inquiry{Refused: []trust.Target{stolen.target, other.target}}))
		if answers := w.inquire(&wire.Inquiry{Refused: refused, Only: wire.NewSlotSet([]uint32{other.target.Slot})}); len(answers) != 1 || !answers[other.target.Slot] {
			w.t.Errorf("a repeat for one machine gave %v", answers)
		}
		w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
			_, skipped := m.(*wire.Inquiry)
			return !skipped
		}
		want("behind an old release", w.inquire(&wire.Inquiry{Salt: [16]byte{1}, Refused: refused}))
	})
}
