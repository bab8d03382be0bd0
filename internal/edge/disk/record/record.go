package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"

	"meshlock/internal/edge/disk"
)

// Every file is a run of records:
//
//	magic 4 | kind 1 | height 8 | body length 4 | body CRC 4 | header CRC 4 | body
//
// Numbers are big-endian, and the CRC is CRC-32C. The header has a checksum of
// its own so that a damaged file still tells how high the machine had been.
const (
	magic      = "mlk1"
	headerSize = 25
)

type recordKind byte

const (
	kindSnapshot recordKind = 1 + iota
	kindBlocks
	kindValue // the only record of a small file
	kindJump
	kindHeight     // the only record of HeightFile
	kindExclusions // in a reserve of 0.6.0
	kindFront      // in its front
	_              // in its fill
	kindBase       // in the journal, whose records have a number in place of a height
	kindAdded
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type record struct {
	kind   recordKind
	height uint64
	body   []byte
	size   int
	whole  bool
}

// frame returns a record's header, followed by the pieces of its body.
func frame(kind recordKind, height uint64, body ...[]byte) (pieces [][]byte, size int) {
	var sum uint32
	for _, piece := range body {
		sum, size = crc32.Update(sum, castagnoli, piece), size+len(piece)
	}
	header := append(append(make([]byte, 0, headerSize), magic...), byte(kind))
	header = binary.BigEndian.AppendUint64(header, height)
	header = binary.BigEndian.AppendUint32(header, uint32(size))
	header = binary.BigEndian.AppendUint32(header, sum)
	header = binary.BigEndian.AppendUint32(header, crc32.Checksum(header, castagnoli))
	return append([][]byte{header}, body...), headerSize + size
}

// unframe reads the record at the start of data. Its size is 0 if the header
// is unreadable. It has no body unless it is whole.
func unframe(data []byte) record {
	if len(data) < headerSize || string(data[:4]) != magic ||
		binary.BigEndian.Uint32(data[21:]) != crc32.Checksum(data[:21], castagnoli) {
		return record{}
	}
	r := record{kind: recordKind(data[4]), height: binary.BigEndian.Uint64(data[5:]), size: headerSize + int(binary.BigEndian.Uint32(data[13:]))}
	if r.whole = r.size <= len(data) && binary.BigEndian.Uint32(data[17:]) == crc32.Checksum(data[headerSize:r.size], castagnoli); r.whole {
		r.body = data[headerSize:r.size:r.size]
	}
	return r
}

// recordsIn yields each record whose header is readable, with its offset.
func recordsIn(data []byte) iter.Seq2[int, record] {
	return func(yield func(int, record) bool) {
		for at := 0; at < len(data); {
			if r := unframe(data[at:]); r.size > 0 {
				if !yield(at, r) {
					return
				}
				at += r.size
			} else if skip := bytes.Index(data[at+1:], []byte(magic)); skip >= 0 {
				at += 1 + skip
			} else {
				return
			}
		}
	}
}

// A scan is what a file still holds.
type scan struct {
	records []record // the unbroken run at the start
	size    int      // of those records
	// reached is the greatest height that the file proves was once durable.
	// Each record is synced before the next is written, so only the last can
	// be unfinished; and a snapshot is synced before it gets its name.
	reached uint64
}

func scanRecords(data []byte) (s scan) {
	for at, r := range recordsIn(data) {
		if r.whole && at == s.size {
			s.records, s.size = append(s.records, r), at+r.size
		}
		if r.whole || at+r.size < len(data) || r.kind == kindSnapshot {
			s.reached = max(s.reached, r.height)
		}
	}
	return s
}

// confirm makes the records that were read durable, for their writer may have died before its sync. If that
// failed, a second would cover nothing, so an appended last record is written again unless a note vouches for it.
func (s scan) confirm(d disk.Disk, name string, data []byte, noted bool) error {
	if len(s.records) <= 1 || noted {
		return errors.Join(d.Sync(name), d.SyncDir())
	}
	file, err := d.Open(name)
	if err != nil {
		return err
	}
	at := s.size - s.records[len(s.records)-1].size
	return errors.Join(disk.Put(file, at, data[at:s.size]), file.Close(), d.SyncDir())
}
