package drive

import (
	"context"
	"math/rand/v2"
	"os/exec"
	"sync"
	"time"

	"meshlock/e2e/promises/record"
	"meshlock/internal/lab/brake"
	"meshlock/internal/operator/localnet"
)

// disks has a brake for each node, which outlasts its restarts.
type disks struct{ byNode sync.Map }

func (d *disks) of(node *localnet.Node) *brake.Brake {
	b, _ := d.byNode.LoadOrStore(node, new(brake.Brake))
	return b.(*brake.Brake)
}

func (d *disks) launch(node *localnet.Node, cmd *exec.Cmd) error { return d.of(node).Start(cmd) }

func slow(of victims) fault {
	return func(ctx context.Context, r *rand.Rand) error {
		for _, c := range of(r) {
			defer c.add(record.Event{Kind: record.Slowed, Began: record.Now()})
			defer c.disk.Slow(30*time.Millisecond + upTo(r, 470*time.Millisecond))()
		}
		pause(ctx, 2*hold(r))
		return nil
	}
}

func hang(of victims) fault {
	return func(ctx context.Context, r *rand.Rand) error {
		defer hangAll(of(r)...)()
		pause(ctx, time.Second+hold(r))
		return nil
	}
}

func hangAll(nodes ...*client) (release func()) {
	var releases []func()
	for _, c := range nodes {
		releases = append(releases, c.disk.Hang())
	}
	hung := record.Now()
	return func() {
		for i, c := range nodes {
			c.add(record.Event{Kind: record.Unsynced, Op: record.Hang, Began: hung})
			releases[i]()
		}
	}
}
