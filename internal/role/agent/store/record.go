package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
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
	kindExclusions // at the start of a Reserve's file
	kindFront      // the only record of FrontFile
	kindFill
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type record struct {
	kind   recordKind
	height uint64
	body   []byte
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
// is unreadable. The record has no body unless it is whole.
func unframe(data []byte) (r record, size int, whole bool) {
	if len(data) < headerSize || string(data[:4]) != magic ||
		binary.BigEndian.Uint32(data[21:]) != crc32.Checksum(data[:21], castagnoli) {
		return record{}, 0, false
	}
	r = record{kind: recordKind(data[4]), height: binary.BigEndian.Uint64(data[5:])}
	size = headerSize + int(binary.BigEndian.Uint32(data[13:]))
	if size > len(data) {
		return r, len(data), false
	}
	if binary.BigEndian.Uint32(data[17:]) != crc32.Checksum(data[headerSize:size], castagnoli) {
		return r, size, false
	}
	r.body = data[headerSize:size:size]
	return r, size, true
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
	for at := 0; at < len(data); {
		r, size, whole := unframe(data[at:])
		if size == 0 {
			skip := bytes.Index(data[at+1:], []byte(magic))
			if skip < 0 {
				break
			}
			at += 1 + skip
			continue
		}
		if whole && at == s.size {
			s.records, s.size = append(s.records, r), at+size
		}
		if at += size; whole || at < len(data) || r.kind == kindSnapshot {
			s.reached = max(s.reached, r.height)
		}
	}
	return s
}
