package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"path/filepath"
	"strings"

	"meshlock/internal/edge/disk"
)

// A log is a series of chunks. The header of each has a checksum, a length, a kind and the log's number, and
// for the later kinds an offset. The first two kinds of each four begin a record.
const (
	firstHeaderKind, firstLongHeaderKind = 5, 9
	shortHeaderBytes, longHeaderBytes    = 11, 19
	// checksumDelta is what pebble adds to a rotated CRC-32C.
	checksumDelta = 0xa282ead8
)

// CheckWriteAheadLog fails if the last log of the closed store in dir has lost a write that was synced. Pebble takes
// a damaged record for a write that was cut short, and drops all that follows. It checks the earlier logs itself.
func CheckWriteAheadLog(dir string) error {
	names, err := Files(dir)
	var last string
	for _, name := range names {
		if strings.HasSuffix(name, ".log") && numberIn(name) > numberIn(last) {
			last = name
		}
	}
	synced := progressIn(dir)
	if err == nil && synced.Bytes > 0 && synced.Log > numberIn(last) {
		return fmt.Errorf("%s: %w: write-ahead log %d is missing", dir, errUnreadable, synced.Log)
	} else if err != nil || last == "" {
		return err
	}
	path := filepath.Join(dir, last)
	data, err := disk.ReadStart(path, max(2*memtableBytes, int64(synced.Bytes)+logBlockBytes))
	if err != nil {
		return err
	}
	log := writeAheadLog{data, uint32(numberIn(last))}
	// Pebble reuses logs without clearing them, and an old record may hold the bytes of a closing mark, which has no checksum.
	// So the mark counts only in a store that does not say how much was synced, as 0.7.0 left it.
	end, noted := log.soundBytes(), synced.Log == numberIn(last)
	if log.hasRecordAfter(end) || !noted && log.hasClosingMarkAfter(end) {
		return fmt.Errorf("%s: %w: the record at byte %d cannot be read, and is not the last", path, errUnreadable, end)
	} else if noted && synced.Bytes > uint64(end+shortHeaderBytes) { // the mark of a clean close is no chunk
		return fmt.Errorf("%s: %w: %d bytes were synced, and %d can be read", path, errUnreadable, synced.Bytes, end)
	}
	return nil
}

type writeAheadLog struct {
	data   []byte
	number uint32
}

// chunk returns the size and kind of the sound chunk at an offset, or zeros.
func (l writeAheadLog) chunk(at int) (size int, kind byte) {
	rest := l.data[at:]
	if len(rest) < shortHeaderBytes || binary.LittleEndian.Uint32(rest[logNumberAt:]) != l.number {
		return 0, 0
	}
	size, kind = shortHeaderBytes+int(binary.LittleEndian.Uint16(rest[4:])), rest[logNumberAt-1]
	if kind >= firstLongHeaderKind {
		size += longHeaderBytes - shortHeaderBytes
	}
	if kind < firstHeaderKind || kind > lastHeaderKind || size > len(rest) {
		return 0, 0
	}
	sum := crc32.Checksum(rest[logNumberAt-1:size], crc32.MakeTable(crc32.Castagnoli))
	if bits.RotateLeft32(sum, -15)+checksumDelta != binary.LittleEndian.Uint32(rest) {
		return 0, 0
	}
	return size, kind
}

// soundBytes returns where the first chunk that is not sound begins. Zeros fill a block that has no room for a header.
func (l writeAheadLog) soundBytes() (at int) {
	for at < len(l.data) {
		size, _ := l.chunk(at)
		if left := logBlockBytes - at%logBlockBytes; size == 0 && left < longHeaderBytes && bytes.HasPrefix(l.data[at:], make([]byte, left)) {
			size = left
		} else if size == 0 {
			break
		}
		at += size
	}
	return at
}

// hasRecordAfter reports whether a sound record of this log begins after an offset.
func (l writeAheadLog) hasRecordAfter(end int) bool {
	for at := end + 1; at < len(l.data); at++ {
		if size, kind := l.chunk(at); size > 0 && (kind-firstHeaderKind)%4 < 2 {
			return true
		}
	}
	return false
}

// closingMark is what pebble writes on closing a log.
func (l writeAheadLog) closingMark() []byte {
	return binary.LittleEndian.AppendUint32([]byte{logNumberAt - 1: firstHeaderKind}, l.number+1)
}

func (l writeAheadLog) hasClosingMarkAfter(end int) bool {
	return end < len(l.data) && bytes.Contains(l.data[end+1:], l.closingMark())
}
