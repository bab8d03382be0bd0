package ledger

import (
	"bytes"
	"errors"
	"fmt"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate/notices"
)

// Open loads and verifies the ledger in db, or starts one at the genesis if db
// holds none.
func Open(db kv.Map, genesis trust.Checkpoint, v *trust.Verifier) (*Ledger, error) {
	l, err := OpenHead(db, genesis, v)
	if err != nil {
		return nil, err
	}
	loaded, err := l.loadDirectory(l.reader, l.State())
	if err != nil {
		return nil, err
	}
	l.SetDirectory(loaded)
	return l, nil
}

// OpenHead is Open without the directory, which is nearly all of the work. Until
// SetDirectory, the ledger takes and serves blocks but cannot search for machines.
func OpenHead(db kv.Map, genesis trust.Checkpoint, v *trust.Verifier) (*Ledger, error) {
	first, err := trust.Begin(genesis.Header.Hash(), genesis, nil)
	if err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	l := &Ledger{reader: reader{db}, db: db}
	if err := l.createIfEmpty(first); err != nil {
		return nil, err
	}
	state, err := l.loadState(first.Network, v)
	if err != nil {
		return nil, err
	}
	gaps, err := l.loadGaps()
	if err != nil {
		return nil, err
	}
	l.gaps.Store(&gaps)
	l.state.Store(state)
	if err := l.checkLastBlock(); err != nil {
		return nil, err
	}
	if _, err := l.get(countRow.key(), number(&l.tokens)); err != nil {
		return nil, err
	}
	if _, err := l.get(vacatedRow.key(), number(&l.vacatedTo)); err != nil {
		return nil, err
	}
	if _, err := l.get(recordCountRow.key(), number(&l.recordRows)); err != nil {
		return nil, err
	}
	if err := l.loadDenials(); err != nil {
		return nil, err
	}
	var fork trust.Fork
	if found, err := l.get(forkRow.key(), &fork); err != nil {
		return nil, err
	} else if found {
		l.fork = &fork
	}
	return l, nil
}

func (l *Ledger) createIfEmpty(first *trust.State) error {
	empty := true
	err := l.db.Scan([]byte("L"), kv.PrefixEnd([]byte("L")), func(_, _ []byte) bool {
		empty = false
		return false
	})
	if err != nil || !empty {
		return err
	}
	var w writer
	w.putHead(first, 0)
	w.put(noticesRow.key(), new(notices.List))
	w.put(keptOutRow.key(), nothing)
	return l.db.Write(&w.batch)
}

func (r reader) loadState(network trust.Hash, v *trust.Verifier) (*trust.State, error) {
	var (
		head  trust.Checkpoint
		proof []trust.Checkpoint
		pages [][]byte
	)
	found, headErr := r.get(headRow.key(), &head)
	epochsErr := r.scan(epochRows.key(), func(key, row []byte) error {
		proof = append(proof, trust.Checkpoint{})
		return decode(key, bytes.Clone(row), &proof[len(proof)-1])
	})
	pagesErr := r.scan(pageRows.key(), func(key, row []byte) error {
		pages = append(pages, nil)
		return decode(key, bytes.Clone(row), pageBytes(&pages[len(pages)-1]))
	})
	if err := errors.Join(headErr, epochsErr, pagesErr); err != nil {
		return nil, err
	}
	if !found || len(proof) == 0 || proof[0].Header.Height > 0 || proof[len(proof)-1].EpochAfter() != head.EpochAfter() {
		return nil, damaged("the head or one of its epochs is missing")
	}
	if stored := proof[0].Header.Hash(); stored != network {
		return nil, fmt.Errorf("the stored log %w: %s, not %s", trust.ErrWrongNetwork, stored, network)
	}
	if proof[len(proof)-1].Header != head.Header {
		proof = append(proof, head)
	}
	state, err := trust.Assemble(v, network, proof, pages, nil)
	if err != nil {
		return nil, damaged("%v", err)
	}
	return state, nil
}

func (l *Ledger) checkLastBlock() error {
	want := l.State().Head()
	got, err := l.HeadAt(want.Height)
	if err == nil && got != want {
		return damaged("block %d is not the head", want.Height)
	}
	return err
}
