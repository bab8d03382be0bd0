package daemon

import (
	"context"

	"meshlock/internal/operator/audit"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/startup"
)

func survey(k signerRole, _ control.None, done func(control.Survey, error)) {
	k.role.Survey(func(found startup.Survey) {
		result := control.Survey{Held: found.Held, From: found.From, Sealed: found.Sealed, Machines: found.Machines, Answered: found.Answered, Heard: found.Heard, Unmoved: found.Unmoved, Unheard: []control.SilentDepot{}}
		for _, depot := range found.Unheard {
			result.Unheard = append(result.Unheard, control.SilentDepot(depot))
		}
		done(result, nil)
	})
}

func gapRoute[T any](server *control.Server, s *supervisor[*keeper[T]]) {
	control.Handle(server, control.GapRoute, func(ctx context.Context, after uint64) (control.Gap, error) {
		log, err := ask(ctx, s, func(k *keeper[T]) (*ledger.Ledger, error) { return k.view().Ledger, nil })
		if err != nil || log.GapAt(after+1) == nil {
			return control.Gap{}, err
		}
		gap := log.GapAt(after + 1)
		landing, err := log.Landing(gap)
		if err != nil {
			return control.Gap{}, s.met(err)
		}
		return control.Gap{Last: gap.End(), Records: audit.GapRecords(&gap.Order, landing)}, nil
	})
}
