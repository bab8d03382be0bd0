package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/localnet"
)

// markUpgraded makes the script `upgrading` run the newer binary for a node.
func markUpgraded(node *localnet.Node) error {
	return os.WriteFile(string(node.Dir)+".upgraded", nil, 0o600)
}

// playUpgrade restarts one node at a time on the newer binary, in the documented order, and switches the rules after the
// servers. Half the residents stay old, so that each depot has an old machine below or above an upgraded one.
func (w *world) playUpgrade(ctx context.Context, r *rand.Rand) error {
	if err := w.upgrade(ctx, r, slices.Concat(w.signers, []*client{w.stolen}, w.replicas)); err != nil {
		return err
	}
	switched := func(s *status) bool { return s.Authority.Rules == trust.Rules }
	w.signers[0].insist(ctx, switched, func(int) []string { return []string{"policy", "set", "--rules", fmt.Sprint(trust.Rules)} })
	var half []*client
	for i, m := range w.residents {
		if i%4 == 0 || i%4 == 3 {
			half = append(half, m.client)
		}
	}
	if err := w.upgrade(ctx, r, half); err != nil {
		return err
	}
	w.awaitTalk(ctx)
	return nil
}

func (w *world) upgrade(ctx context.Context, r *rand.Rand, nodes []*client) error {
	for _, c := range nodes {
		pause(ctx, 500*time.Millisecond+hold(r))
		if err := restart(ctx, []*client{c}, record.Kill, 0, func(string) error { return markUpgraded(c.Node) }); err != nil {
			return err
		}
		top := w.top()
		if !c.await(ctx, check.Reach, func(s *status) bool { return s.Height > top }) {
			return fmt.Errorf("%s took no new head after its upgrade", c.Name)
		}
	}
	return nil
}
