package ledger

import (
	"bytes"
	"errors"
	"testing"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
)

func TestVerifyFindsAnyRowThatIsSpoiledAndAnyBlockThatIsMissingOrReplaced(t *testing.T) {
	n, db := history(1, 20), kvtest.NewMemory()
	l := open(t, db, n)
	next, applied, err := l.State().Replay(n.Verifier, n.Blocks)
	if err := errors.Join(err, l.Append(next, applied), l.Verify(n.Verifier)); err != nil {
		t.Fatal(err)
	}
	finds := func(what string, key, row []byte, harm func(*writer)) {
		var w, undo writer
		harm(&w)
		trusttest.Must(0, db.Write(&w.batch))
		if err := l.Verify(n.Verifier); !errors.Is(err, ErrDamaged) {
			t.Errorf("row %x %s: %v", key, what, err)
		}
		undo.batch.Set(key, row)
		trusttest.Must(0, db.Write(&undo.batch))
	}
	trusttest.Must(0, db.Clone().Scan(nil, nil, func(key, row []byte) bool {
		key, row = bytes.Clone(key), bytes.Clone(row)
		finds("is spoiled", key, row, func(w *writer) { w.batch.Set(key, append([]byte{row[0] ^ 1}, row[1:]...)) })
		return true
	}))
	for _, block := range n.Blocks {
		key := blockRows.at(block.Header.Height)
		row := trusttest.Must(db.Get(key))
		finds("is missing", key, row, func(w *writer) { w.batch.Delete(key) })
		redated, emptied := block, block
		redated.Header.Time++
		emptied.Body = nil
		finds("has another header", key, row, func(w *writer) { w.put(key, &redated) })
		finds("has another body", key, row, func(w *writer) { w.put(key, &emptied) })
	}
}
