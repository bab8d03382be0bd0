package ledger

import (
	"slices"
	"sync"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// A server that catches up gets about a thousand blocks at a time, and each changes a credential and a page of the roster.
// Those pages are fifteen times the size of the blocks. So the ledger gathers many runs for one write, and adds the
// rows that they have changed only when that write begins. The write is as atomic as any other.

// A run of fewer than leastGathered blocks is no sign that the server is far behind.
const leastGathered = 16

// gatherBytes of new rows start the write. They outweigh all the credentials and pages, which that write may have to replace.
func (l *Ledger) gatherBytes() int {
	const machineBytes = 384
	return max(leastBacklog*3/4, machineBytes*int(l.State().Summary.Machines))
}

// Gather is Append for blocks that many more are about to follow. They go to the disk with the next write, which Probe makes if nothing else does.
func (l *Live) Gather(next *trust.State, applied []trust.Applied) error {
	recovers := slices.ContainsFunc(applied, func(b trust.Applied) bool { return b.Recovery != nil })
	// Both a recovery and a ledger without its directory read the rows that would be left out of date.
	if len(applied) < leastGathered || recovers || l.Loading() || l.backlogged() {
		return l.Append(next, applied)
	}
	if err := l.checkChain(next, applied); err != nil {
		return err
	}
	if l.gathered == nil {
		l.gathered = newChanges()
	}
	// The two halves take about as long, and share nothing but the rows that they read.
	var adding sync.WaitGroup
	adding.Go(func() { l.Disk.Gather(&l.rowsOf(applied).batch, nil) })
	w := new(writer)
	l.record(w, applied, l.directory, l.gathered)
	adding.Wait()
	if l.fault != nil {
		return l.fault
	}
	w.putHead(next, len(l.State().Epochs))
	l.followRules(w, next)
	l.Disk.Gather(&w.batch, l.endGathering)
	l.moveHead(next)
	if l.Disk.Backlog() >= l.gatherBytes() {
		l.Disk.Flush()
		l.filled = true
	}
	return nil
}

// endGathering returns the rows that the gathered blocks have changed, as they are at the head. The caller applies them at once.
func (l *Ledger) endGathering() *kv.Batch {
	var w writer
	if l.gathered != nil {
		w.putChanges(l.gathered, l.State(), l.directory)
		l.countTokens(&w, l.gathered)
		l.gathered = nil
		l.archiveOld()
	}
	return &w.batch
}

// writeGathered brings every row up to the head.
func (l *Ledger) writeGathered() error {
	if l.gathered == nil {
		return nil
	}
	return l.db.Write(l.endGathering())
}

// PutWithBlocks is Disk.Put for rows that can wait for as long as blocks are being gathered.
func (l *Live) PutWithBlocks(batch *kv.Batch) {
	if l.Disk.Gathering() && l.Disk.Backlog() < l.gatherBytes() {
		l.Disk.Gather(batch, nil)
	} else {
		l.Disk.Put(batch)
	}
}
