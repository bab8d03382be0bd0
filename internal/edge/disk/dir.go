package disk

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// Dir is the path of a real directory. Only Open keeps a file open beyond its call. Nothing is written through a link.
type Dir string

// MakeDir creates a directory that only its owner can enter, unless it exists.
func MakeDir(path string) (Dir, error) {
	path = filepath.Clean(path)
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return Dir(path), nil
	}
	parent, err := MakeDir(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	return Dir(path), parent.SyncDir()
}

func (d Dir) path(name string) string { return filepath.Join(string(d), name) }

// maxFile is more than the heads of the largest roster take. Only damage makes a file longer.
const maxFile = 384 << 20

// Read implements Disk. It leaves out what lies beyond maxFile.
func (d Dir) Read(name string) ([]byte, error) { return ReadStart(d.path(name), maxFile) }

// ReadStart reads a file up to a limit, since damage can make one any size.
func ReadStart(path string, limit int64) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(info.Size(), limit))
	_, err = io.ReadFull(file, data)
	return data, err
}

// Write implements Disk.
func (d Dir) Write(name string, pieces ...[]byte) error {
	return d.write(name, os.O_CREATE|os.O_TRUNC, pieces)
}

// Append implements Disk.
func (d Dir) Append(name string, pieces ...[]byte) error { return d.write(name, os.O_APPEND, pieces) }

// Overwrite implements Disk.
func (d Dir) Overwrite(name string, pieces ...[]byte) error {
	return d.write(name, os.O_CREATE, pieces)
}

func (d Dir) write(name string, flags int, pieces [][]byte) error {
	file, err := os.OpenFile(d.path(name), os.O_WRONLY|syscall.O_NOFOLLOW|flags, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(writePieces(file, pieces), file.Close())
}

// writePieces makes one call for up to a MiB, and no copy of a whole roster.
func writePieces(file *os.File, pieces [][]byte) error {
	size := 1
	for _, piece := range pieces {
		size += len(piece)
	}
	buffered := bufio.NewWriterSize(file, min(size, 1<<20))
	for _, piece := range pieces {
		_, _ = buffered.Write(piece) // Flush returns any error
	}
	return buffered.Flush()
}

// Sync implements Disk.
func (d Dir) Sync(name string) error {
	file, err := os.Open(d.path(name))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Rename implements Disk.
func (d Dir) Rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

// Remove implements Disk.
func (d Dir) Remove(name string) error { return os.Remove(d.path(name)) }

// SyncDir implements Disk.
func (d Dir) SyncDir() error { return d.Sync(".") }

// Open implements Disk.
func (d Dir) Open(name string) (File, error) {
	file, err := os.OpenFile(d.path(name), os.O_WRONLY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	return realFile{file}, nil
}

type realFile struct{ *os.File }

func (f realFile) WriteAt(offset int, pieces ...[]byte) error {
	_, err := f.File.WriteAt(bytes.Join(pieces, nil), int64(offset))
	return err
}

// OpenShared opens or creates a file for writing, in a sticky folder that a service shares with root. Under fs.protected_regular
// Linux refuses even root a call that may create a file, if another user's file has that name. It follows no link.
func OpenShared(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NOFOLLOW, 0)
	if errors.Is(err, os.ErrNotExist) {
		return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	}
	return file, err
}
