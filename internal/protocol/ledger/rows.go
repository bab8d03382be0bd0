package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate/notes"
)

// A table is the second byte of a key, after 'L'. Numbers in keys are eight
// bytes, big-endian. A value is an encoding, then a CRC-32C of key and encoding.
type table byte

const (
	headRow    table = 'h' // the head's checkpoint
	noticesRow table = 'n' // the notices of 0.5.0, emptied once they are denials
	datedRow   table = 'd' // more of those, or missing
	deniedRow  table = 'N' // how many denial rows there are, or missing for none
	forkRow    table = 'x' // the evidence of a fork, if one was seen
	countRow   table = 'm' // how many token rows there are, which the head does not say
	vacatedRow table = 'U' // the height up to which the next three tables are complete; 'v' said that of two

	vacatedNameRows table = 'V' // by folded name: a machine that had it was revoked
	vacatedHostRows table = 'A' // by mesh address: the same
	renamedRows     table = 'a' // by folded name and identity: the height at which that machine took another name

	recordCountRow table = 'R' // how many record rows there are, or missing for none
	recordRows     table = 'r' // by number: a record, with its place in the log

	noteRows   table = 'w' // by identity, height and signer: a note of version 3 of the rules, without its machines
	askedRows  table = 'W' // by permit, signer, height and the row: an Asked
	reasonRows table = 'y' // by digest: a reason, with the first height that has it
	motiveRows table = 'Y' // by digest and height: the height of a statement that was sealed before that reason

	soughtRows    table = 'Q' // by identity: someone meant to revoke that machine, which had left
	keptOutRows   table = 'J' // by the start of an identity: the height of the latest request to keep that machine out
	keptOutRow    table = 'j' // those rows are complete, which they are not in a store of 0.10.0
	suspendedRows table = 'z' // by slot and height: the height of a suspension, or 0 for a resumption
	standInRows   table = 'Z' // by slot and height: the stand-in of a machine that a statement named there
	untaggedRows  table = 'T' // by height: the slots from which a stolen signer's removal took tags
	pastRows      table = 'F' // by identity and the height of its end: a Machine that has since been reinstated

	denialRows     table = 'D' // by ID: a denial
	arrivalRows    table = 'q' // by the same: its number in the order of arrival
	blockRows      table = 'b' // by height: the block, with its seal if that is held
	epochRows      table = 'e' // by epoch: the checkpoint that opened it
	historyRows    table = 'H' // by index: a node of the head's chain.History
	pageRows       table = 'p' // by index: a page of the roster
	credentialRows table = 'c' // by slot: the current credential
	formerRows     table = 'f' // by identity: a Machine that was revoked or left
	tokenRows      table = 't' // by token key: its use
	updateRows     table = 'u' // by update hash: the height that holds it
	oldKeyRows     table = 'k' // by node key that was given up, slot and height of admission: that machine's identity
	gapRows        table = 'g' // by its last height: a Gap
	landingRows    table = 's' // by the same: a snapshot of the state there
	earlierRows    table = 'o' // by slot: the credential last known of a machine that has a stand-in
	lastKnownRows  table = 'O' // by the identity of a stand-in that has gone: the credential last known of its machine
	stoodInRows    table = 'i' // by identity: that of the stand-in with which that machine went, or of what took that stand-in's place
)

func (t table) key(rest ...byte) []byte {
	return append(append(make([]byte, 0, 2+max(8, len(rest))), 'L', byte(t)), rest...)
}

func (t table) at(n uint64) []byte { return binary.BigEndian.AppendUint64(t.key(), n) }

func (t table) ofSlot(slot uint32, height uint64) []byte {
	return binary.BigEndian.AppendUint64(t.at(uint64(slot)), height)
}

// oldKeyRow names the machine too, or one that took the key later would erase this holder.
// Rows of older stores end with the node key.
func oldKeyRow(k *trust.Credential) []byte {
	key := binary.BigEndian.AppendUint64(oldKeyRows.key(k.NodeKey[:]...), uint64(k.Slot))
	return binary.BigEndian.AppendUint64(key, k.Admitted)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(key, encoding []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, encoding)
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// A writer gathers the rows of one write.
type writer struct {
	batch   kv.Batch
	scratch []byte
	// ended holds, by identity, the former rows that the batch changes, and nil for one that it deletes.
	ended map[trust.PublicKey]*Machine
	// reasons holds the digests of the reasons in the batch.
	reasons map[trust.Hash]bool
	// noted holds the machines of the notes in the batch.
	noted map[notes.Subject]bool
}

func (w *writer) put(key []byte, value codec.Value) {
	w.scratch = codec.Append(w.scratch[:0], value)
	w.scratch = binary.BigEndian.AppendUint32(w.scratch, checksum(key, w.scratch))
	w.batch.Set(key, bytes.Clone(w.scratch))
}

// clear deletes the rows that a table has in a store.
func (w *writer) clear(t table, stored reader) error {
	return stored.scan(t.key(), func(key, _ []byte) error {
		w.batch.Delete(bytes.Clone(key))
		return nil
	})
}

// checked returns a row's encoding, if its checksum is right.
func checked(key, row []byte) ([]byte, error) {
	end := len(row) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(row[end:]) != checksum(key, row[:end]) {
		return nil, damaged("row %x fails its checksum", key)
	}
	return row[:end], nil
}

// decode checks a row and fills into, whose byte strings then share row's memory.
func decode(key, row []byte, into codec.Value) error {
	encoding, err := checked(key, row)
	if err != nil {
		return err
	}
	if err := codec.Decode(encoding, into); err != nil {
		return damaged("row %x: %v", key, err)
	}
	return nil
}

// A reader reads the rows of a store, or of a view of it.
type reader struct{ rows kv.Reader }

// get reads one row, if it is there.
func (r reader) get(key []byte, into codec.Value) (found bool, err error) {
	row, err := r.rows.Get(key)
	if errors.Is(err, kv.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, decode(key, row, into)
}

// errStop ends a scan early without failing it.
var errStop = errors.New("stop")

// scan visits the rows of a table from a key on, until visit returns an error.
// The slices are valid only during the visit.
func (r reader) scan(from []byte, visit func(key, row []byte) error) error {
	return r.scanTo(from, kv.PrefixEnd(from[:2]), visit)
}

func (r reader) scanUnder(prefix []byte, visit func(key, row []byte) error) error {
	return r.scanTo(prefix, kv.PrefixEnd(prefix), visit)
}

func (r reader) scanTo(from, to []byte, visit func(key, row []byte) error) error {
	var failure error
	err := r.rows.Scan(from, to, func(key, row []byte) bool {
		failure = visit(key, row)
		return failure == nil
	})
	if errors.Is(failure, errStop) {
		failure = nil
	}
	return errors.Join(err, failure)
}

func number(n *uint64) codec.Func { return func(c *codec.Coder) { codec.Uint(c, n) } }
