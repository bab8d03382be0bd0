package ledger

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// Every update is found by its hash, and most give up a node key by which its machine must still be found. Whole hashes and keys
// would make those indexes a quarter of the store. So a short index has only their starts, each with the height of a block,
// and that block confirms a match. The plain format's indexes are read too.

// indexedBytes is how much of a hash or key a short index has.
const indexedBytes = 8

func (t table) shortKey(whole *[32]byte, height uint64) []byte {
	key := make([]byte, 0, len(t.key())+indexedBytes+binary.MaxVarintLen32)
	return binary.AppendUvarint(append(append(key, t.key()...), whole[:indexedBytes]...), height)
}

// entriesUnder visits the entries of each block that a short index names under the start of a hash or key.
func (l *Ledger) entriesUnder(t table, start []byte, visit func(height uint64, e *trust.Entry)) error {
	var heights []uint64
	from := t.key(start[:min(len(start), indexedBytes)]...)
	err := l.scanTo(from, kv.PrefixEnd(from), func(key, row []byte) error {
		err := decode(key, row, nothing)
		if err == nil {
			height, _ := binary.Uvarint(key[len(t.key())+indexedBytes:])
			heights = append(heights, height)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, height := range heights {
		if height > l.State().Height() {
			continue // it is being appended
		}
		block, err := l.Decoded(height)
		if err != nil {
			return err
		}
		for i := range block.Entries {
			visit(height, &block.Entries[i])
		}
	}
	return nil
}

func (w *writer) indexUpdate(hash trust.Hash, height uint64) {
	if w.format == plainFormat {
		w.put(updateRows.key(hash[:]...), number(&height))
	} else {
		w.put(shortUpdateRows.shortKey((*[32]byte)(&hash), height), nothing)
	}
}

// HeightOf returns the height of the last block that holds an update, or 0.
func (l *Ledger) HeightOf(update trust.Hash) (found uint64, err error) {
	err = l.entriesUnder(shortUpdateRows, update[:], func(height uint64, e *trust.Entry) {
		if height > found && e.Update.Hash() == update {
			found = height
		}
	})
	if err == nil && found == 0 {
		_, err = l.get(updateRows.key(update[:]...), number(&found))
	}
	return found, err
}

func (w *writer) indexOldKey(old *trust.Credential, height uint64) {
	if w.format == plainFormat {
		w.put(oldKeyRow(old), &old.Identity)
	} else {
		w.put(shortOldKeyRows.shortKey((*[32]byte)(&old.NodeKey), height), nothing)
	}
}

// gaveUpKey returns the identities of the machines that have given up a node key which starts with some lower-case hexadecimal digits.
// It may repeat one. Any goroutine may call it.
func (l *Ledger) gaveUpKey(digits string) ([]trust.PublicKey, error) {
	identities, err := l.identitiesUnder(oldKeyRows, digits)
	if err != nil {
		return nil, err
	}
	start, _ := hex.DecodeString(digits[:len(digits)/2*2]) // they were just read
	err = l.entriesUnder(shortOldKeyRows, start, func(_ uint64, e *trust.Entry) {
		givesUp := slices.Contains([]trust.Kind{trust.KindRotate, trust.KindLeave}, e.Update.Kind) || e.Update.Revokes()
		for _, o := range e.Outcomes {
			if givesUp && o.Refusal == 0 && o.Old != nil && !o.Old.StandsIn() && startsWith(o.Old.NodeKey[:], start, digits) {
				identities = append(identities, o.Old.Identity)
			}
		}
	})
	return identities, err
}

// identitiesUnder returns the values of a table's rows whose keys start with some lower-case hexadecimal digits.
func (l *Ledger) identitiesUnder(t table, digits string) (identities []trust.PublicKey, _ error) {
	start, err := hex.DecodeString(digits[:len(digits)/2*2])
	if err != nil {
		return nil, err
	}
	from := t.key(start...)
	err = l.scanTo(from, kv.PrefixEnd(from), func(key, row []byte) error {
		var identity trust.PublicKey
		err := decode(key, row, &identity)
		if startsWith(key[len(t.key()):], start, digits) {
			identities = append(identities, identity)
		}
		return err
	})
	return identities, err
}

// startsWith takes some digits, and the whole bytes that they begin with.
func startsWith(key, start []byte, digits string) bool {
	return bytes.HasPrefix(key, start) && strings.HasPrefix(hex.EncodeToString(key), digits)
}
