// Package store keeps a machine's state on a disk.Disk.
//
// Keys, heads and the journal are separate files, so damage to one costs nothing of
// the others. Small files are replaced whole. The file of heads is a snapshot
// followed by the blocks and short jumps since, so a new head costs one append and one sync.
// Two files are written in place, in room that is set aside, so they work on a full disk: the journal
// has the denials, and the reserve has the evidence and any head that the file of heads could not take.
// Checksums only tell damage from an unfinished write: heads and evidence are
// verified again from the genesis.
//
// A running machine leaves all writing to a Writer, and keeps its head in a Chain and its denials in a Journal.
package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/record"
	"meshlock/internal/migrate/agentstore"
)

const (
	// HeadsFile is the name of the file of heads.
	HeadsFile = "heads"

	// minTail keeps a small network from compacting at every other head.
	minTail = 32 << 10
)

// Heads is the file of heads, and the reserve that stands in for it. Its writes are durable when they return.
type Heads struct {
	disk disk.Disk
	// file is held open from one append to the next.
	file disk.File
	// state is the head in the file. The reserve may have a higher one.
	state *trust.State
	// filed is the same head once it is known to be durable there, and nil before.
	filed   *trust.State
	reserve *reserve
	// front is the head that was loaded, with its evidence.
	front *trust.Sight
	// loaded is the last of the blocks that were found at the start.
	loaded window

	snapshotSize, tailSize int
	// share is the part of the snapshot's size that the tail, all that follows it, may reach. It
	// is random so that a fleet does not compact at one head.
	share float64
	// unsound is set while the file's end is unknown, after damage or a failed
	// call. A failed sync may have dropped data that a later one would not
	// report, so only a new file ends it.
	unsound bool
	// unsynced is set while the head that was loaded may be only in the cache.
	unsynced bool
	// noted is the height in HeightFile. Version 0.6.0 also noted there the legacyHeight of a head without a roster.
	noted, legacyHeight uint64
	// notedRun is the run that HeightFile named at the start.
	notedRun lineage.ID
	// heightNamed says that HeightFile's name is durable.
	heightNamed bool
}

// A Loss says that the file of heads held less than it once did.
type Loss struct {
	Cause error
	// Reached is the greatest height that the machine is known to have had.
	Reached uint64
	// Unmeasured says that HeightFile is lost too, so the machine may have been higher.
	Unmeasured bool
}

// OpenHeads loads the newest head that can be verified from a genesis state. At
// worst that is the genesis, and the loss says why. It fails only if readOrLose does.
func OpenHeads(d disk.Disk, v *trust.Verifier, genesis *trust.State, pool *roster.Pool, random *rand.Rand) (*Heads, *Loss, error) {
	h := &Heads{disk: d, state: genesis, share: 0.25 + random.Float64()/2, unsound: true}
	h.noted, h.notedRun = notedHeight(d, genesis.Network)
	data, err := readOrLose(d, HeadsFile, HeightFile)
	missing := errors.Is(err, fs.ErrNotExist)
	if err != nil && !missing {
		return nil, nil, err
	}
	found := record.Scan(data)
	damage := h.load(v, pool, found.Records)
	if h.reserve, err = openReserve(d, v, h.state, pool); err != nil {
		return nil, nil, err
	}
	h.front = h.reserve.kept.evidence.over(v, &h.State().Sight)
	front, err := agentstore.ReadFront(d)
	if err != nil {
		return nil, nil, err
	}
	if front != nil {
		h.front = evidence(front).over(v, h.front)
		h.legacyHeight = h.front.Height()
	}
	if damage == nil && (h.state.Height() < found.Reached || h.State().Height() < h.noted && h.legacyHeight < h.noted) {
		damage = errors.New("a record is unreadable")
	}
	if damage == nil && !missing {
		h.unsynced = found.Confirm(d, HeadsFile, data, h.noted == h.state.Height()) != nil
		if !h.unsynced {
			h.filed = h.state
		}
	}
	sound := !h.unsynced && found.Size == len(data)
	if h.inReserve() {
		h.unsynced, h.loaded = h.noted != h.State().Height() && h.reserve.confirm() != nil, window{}
	}
	reached := max(found.Reached, h.noted)
	switch {
	case missing:
		return h, &Loss{errors.New("the file of heads is missing"), reached, h.noted == 0}, nil
	case damage != nil:
		return h, &Loss{fmt.Errorf("the file of heads is damaged: %w", damage), reached, h.noted == 0}, nil
	}
	h.unsound = !sound || h.inReserve()
	return h, nil, nil
}

func (h *Heads) load(v *trust.Verifier, pool *roster.Pool, records []record.Record) error {
	if len(records) == 0 || records[0].Kind != record.Snapshot {
		return errors.New("its snapshot is unreadable")
	}
	state, err := trust.Restore(v, h.state.Network, records[0].Body, pool)
	if err != nil {
		return err
	}
	h.state, h.snapshotSize = state, records[0].Size
	var blocks []trust.SealedBlock
	for _, r := range records[1:] {
		body := slices.Clone(r.Body) // so that the rest of the file can be collected
		h.tailSize += record.HeaderSize + len(body)
		if r.Kind == record.Jump {
			if err := h.replay(v, blocks); err != nil {
				return err
			}
			if err := h.loadJump(v, body); err != nil {
				return err
			}
			blocks = nil
			continue
		}
		var batch []trust.SealedBlock
		if err := codec.Decode(body, blockList(&batch)); err != nil {
			return err
		}
		blocks = append(blocks, batch...)
	}
	return h.replay(v, blocks)
}

