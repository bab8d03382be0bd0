package ledger

import (
	"bytes"
	"errors"
	"fmt"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// Open loads and verifies the ledger in db, or starts one at the genesis if db
// holds none.
func Open(db kv.Store, genesis trust.Checkpoint, v *trust.Verifier) (*Ledger, error) {
	first, err := trust.Begin(genesis.Header.Hash(), genesis, nil)
	if err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	l := &Ledger{db: db}
	if err := l.createIfEmpty(first); err != nil {
		return nil, err
	}
	state, err := l.loadState(first.Network, v)
	if err != nil {
		return nil, err
	}
	l.state.Store(state)
	if err := l.checkLastBlock(); err != nil {
		return nil, err
	}
	if err := l.loadDirectory(); err != nil {
		return nil, err
	}
	if found, err := l.get(noticesRow.key(), noticeList(&l.notices)); err != nil {
		return nil, err
	} else if !found {
		return nil, damaged("the notices are missing")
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
	w.put(noticesRow.key(), noticeList(&l.notices))
	return l.db.Write(&w.batch)
}

func (l *Ledger) loadState(network trust.Hash, v *trust.Verifier) (*trust.State, error) {
	var (
		head  trust.Checkpoint
		proof []trust.Checkpoint
		pages [][]byte
	)
	found, headErr := l.get(headRow.key(), &head)
	epochsErr := l.scan(epochRows.key(), func(key, row []byte) error {
		proof = append(proof, trust.Checkpoint{})
		return decode(key, bytes.Clone(row), &proof[len(proof)-1])
	})
	pagesErr := l.scan(pageRows.key(), func(key, row []byte) error {
		pages = append(pages, nil)
		return decode(key, bytes.Clone(row), pageBytes(&pages[len(pages)-1]))
	})
	if err := errors.Join(headErr, epochsErr, pagesErr); err != nil {
		return nil, err
	}
	if !found || len(proof) != int(head.Summary.Authority.Epoch)+1 {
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

func (l *Ledger) loadDirectory() error {
	l.directory = trust.NewDirectory(l.State(), func(head trust.Head) bool {
		stored, err := l.HeadAt(head.Height)
		return err == nil && stored == head
	})
	credentialsErr := l.scan(credentialRows.key(), func(key, row []byte) error {
		k := new(trust.Credential)
		if err := decode(key, row, k); err != nil {
			return err
		}
		l.directory.LoadCredential(k)
		return nil
	})
	formerErr := l.scanFormer(func(m Machine) { l.directory.LoadFormer(m.Identity) })
	if err := errors.Join(credentialsErr, formerErr, l.loadTokens()); err != nil {
		return err
	}
	if err := l.directory.Check(l.State()); err != nil {
		return damaged("%v", err)
	}
	return nil
}

func (l *Ledger) loadTokens() error {
	scanErr := l.scan(tokenRows.key(), func(key, row []byte) error {
		var use trust.TokenUse
		if err := decode(key, row, &use); err != nil {
			return err
		}
		l.directory.LoadToken(trust.PublicKey(key[2:]), use)
		l.tokens++
		return nil
	})
	var written uint64
	_, countErr := l.get(countRow.key(), number(&written))
	if err := errors.Join(scanErr, countErr); err != nil || l.tokens >= written {
		return err
	}
	return damaged("%d of %d tokens are missing", written-l.tokens, written)
}
