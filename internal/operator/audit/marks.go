package audit

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/migrate"
)

// oldWithdrawals tells real withdrawals from those in which release 0.8.0 only logged its marks.
// Such a mark comes before the revocation by which it is recognised, so the count waits for the end of the log.
type oldWithdrawals struct {
	marks *migrate.Marks
	keys  [][]trust.PublicKey // of each withdrawal
}

func (w *oldWithdrawals) note(authority *trust.Authority, e *trust.Entry) {
	switch {
	case authority.HasRecords():
	case e.Update.Kind == trust.KindWithdraw:
		if w.marks == nil {
			w.marks = migrate.NewMarks(authority)
		}
		w.keys = append(w.keys, e.Update.Tokens)
	case w.marks != nil && e.Update.Kind == trust.KindRevoke:
		w.marks.Learn(e)
	}
}

// recount moves the updates that withdrew nothing to a count of their own.
func (w *oldWithdrawals) recount(r *Result) {
	for _, keys := range w.keys {
		if !slices.ContainsFunc(keys, w.marks.MayWithdraw) {
			r.Bookkeeping++
			r.Updates[trust.KindWithdraw]--
		}
	}
	if r.Updates[trust.KindWithdraw] == 0 {
		delete(r.Updates, trust.KindWithdraw)
	}
}
