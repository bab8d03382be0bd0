package daemon

import (
	"context"
	"iter"
	"slices"
	"time"

	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
)

// rulesInTrial returns a head's access rules if they only report, or else nil.
func rulesInTrial(head *trust.State) *rules.Set {
	if set, _ := rules.Decode(head.Settings().Tags, head.Settings().Access()); set.Mode == rules.Report { // unreadable ones are enforced
		return set
	}
	return nil
}

// trial serves control.TrialRoute.
func (p *poller[T]) trial(ctx context.Context, q control.TrialQuery) (control.Trial, error) {
	var head *trust.State
	machines, err := ask(ctx, p.s, func(k *keeper[T]) (iter.Seq[*trust.Credential], error) {
		head = k.view().Ledger.State()
		return k.view().Ledger.Credentials(), nil
	})
	if err != nil {
		return control.Trial{}, err
	}
	set := rulesInTrial(head)
	if set == nil {
		return control.Trial{}, control.Errorf(control.Refused, `the access rules are not in the mode "report"`)
	}
	if !q.Cached {
		err = p.askFlows(ctx, q.Since)
	}
	return p.reports.SumTrial(q, set, head, slices.Collect(machines)), err
}

// askFlows returns once the machines that answered an earlier poll have answered again, or nothing has come for heldPatience.
func (p *poller[T]) askFlows(ctx context.Context, since time.Time) error {
	_, err := inTurn(ctx, p.s, func(k *keeper[T]) (control.None, error) {
		return control.None{}, p.pollFor(k, wire.AskFlows, p.reports.SentFlows, p.reports.TakeFlows)
	})
	for last, moved := 0, time.Now(); err == nil && ctx.Err() == nil && time.Since(moved) < heldPatience; time.Sleep(heldCheck) {
		taken, awaited := p.reports.FlowProgress(since)
		if !awaited {
			break
		} else if taken != last {
			last, moved = taken, time.Now()
		}
	}
	return err
}
