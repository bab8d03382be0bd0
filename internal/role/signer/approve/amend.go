package approve

import (
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/amend"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/shelf"
)

// overtakes reports whether the log can no longer take one machine of an amendment: that has gone, or has been amended since.
func (a *Approver) overtakes(m trust.Amend) bool {
	head := a.view.Head()
	return head.Ended(m.Machine) || head.Roster.Entry(m.Machine.Slot).Binding.Amended > m.After
}

func (a *Approver) amendmentProblem(h *shelf.Held) error {
	for _, m := range slices.DeleteFunc(h.Amends(), a.overtakes) {
		k := a.view.Ledger.Directory().Ref(m.Machine)
		if k == nil || m.After > a.view.Head().Height() {
			return retry.ErrBehind
		}
		if err := amend.Check(a.view, &m, k); err != nil {
			return err
		}
	}
	return nil
}

// amendmentResult says which machine, if any, is in and lacks what a settled proposal asked for it.
func (a *Approver) amendmentResult(h *shelf.Held) error {
	for _, m := range h.Amends() {
		if k := a.view.Ledger.Directory().Ref(m.Machine); k != nil && !amend.Done(a.view.Head(), &m, k) {
			return fmt.Errorf("%w: %q has been changed since this was proposed, or its new name has been taken; if it is still wanted, ask for it again", ErrOvertaken, k.Name)
		}
	}
	return nil
}
