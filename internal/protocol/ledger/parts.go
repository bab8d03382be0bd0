package ledger

import (
	"runtime"
	"slices"

	"meshlock/internal/core/parallel"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// The tables with a row for each machine are read in parts, side by side. A small
// ledger is read one part after another, so a simulation meets its faults in one order.

const (
	mostParts = 16
	// A table gets one core in coreShare, which leaves the role its share.
	coreShare = 4
)

// partRows is the size at which a table is split. Tests lower it.
var partRows uint64 = 8192

func partsFor(rows uint64) uint64 { return min(rows/partRows+1, mostParts) }

// bounds splits a table evenly. Part i runs from bound i up to the next.
func (t table) bounds(rows uint64, at func(part, parts uint64) []byte) [][]byte {
	bounds, parts := [][]byte{t.key()}, partsFor(rows)
	for part := uint64(1); part < parts; part++ {
		bounds = append(bounds, at(part, parts))
	}
	return append(bounds, kv.PrefixEnd(t.key()))
}

func slotBounds(head *trust.State) [][]byte {
	return credentialRows.bounds(uint64(head.Summary.Machines), func(part, parts uint64) []byte {
		return credentialRows.at(uint64(head.Summary.Slots) * part / parts)
	})
}

func formerBounds(head *trust.State) [][]byte {
	return formerRows.bounds(head.Summary.Admissions-uint64(head.Summary.Machines), func(part, parts uint64) []byte {
		return formerRows.key(byte(256 * part / parts))
	})
}

// gather returns what visit makes of a table's rows, in their order.
func gather[T any](r reader, bounds [][]byte, visit func(found *[]T, key, row []byte) error) ([]T, error) {
	parts := make([][]T, len(bounds)-1)
	err := parallel.Each(len(parts), runtime.GOMAXPROCS(0)/coreShare, func(i int) error {
		var found []T
		err := r.scanTo(bounds[i], bounds[i+1], func(key, row []byte) error { return visit(&found, key, row) })
		parts[i] = found
		return err
	})
	return slices.Concat(parts...), err
}
