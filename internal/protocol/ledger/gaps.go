package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// ErrLost reports a block that lies in a Gap.
var ErrLost = fmt.Errorf("%w: it was lost before a recovery", ErrNotFound)

// A Gap is a run of blocks that the ledger went on without.
type Gap struct {
	// After is the last height before it, and Landing the checkpoint of its last block.
	After   uint64
	Landing trust.Checkpoint
	// Order is the approved recovery that allowed it.
	Order trust.Update
}

// Code implements codec.Value.
func (g *Gap) Code(c *codec.Coder) {
	codec.Uint(c, &g.After)
	g.Landing.Code(c)
	g.Order.Code(c)
}

// End returns the height of the last lost block.
func (g *Gap) End() uint64 { return g.Landing.Header.Height }

// Gaps returns the gaps, the lowest first.
func (l *Ledger) Gaps() []Gap { return *l.gaps.Load() }

// NextGap returns the first gap that ends above a height, or nil.
func (l *Ledger) NextGap(height uint64) *Gap {
	gaps := l.Gaps()
	if i := slices.IndexFunc(gaps, func(g Gap) bool { return g.End() > height }); i >= 0 {
		return &gaps[i]
	}
	return nil
}

// GapAt returns the gap that has the block of a height, or nil.
func (l *Ledger) GapAt(height uint64) *Gap {
	if g := l.NextGap(height - 1); g != nil && g.After < height {
		return g
	}
	return nil
}

// RecoveryVoided reports that the ledger has crossed a gap, and that later blocks have ended the
// epoch of the recovery that was to follow. It can judge no new block until another is sealed.
func (l *Ledger) RecoveryVoided() bool {
	gaps := l.Gaps()
	return !l.Loading() && l.directory.AwaitsRecovery() && gaps[len(gaps)-1].Order.Change.Authority.Epoch <= l.State().Authority().Epoch
}

// Landing reads the state at the end of a gap, which others need to cross it.
func (l *Ledger) Landing(g *Gap) (*trust.State, error) {
	var snapshot []byte
	if _, err := l.get(landingRows.at(g.End()), snapshotBytes(&snapshot)); err != nil {
		return nil, err
	}
	state, err := trust.Restore(new(trust.Verifier), l.State().Network, snapshot, nil)
	if err != nil {
		return nil, damaged("the state at height %d: %v", g.End(), err)
	}
	return state, nil
}

func snapshotBytes(snapshot *[]byte) codec.Func {
	return func(c *codec.Coder) { c.Bytes(snapshot, 1<<30) }
}

// Cross takes a verified later head without its blocks, on an order that has passed
// its CheckOrder. It is one atomic write.
func (l *Ledger) Cross(next *trust.State, order *trust.Update) error {
	head := l.State()
	if !head.Leads(&next.Trail) {
		return fmt.Errorf("cross from height %d: %w", head.Height(), trust.ErrBrokenChain)
	}
	var w writer
	next = next.WithEpochsOf(&head.Trail)
	w.putNodes(next.Summary.Extension.History.Edge())
	gap := Gap{head.Height(), next.Checkpoint, *order}
	w.put(gapRows.at(gap.End()), &gap)
	l.putRecords(&w, trust.FreedBetween(head, next))
	w.put(landingRows.at(gap.End()), snapshotBytes(new(next.Snapshot())))
	for index := range next.Roster.Pages() {
		w.put(pageRows.at(uint64(index)), pageBytes(new(next.Roster.Page(index))))
	}
	return l.beginAgain(&w, next, append(slices.Clip(l.Gaps()), gap), nil)
}

// beginAgain ends a write that moves the head and leaves a directory of stand-ins.
// Unwritten has the slots that the same write changes.
func (l *Ledger) beginAgain(w *writer, next *trust.State, gaps []Gap, unwritten map[uint32]*trust.Credential) error {
	err := errors.Join(w.clear(credentialRows, l.reader), w.clear(tokenRows, l.reader), w.clear(earlierRows, l.reader), l.setAside(w, next, unwritten), l.findLostReturns(w, next, gaps))
	if err != nil {
		return err
	}
	for _, k := range next.StandIns() {
		w.put(credentialRows.at(uint64(k.Slot)), k)
	}
	w.put(countRow.key(), number(new(uint64)))
	w.putHead(next, len(l.State().Epochs))
	if err := l.db.Write(&w.batch); err != nil {
		return fmt.Errorf("store the head at height %d: %w", next.Height(), err)
	}
	loaded, err := l.loadDirectory(l.reader, next)
	if err != nil {
		return err
	}
	l.gaps.Store(&gaps)
	l.moveHead(next)
	l.directory, l.missed, l.suspended = nil, nil, nil
	l.SetDirectory(loaded)
	return nil
}

// setAside keeps each known credential as an earlier one if a head still has its machine, and else as a former one.
// Commands have printed the identities of stand-ins, so each leads on to what the ledger will have for its machine.
func (l *Ledger) setAside(w *writer, next *trust.State, unwritten map[uint32]*trust.Credential) error {
	// went has the real identities of the machines that have gone, by slot. Earlier credentials are read before their stand-ins.
	went := map[uint32]*trust.PublicKey{}
	keep := func(k *trust.Credential) {
		if k == nil {
			return
		}
		entry := next.Roster.Entry(k.Slot)
		switch stays := next.Holds(k.Target()) && (k.StandsIn() || entry.Binding.Amended > 0 || entry.Depot == trust.DepotOf(k.Depot)); {
		case stays && !k.StandsIn():
			w.put(earlierRows.at(uint64(k.Slot)), k.AsKnownIn(entry))
		case stays:
			if k.Target().Since() < next.Height() {
				w.put(stoodInRows.key(k.Identity[:]...), &trust.StandIn(k.Slot, entry, next.Height()).Identity)
			}
		case k.StandsIn() && went[k.Slot] != nil:
			w.put(stoodInRows.key(k.Identity[:]...), went[k.Slot])
		default:
			went[k.Slot] = &k.Identity
			w.putFormer(&Machine{k, &End{Kind: EndLost, Height: next.Height()}})
		}
	}
	for _, k := range unwritten {
		keep(k)
	}
	stored := func(key, row []byte) error {
		k := new(trust.Credential)
		err := decode(key, row, k)
		if _, changed := unwritten[k.Slot]; err == nil && !changed {
			keep(k)
		}
		return err
	}
	return errors.Join(l.scan(earlierRows.key(), stored), l.scan(credentialRows.key(), stored))
}

func (r reader) loadGaps() (gaps []Gap, err error) {
	err = r.scan(gapRows.key(), func(key, row []byte) error {
		gaps = append(gaps, Gap{})
		return decode(key, bytes.Clone(row), &gaps[len(gaps)-1])
	})
	return gaps, err
}

// beginning returns the checkpoint at which the directory last began: the genesis, a recovery or a landing.
func beginning(head *trust.State, gaps []Gap) *trust.Checkpoint {
	recovered := head.Summary.Recovered()
	if n := len(gaps); n > 0 && gaps[n-1].End() > recovered {
		return &gaps[n-1].Landing
	}
	return &head.Epochs[max(0, slices.IndexFunc(head.Epochs, func(k trust.Checkpoint) bool { return k.Header.Height == recovered }))]
}