func (h *Heads) replay(v *trust.Verifier, blocks []trust.SealedBlock) error {
	state, applied, err := h.state.Replay(v, blocks)
	if err != nil {
		return err
	}
	h.state = state
	h.loaded.add(trust.SealedBlocks(applied))
	h.loaded.trim(0)
	return nil
}

func blockList(blocks *[]trust.SealedBlock) codec.Func {
	return func(c *codec.Coder) { codec.List(c, blocks, 1<<20) }
}

// Durable reports whether State is known to survive a power cut. It is false
// only from a start on a disk that cannot sync until the next good write.
func (h *Heads) Durable() bool { return !h.unsynced }

// State returns the stored head.
func (h *Heads) State() *trust.State {
	if h.inReserve() {
		return h.reserve.kept.head
	}
	return h.state
}

// inReserve prefers the reserve at equal heights, since the file may have that head only from a write that failed.
func (h *Heads) inReserve() bool {
	head := h.reserve.kept.head
	return head != nil && head.Height() >= h.state.Height()
}

// Revouched returns the re-vouched credentials that came with a head in the reserve.
func (h *Heads) Revouched() []trust.Credential {
	if !h.inReserve() {
		return nil
	}
	return h.reserve.kept.revouched
}

// putInReserve makes some contents durable, which may include a head that the file would not take.
func (h *Heads) putInReserve(contents reserved) error {
	if err := h.reserve.put(contents, h.filed); err != nil {
		return err
	}
	if h.inReserve() {
		h.unsynced = false
	}
	return nil
}

// bringTo makes next the durable head, in the cheapest way that leaves the file sound and short.
func (h *Heads) bringTo(next *trust.State, applied []trust.Applied) error {
	switch {
	case h.NeedsCompacting():
		return h.rewrite(next)
	case next == h.state:
		return nil
	case applied == nil || applied[0].Header.Height != h.state.Height()+1:
		return h.Jump(next)
	}
	return h.Append(next, applied)
}

// Append makes next, the result of the applied blocks, the durable head.
func (h *Heads) Append(next *trust.State, applied []trust.Applied) error {
	if h.unsound {
		return h.rewrite(next)
	}
	blocks := trust.SealedBlocks(applied)
	for i := 1; i < len(blocks); i++ {
		if blocks[i].Header.Epoch == blocks[i-1].Header.Epoch {
			blocks[i-1].Seal = trust.Certificate{} // the later seal covers it
		}
	}
	return h.add(record.Blocks, next, blockList(&blocks))
}

// encodings recycles the memory in which records are encoded.
var encodings = sync.Pool{New: func() any { return new([]byte) }}

func (h *Heads) add(kind record.Kind, next *trust.State, body codec.Value) error {
	encoding := encodings.Get().(*[]byte)
	defer encodings.Put(encoding)
	*encoding = codec.Append((*encoding)[:0], body)
	pieces, size := record.Frame(kind, next.Height(), *encoding)
	if err := h.extend(pieces); err != nil {
		h.release()
		h.unsound = true
		return fmt.Errorf("storing head %d: %w", next.Height(), err)
	}
	h.state, h.filed, h.tailSize = next, next, h.tailSize+size
	return nil
}

// extend durably adds to the file, with one write and one sync.
func (h *Heads) extend(pieces [][]byte) error {
	if h.file == nil {
		file, err := h.disk.Open(HeadsFile)
		if err != nil {
			return err
		}
		h.file = file
	}
	return disk.Put(h.file, h.snapshotSize+h.tailSize, pieces...)
}

func (h *Heads) release() {
	if h.file != nil {
		_ = h.file.Close() // all that counts was synced
		h.file = nil
	}
}

// NeedsCompacting reports whether the tail is too long or the file unsound.
func (h *Heads) NeedsCompacting() bool {
	return h.unsound || float64(h.tailSize) > h.share*float64(max(h.snapshotSize, 4*minTail))
}

// Compact replaces the file by a snapshot of the head.
func (h *Heads) Compact() error { return h.rewrite(h.state) }

func (h *Heads) rewrite(state *trust.State) error {
	h.release()
	size, err := writeSnapshot(h.disk, state)
	if h.unsound = err != nil; h.unsound {
		return fmt.Errorf("storing head %d: %w", state.Height(), err)
	}
	h.state, h.filed, h.snapshotSize, h.tailSize, h.unsynced = state, state, size, 0, false
	return nil
}

// WriteHead gives a disk that is not in use a head to start from, and a reserve.
func WriteHead(d disk.Disk, state *trust.State) error {
	if _, err := writeSnapshot(d, state); err != nil {
		return err
	}
	return (&reserve{log: halves{disk: d, name: ReserveFile}}).setAside()
}

func writeSnapshot(d disk.Disk, state *trust.State) (size int, err error) {
	pieces, size := record.Frame(record.Snapshot, state.Height(), state.SnapshotPieces()...)
	return size, disk.Replace(d, HeadsFile, pieces...)
}
