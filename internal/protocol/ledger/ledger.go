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
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"meshlock/internal/core/roster"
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
	vacatedTo uint64 // as in vacatedRow
	// suspended counts the head's suspended machines. It is nil until that is asked for.
	suspended *int
	// records are those of the rows, once the directory is set. RecordRows counts the rows before that too.
	records []*trust.Logged
	// freedEarlier has the tags that names had kept before the directory began.
	freedEarlier map[roster.NameHash]roster.Tags
	recordRows   uint64
	// decoded is the block last searched. Retries come in runs for one block.
	decoded atomic.Pointer[trust.Applied]
	// blockNotes has, by height, the notes that listMachines has read. Each machine of a batch asks for the same ones.
	blockNotes sync.Map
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
	head, last := l.State(), &applied[len(applied)-1]
	if applied[0].Header.Parent != head.Head().Hash || last.Hash != next.Head().Hash ||
		head.Height()+uint64(len(applied)) != next.Height() || last.Seal.Empty() {
		return fmt.Errorf("append at height %d: %w", head.Height(), trust.ErrBrokenChain)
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

func (l *Ledger) append(next *trust.State, applied []trust.Applied) error {
	directory, err := l.recorder(applied)
	if err != nil {
		return err
	}
	var w writer
	w.putHistory(l.State(), next, applied)
	changed := newChanges()
	for i := range applied {
		w.putBlock(&applied[i], l.reader)
		l.putRecords(&w, recordsOf(applied[i].Effects))
		changed.note(applied[i].Effects, directory)
		directory.Record(applied[i].Effects)
		l.earlier.follow(applied[i].Effects)
	}
	recovers := applied[len(applied)-1].Recovery != nil
	if recovers {
		clear(changed.tokens)
	}
	if w.putChanges(changed, next, directory); recovers {
		unwritten := map[uint32]*trust.Credential{}
		for slot := range changed.slots {
			unwritten[slot] = directory.Slot(slot)
		}
		return l.beginAgain(&w, next, l.Gaps(), unwritten)
	}
	if changed.newTokens > 0 {
		l.tokens += changed.newTokens
		w.put(countRow.key(), number(&l.tokens))
	}
	if err := l.completeVacated(&w, next.Height()); err != nil {
		return err
	}
	w.putHead(next, len(l.State().Epochs))
	if err := l.db.Write(&w.batch); err != nil {
		return fmt.Errorf("store block %d: %w", next.Height(), err)
	}
	if l.suspended != nil {
		*l.suspended += countSuspended(next, maps.Keys(changed.slots)) - countSuspended(l.State(), maps.Keys(changed.slots))
	}
	l.moveHead(next)
	return nil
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
