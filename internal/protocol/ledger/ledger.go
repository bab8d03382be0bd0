// Package ledger keeps the whole log for a replica or a signer, with all that
// is derived from it: the head, the directory, and the indexes behind receipts
// and operators' queries.
//
// An append is one atomic write of the blocks and of every row that
// they change. So the rows always describe the head, there is nothing to repair
// after a crash, and Open reads no block but the last.
//
// On a kv.Store a write is durable when it returns. A running server uses a Live ledger.
//
// The ledger trusts its caller to have verified what it appends, but not its
// disk. Each row has a checksum, and Open verifies the head from the genesis
// and the directory against the head. A fault shows as ErrDamaged, never as
// wrong data.
package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

var (
	// ErrDamaged reports a row that is missing or is not what was written.
	ErrDamaged = errors.New("the stored log is damaged")
	// ErrNotFound reports a block or an update that is not in the log.
	ErrNotFound = errors.New("not in the log")
)

// A Ledger uses the keys of its store that start with 'L'. State and the
// methods that read blocks may be called from any goroutine; the rest belong
// to the one that appends. After a failed write it must be opened again.
type Ledger struct {
	reader
	db        kv.Map
	state     atomic.Pointer[trust.State]
	gaps      atomic.Pointer[[]Gap]
	directory *trust.Directory
	earlier   earlier
	missed    []missed
	denials   storedDenials
	fork      *trust.Fork
	tokens    uint64 // rows
	format    format
	packedTo  uint64 // as in packedRow
	// gathered names the rows that have yet to follow the head, while a Live ledger gathers blocks. It is nil otherwise.
	gathered *changes
	// The records are held once the directory is set. RecordRows counts their rows before that too.
	heldRecords
	recordRows uint64
	// began is the height at which the directory did.
	began   uint64
	archive atomic.Pointer[archive]
	// tokensLeft is how many stayed in memory when old ones were last archived. KeepsAll says that no more are to be.
	tokensLeft int
	keepsAll   bool
	// fault is the error that noteFault was given, and onFault is told of it unless that is nil.
	fault   error
	onFault func(error)
	// decoded is the block last searched. Retries come in runs for one block.
	decoded atomic.Pointer[trust.Applied]
	// grown is the channel that Grown has given out for this head, if any.
	grown chan struct{}
}

// State returns the head.
func (l *Ledger) State() *trust.State { return l.state.Load() }

// Grown returns a channel that is closed when the head next moves. Any goroutine may wait on it.
func (l *Ledger) Grown() <-chan struct{} {
	if l.grown == nil {
		l.grown = make(chan struct{})
	}
	return l.grown
}

func (l *Ledger) moveHead(next *trust.State) {
	l.state.Store(next)
	if l.grown != nil {
		close(l.grown)
		l.grown = nil
	}
}

// Append stores any number of verified blocks that lead from the head to next.
func (l *Ledger) Append(next *trust.State, applied []trust.Applied) error {
	if len(applied) == 0 {
		return nil
	}
	if err := l.checkChain(next, applied); err != nil {
		return err
	}
	if err := l.writeGathered(); err != nil {
		return err
	}
	// A recovery ends a write, since the directory begins again there.
	for len(applied) > 0 {
		i := slices.IndexFunc(applied, func(b trust.Applied) bool { return b.Recovery != nil })
		if i < 0 {
			return l.append(next, applied)
		}
		if err := l.append(applied[i].Recovery, applied[:i+1]); err != nil {
			return err
		}
		applied = applied[i+1:]
	}
	return nil
}

func (l *Ledger) checkChain(next *trust.State, applied []trust.Applied) error {
	head, last := l.State(), &applied[len(applied)-1]
	if applied[0].Header.Parent != head.Head().Hash || last.Hash != next.Head().Hash ||
		head.Height()+uint64(len(applied)) != next.Height() || last.Seal.Empty() {
		return fmt.Errorf("append at height %d: %w", head.Height(), trust.ErrBrokenChain)
	}
	return nil
}

func (l *Ledger) append(next *trust.State, applied []trust.Applied) error {
	directory, err := l.recorder(applied)
	if err != nil {
		return err
	}
	changed := newChanges()
	w := l.rowsOf(applied)
	l.record(w, applied, directory, changed)
	if l.fault != nil {
		return l.fault
	}
	if last := &applied[len(applied)-1]; last.Recovery != nil {
		clear(changed.tokens)
		clear(changed.keptTags)
		w.putChanges(changed, next, directory)
		unwritten := map[uint32]*trust.Credential{}
		for slot := range changed.slots {
			unwritten[slot] = directory.Slot(slot)
		}
		return l.beginAgain(w, next, l.Gaps(), unwritten, last.Entries[0].Update.Change.Recovery)
	}
	w.putChanges(changed, next, directory)
	l.countTokens(w, changed)
	w.putHead(next, len(l.State().Epochs))
	l.followRules(w, next)
	if err := l.db.Write(&w.batch); err != nil {
		return fmt.Errorf("store block %d: %w", next.Height(), err)
	}
	l.moveHead(next)
	l.archiveOld()
	return nil
}

// rowsOf returns a writer with the rows that some blocks add, and that never change. It does not touch the directory.
func (l *Ledger) rowsOf(applied []trust.Applied) *writer {
	const usualRows = 3 // of a block
	w := &writer{format: l.format}
	w.batch.Grow(usualRows * len(applied))
	l.putBlocks(w, applied)
	for i := range applied {
		w.indexBlock(&applied[i], l.reader)
	}
	return w
}

// record follows some blocks in a directory, writes their records, and notes the rows that they change.
func (l *Ledger) record(w *writer, applied []trust.Applied, directory *trust.Directory, changed *changes) {
	for i := range applied {
		l.putRecords(w, applied[i].Effects)
		changed.note(applied[i].Effects, directory)
		directory.Record(applied[i].Effects)
		l.earlier.follow(applied[i].Effects)
	}
}

// putBlocks bundles a long run at once if most of its blocks have no seal to keep, as when a server catches up.
func (l *Ledger) putBlocks(w *writer, applied []trust.Applied) {
	seals := 0
	for i := range applied {
		if !applied[i].Seal.Empty() {
			seals++
		}
	}
	if l.format == plainFormat || uint64(len(applied)) < packing.leastBlocks || 2*seals > len(applied) {
		for i := range applied {
			w.put(blockRows.at(applied[i].Header.Height), &applied[i].SealedBlock)
		}
		return
	}
	w.putBundles(trust.SealedBlocks(applied))
	if l.packedTo == l.State().Height() {
		l.packedTo += uint64(len(applied))
		w.put(packedRow.key(), number(&l.packedTo))
	}
}

func (l *Ledger) countTokens(w *writer, changed *changes) {
	if changed.newTokens > 0 {
		l.tokens += changed.newTokens
		w.put(countRow.key(), number(&l.tokens))
	}
}

// Fork returns the evidence that was saved, or nil.
func (l *Ledger) Fork() *trust.Fork { return l.fork }

// SaveFork keeps the evidence of a fork.
func (l *Ledger) SaveFork(fork trust.Fork) error {
	var w writer
	w.put(forkRow.key(), &fork)
	if err := l.db.Write(&w.batch); err != nil {
		return fmt.Errorf("store the evidence of a fork: %w", err)
	}
	l.fork = &fork
	return nil
}
