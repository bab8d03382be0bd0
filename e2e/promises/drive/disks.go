package drive

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"meshlock/e2e/promises/record"
	"meshlock/internal/lab/brake"
	"meshlock/internal/operator/localnet"
)

// A box is what a node runs on: a disk, which outlasts its restarts, and its latest process.
type box struct {
	disk brake.Brake
	pid  atomic.Int64
}

type boxes struct{ byNode sync.Map }

func (all *boxes) of(node *localnet.Node) *box {
	b, _ := all.byNode.LoadOrStore(node, new(box))
	return b.(*box)
}

func (all *boxes) launch(node *localnet.Node, cmd *exec.Cmd) error {
	b := all.of(node)
	err := b.disk.Start(cmd)
	if err == nil {
		b.pid.Store(int64(cmd.Process.Pid))
	}
	return err
}

// noteStrains keeps syncing a file beside the nodes' own, and records each turn that takes twice its pause.
func (w *world) noteStrains(ctx context.Context, probe *os.File) {
	const every = 50 * time.Millisecond
	defer probe.Close()
	for began := record.Now(); ctx.Err() == nil; began = record.Now() {
		pause(ctx, every)
		if _, err := probe.Write([]byte{0}); errors.Join(err, probe.Sync()) == nil && record.Now().Since(began) > 2*every {
			w.out.Add(record.Event{Kind: record.Strained, Node: "host", Began: began.Add(every)})
		}
	}
}

func slow(of victims) fault {
	return func(ctx context.Context, r *rand.Rand) error {
		for _, c := range of(r) {
			by := 30*time.Millisecond + upTo(r, 470*time.Millisecond)
			defer c.add(record.Event{Kind: record.Slowed, Began: record.Now(), By: by})
			defer c.disk.Slow(by)()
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
