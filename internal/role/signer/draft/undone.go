package draft

import (
	"fmt"

	"meshlock/internal/core/proposal"
)

// checkNotUndone is for an edit that the head has already. It fails if that would no longer be so after a change
// which has all its approvals, and only waits to be sealed.
func (dr *Drafter) checkNotUndone(edit *proposal.Edit) error {
	head := dr.View.Head()
	for _, h := range dr.Shelf.Listed() {
		waiting := h.Change()
		if waiting == nil || h.Missing() > 0 || h.Epoch() != head.Authority().Epoch {
			continue
		}
		after := head.Summary
		if after.Authority = waiting.Authority; waiting.Settings != nil {
			after.Extension.Settings = *waiting.Settings
		}
		again, err := edit.Apply(&after.Authority)
		if err == nil {
			again.Settings, again.Burn = edit.ApplySettings(&after), nil // a signer that is halted stays so
		}
		if err != nil || !proposal.ChangesNothing(&after.Authority, again) {
			return fmt.Errorf("that is so for now, but proposal %s has all its approvals and would change it: take that back with `meshlock proposal discard`, or repeat this once it is sealed", h.ID())
		}
	}
	return nil
}
