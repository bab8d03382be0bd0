package ledger

import (
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

const (
	// maxBacklog bounds the blocks that wait in memory for a disk: about a week of a large fleet's.
	maxBacklog = 64 << 20
	// hungAfter is how long a write may take before the disk counts as failing.
	hungAfter = 5 * time.Second
)

// ErrBacklog means that blocks were not taken, because too many wait for the disk.
var ErrBacklog = errors.New("too many blocks wait for the disk")

// Live is a running server's Ledger, whose writes reach the disk beside its event loop.
// Its head is the verified one, and what must not outrun the disk waits in Disk.Then.
type Live struct {
	*Ledger
	Disk   *kv.Writer
	loop   kv.Loop
	stored uint64
}

// Start opens a store by Open or OpenHead.
func Start(loop kv.Loop, db kv.Store, open func(kv.Map) (*Ledger, error)) (*Live, error) {
	disk := kv.NewWriter(loop, db)
	l, err := open(disk)
	if err == nil {
		err = l.completeKeptOut()
	}
	if err != nil {
		return nil, err
	}
	return &Live{Ledger: l, Disk: disk, loop: loop, stored: l.State().Height()}, nil
}

// Append refuses blocks while the disk is far behind. They are fetched again later.
func (l *Live) Append(next *trust.State, applied []trust.Applied) error {
	if l.Disk.Backlog() > maxBacklog {
		return ErrBacklog
	}
	return l.Ledger.Append(next, applied)
}

// Failed ends the server on an error of its store, unless that will pass.
func (l *Live) Failed(err error) {
	if err != nil && !errors.Is(err, ErrBacklog) {
		l.loop.Fail(err)
	}
}

// StoreHead follows each new head. It calls stored, unless that is nil, once Stored
// has risen. Heads that share a write share the call.
func (l *Live) StoreHead(stored func()) {
	height := l.State().Height()
	l.Disk.Then("head", func() {
		if l.stored = height; stored != nil {
			stored()
		}
	})
}

// Stored is the height that is on the disk.
func (l *Live) Stored() uint64 { return l.stored }

// Hung says so if a write has taken too long.
func (l *Live) Hung() error {
	if stalled := l.Disk.Stalled(); stalled >= hungAfter {
		return fmt.Errorf("a write has not finished after %v, and the log is stored up to height %d", stalled.Round(time.Second), l.stored)
	}
	return nil
}
