package blocklist

import "meshlock/internal/core/trust"

type order struct{ *trust.Order }

func (o order) count() int                            { return len(o.Revocation.Machines) }
func (o order) ref(item int) trust.Ref                { return o.Revocation.Ref(item) }
func (o order) done(head *trust.Sight, item int) bool { return head.Fulfils(&o.Revocation, item) }
func (o order) refusal(l *List) error                 { return l.refusesEpoch(o.Epoch) }

func (o order) fate(l *List) Fate {
	if allDone(o, l.whole) {
		return ended
	}
	return l.fateOfMandate(&o.Mandate)
}

// refusesEpoch lets in the whole head's epoch too. The denial may have been sealed since, in pages that the node lacks.
func (l *List) refusesEpoch(epoch uint32) error {
	switch newest := l.head.Authority().Epoch; {
	case epoch > newest:
		return ErrAhead
	case epoch < newest && epoch != l.whole.Authority().Epoch:
		return trust.ErrWrongEpoch
	}
	return nil
}

// fateOfMandate is for an order or a removal that the whole head does not fulfil. A newer checkpoint does not
// make it stale, since it may have been sealed before that.
func (l *List) fateOfMandate(m *trust.Mandate) Fate {
	switch {
	case l.whole.Summary.Dismisses(m.Epoch):
		return ended
	case m.Of(l.whole.Opened()), m.Epoch > l.whole.Authority().Epoch && m.Epoch <= l.head.Authority().Epoch:
		return Pending
	default:
		return Stale
	}
}

func allDone(r rule, head *trust.Sight) bool {
	for item := range r.count() {
		if !r.done(head, item) {
			return false
		}
	}
	return true
}

// noMachines is part of the rules that name none.
type noMachines struct{}

func (noMachines) count() int                  { return 0 }
func (noMachines) ref(int) trust.Ref           { return trust.Ref{} }
func (noMachines) done(*trust.Sight, int) bool { return true }
