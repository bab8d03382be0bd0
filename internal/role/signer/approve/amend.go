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

// amendmentResult says which machines, if any, are in and lack what a settled proposal asked for them. The log amends the others all the same.
func (a *Approver) amendmentResult(h *shelf.Held) error {
	amends, done, left := h.Amends(), 0, []string{}
	for _, m := range amends {
		if k := a.view.Ledger.Directory().Ref(m.Machine); k != nil && amend.Done(a.view.Head(), &m, k) {
			done++
		} else if k != nil {
			left = append(left, k.Name)
		}
	}
	if len(left) == 0 {
		return nil
	}
	why := fmt.Sprintf("%q has been changed since this was proposed, or its new name has been taken; if it is still wanted, ask for it again", left[0])
	if len(left) > 1 {
		why = fmt.Sprintf("%d machines, such as %q, have been changed since this was proposed, or their new names have been taken; "+
			"if it is still wanted, ask for it again", len(left), left[0])
	}
	if done == 0 {
		return fmt.Errorf("%w: %s", ErrOvertaken, why)
	}
	return fmt.Errorf("%w in part: it is IN FORCE for %d of its %d machines, but %s", ErrOvertaken, done, len(amends), why)
}
