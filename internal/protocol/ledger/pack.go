package ledger

import (
	"encoding/binary"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// A new block gets a row of its own, with its seal. A running server packs such rows into bundles once they are old, a few at each Probe.
// A store of an earlier release shrinks in the same way.

// A packingRule says which blocks are packed, and how many at a time.
type packingRule struct {
	// keptSeals is how many of the newest blocks stay as they are. Only its own seal proves to others that a block has a rival.
	keptSeals uint64
	// Fewer than leastBlocks would not fill a bundle, and more than mostBlocks would hold up the next write for over a few milliseconds.
	leastBlocks, mostBlocks uint64
}

// packing keeps every seal of the last three days or so, at 40,000 machines. Tests lower it.
var packing = packingRule{keptSeals: 1 << 15, leastBlocks: 256, mostBlocks: 1024}

// packStepBytes ends a step early if its blocks are large.
const packStepBytes = 1 << 20

// packable returns the height up to which the next step should pack, or 0 if none is due.
func (l *Ledger) packable() uint64 {
	head := l.State().Height()
	if l.format == plainFormat || head < l.packedTo+packing.keptSeals+packing.leastBlocks {
		return 0
	}
	return head - packing.keptSeals
}

// pack returns the changes that bundle some blocks after one height and up to another, and the height that they reach.
// It reads only rows that appends never change, so any goroutine may call it.
func (r reader) pack(after, through uint64) (_ *kv.Batch, reached uint64, _ error) {
	var w writer
	var run []trust.SealedBlock
	endRun := func() {
		for i := range run {
			w.batch.Delete(blockRows.at(run[i].Header.Height))
		}
		w.putBundles(run)
		run = nil
	}
	rows, size, reached := uint64(0), 0, through
	err := r.scanTo(blockRows.at(after+1), blockRows.at(through+1), func(key, row []byte) error {
		if !isBundle(row) {
			blocks, err := decodeBlocks(key, row)
			if err != nil {
				return err
			}
			block := &blocks[0]
			if len(run) > 0 && run[len(run)-1].Header.Height+1 != block.Header.Height {
				endRun()
			}
			// A bundle derives these hashes, so a wrong block would pass for a right one.
			if !block.Intact() || len(run) > 0 && run[len(run)-1].Header.Hash() != block.Header.Parent {
				return damaged("block %d is not the one that was sealed", block.Header.Height)
			}
			run = append(run, *block)
		}
		rows, size = rows+1, size+len(row)
		if rows < packing.mostBlocks && size < packStepBytes {
			return nil
		}
		reached = binary.BigEndian.Uint64(key[len(blockRows.key()):])
		return errStop
	})
	endRun()
	w.put(packedRow.key(), number(&reached))
	return &w.batch, reached, err
}

// packSome takes the next step, if one is due. It reads beside the loop, since old rows may have to come from the disk itself.
func (l *Live) packSome() {
	after, through := l.packedTo, l.packable()
	if through == 0 || l.packing {
		return
	}
	l.packing = true
	var (
		batch   *kv.Batch
		reached uint64
		err     error
	)
	l.loop.Beside(func() { batch, reached, err = l.pack(after, through) }, func() {
		l.packing = false
		if err != nil {
			l.loop.Fail(err)
			return
		}
		l.packedTo = reached
		l.Disk.Put(batch)
	})
}
