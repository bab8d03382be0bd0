package kv

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshlock/internal/edge/disk"
)

// syncedFile says how much of the last write-ahead log was synced, which the log cannot say of its own end.
// It is written after each sync and is not synced itself, so a power cut may set it back, and never ahead.
const syncedFile = "synced"

// A progress is what that file holds.
type progress struct {
	Log, Bytes uint64
	// Birth is the file's own.
	Birth int64
}

func checksummed(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// verified returns the size bytes that data begins with, if their checksum follows.
func verified(data []byte, size int) ([]byte, bool) {
	if size > len(data)-crc32.Size || binary.LittleEndian.Uint32(data[size:]) != crc32.ChecksumIEEE(data[:size]) {
		return nil, false
	}
	return data[:size], true
}

// progressIn is zero if the file is missing or damaged.
func progressIn(dir string) (p progress) {
	data, _ := disk.ReadStart(filepath.Join(dir, syncedFile), int64(binary.Size(p)+crc32.Size))
	if data, sound := verified(data, binary.Size(p)); sound {
		_, _ = binary.Decode(data, binary.LittleEndian, &p) // it has the size
	}
	return p
}

// IsCopy reports whether the closed store in dir is known to have been copied, file by file, since it was last open.
func IsCopy(dir string) bool {
	return disk.IsCopy(filepath.Join(dir, syncedFile), progressIn(dir).Birth)
}

// Unmarked reports whether dir has a store without a syncedFile, as releases up to 0.7.0 left it. Nothing tells such a store from its copy.
func Unmarked(dir string) bool {
	_, noStore := os.Stat(filepath.Join(dir, "LOCK"))
	_, noMark := os.Stat(filepath.Join(dir, syncedFile))
	return noStore == nil && errors.Is(noMark, fs.ErrNotExist)
}

// noting keeps the syncedFile of the store in dir.
type noting struct {
	vfs.FS
	dir string
}

func (n noting) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := n.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return n.follow(name, file)
}

func (n noting) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := n.FS.ReuseForWrite(old, name, category)
	if err != nil {
		return nil, err
	}
	return n.follow(name, file)
}

func (n noting) follow(name string, file vfs.File) (vfs.File, error) {
	base, path := n.PathBase(name), n.PathJoin(n.dir, syncedFile)
	if !strings.HasSuffix(base, ".log") || name != n.PathJoin(n.dir, base) {
		return file, nil
	}
	if err := n.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(err, file.Close())
	}
	note, err := n.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	log := &notedLog{file, note, progress{Log: numberIn(base), Birth: disk.Birth(path)}}
	if err := log.noteAfter(nil); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

// A notedLog is written and synced by one goroutine at a time.
type notedLog struct {
	vfs.File
	note vfs.File
	progress
}

func (l *notedLog) Write(p []byte) (int, error) {
	n, err := l.File.Write(p)
	l.Bytes += uint64(n)
	return n, err
}

func (l *notedLog) Sync() error     { return l.noteAfter(l.File.Sync()) }
func (l *notedLog) SyncData() error { return l.noteAfter(l.File.SyncData()) }
func (l *notedLog) Close() error    { return errors.Join(l.File.Close(), l.note.Close()) }

func (l *notedLog) noteAfter(err error) error {
	if err == nil {
		data, _ := binary.Append(nil, binary.LittleEndian, l.progress) // its size is fixed
		_, err = l.note.WriteAt(checksummed(data), 0)
	}
	return err
}
