package daemon

import (
	"context"
	"crypto/rand"
	"iter"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/census"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
)

// fleetRoutes serves the census, which outlives restarts of the role.
func fleetRoutes[T any](server *control.Server, s *supervisor[*keeper[T]]) {
	reports := census.New()
	handle(server, s, control.PollRoute, func(k *keeper[T], height uint64) (time.Time, error) {
		log := k.view().Ledger
		poll := census.Poll{Network: log.State().Network, Asked: time.Now()}
		_, _ = rand.Read(poll.Nonce[:]) // it never fails
		k.feed().Poll(wire.Poll{Nonce: poll.Nonce, Height: height}, func(answers []wire.Report) {
			reports.Take(poll, answers, log.Directory())
		})
		return poll.Asked, nil
	})
	control.Handle(server, control.FleetRoute, func(ctx context.Context, q control.FleetQuery) (control.Fleet, error) {
		var head trust.Head
		machines, err := ask(ctx, s, func(k *keeper[T]) (iter.Seq[*trust.Credential], error) {
			log := k.view().Ledger
			head = log.State().Head()
			return log.Directory().Credentials(), nil
		})
		if err != nil {
			return control.Fleet{}, err
		}
		return reports.Sum(q, head, slices.Collect(machines)), nil
	})
	handle(server, s, control.GenesisRoute, func(k *keeper[T], _ control.None) ([]byte, error) {
		return codec.Encode(&k.view().Ledger.State().Epochs[0]), nil
	})
}
