package ledger

import (
	"errors"
	"fmt"

	"meshlock/internal/core/trust"
)

// A format says which rows a store may hold. Each adds to the one before, so no store has to be converted before it opens.
//
// It is stored as the height in the genesis's row. Releases up to 0.8.0 know no formats, and would set a store that they
// cannot read aside as damaged. This way they take it for another network's, and exit without changing it.
type format uint64

const (
	// plainFormat has a row for each block, and whole hashes and keys in its indexes. Releases up to 0.8.0 wrote it.
	// A store keeps it until the switch to version 3 of the rules, so that an upgrade can be taken back until then.
	plainFormat format = iota
	// packedFormat adds bundles of blocks, and the short index.
	packedFormat
)

// ErrNewer reports a store that a later release has written.
var ErrNewer = errors.New("the stored log needs a later release of meshlock")

func (r reader) loadFormat() (format, error) {
	var genesis trust.Checkpoint
	if _, err := r.get(epochRows.at(0), &genesis); err != nil {
		return 0, err
	}
	stored := format(genesis.Header.Height)
	if stored > packedFormat {
		return 0, fmt.Errorf("%w: it has format %d, and this program reads up to %d", ErrNewer, stored, packedFormat)
	}
	return stored, nil
}

func (w *writer) putFormat(head *trust.State, f format) {
	genesis := head.Epochs[0]
	genesis.Header.Height = uint64(f)
	w.put(epochRows.at(0), &genesis)
}

// followRules moves the store to the packed format, in the write of a head that no earlier release could follow.
func (l *Ledger) followRules(w *writer, head *trust.State) {
	if l.format == plainFormat && head.Authority().HasRecords() {
		l.format = packedFormat
		w.putFormat(head, l.format)
	}
}

// takeOver indexes the former machines of a store on which an earlier release may have run since it was last opened.
func (l *Ledger) takeOver() error {
	if l.format != plainFormat {
		return nil
	}
	var w writer
	err := l.scan(formerRows.key(), func(key, row []byte) error {
		var m Machine
		err := decodeFormer(key, row, &m)
		if err == nil {
			w.indexFormer(m)
		}
		return err
	})
	if err != nil {
		return err
	}
	l.followRules(&w, l.State())
	return l.db.Write(&w.batch)
}
