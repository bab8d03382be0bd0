package home

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// A Backup is open, and can be unpacked once. Its file may be a pipe.
type Backup struct {
	// Card is that of the node that it was made of.
	Card Card
	file *os.File
	size int64
	// begun is what has been read of a pipe to find the card.
	begun bytes.Buffer
}

// OpenBackup reads a backup as far as its card.
func OpenBackup(path string) (*Backup, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	b := &Backup{file: file}
	if err := b.findCard(); err != nil {
		file.Close()
		return nil, err
	}
	return b, nil
}

// Path returns the name that it was opened by.
func (b *Backup) Path() string { return b.file.Name() }

// Close also ends an Unpack that waits for a pipe.
func (b *Backup) Close() { b.file.Close() }

func (b *Backup) findCard() error {
	info, err := b.file.Stat()
	if err != nil {
		return err
	}
	start := io.TeeReader(io.LimitReader(b.file, maxFile), &b.begun)
	if info.Mode().IsRegular() {
		b.size, start = info.Size(), io.NewSectionReader(b.file, 0, info.Size())
	}
	err = b.each(start, func(name string, content io.Reader) (bool, error) {
		if name != cardFile {
			return true, nil
		}
		data, err := ReadAll(content, cardFile)
		if err != nil {
			return false, err
		}
		cards, err := ParseCards(data)
		if err == nil {
			b.Card = cards[0]
		}
		return false, err
	})
	if err == nil && b.Card.Role == "" {
		err = fmt.Errorf("%s is not a whole meshlock backup: it holds no card", b.Path())
	}
	return err
}

// Unpack fills an empty directory from a backup.
func (d Dir) Unpack(b *Backup) error {
	return b.each(io.MultiReader(&b.begun, b.file), func(name string, content io.Reader) (bool, error) {
		if err := os.MkdirAll(filepath.Dir(d.Path(name)), 0o700); err != nil {
			return false, err
		}
		return true, create(d.Path(name), 0o600, copying(content))
	})
}

// each visits a backup's files, until visit returns false or an error.
func (b *Backup) each(from io.Reader, visit func(name string, content io.Reader) (bool, error)) error {
	err := unpack(from, b.size, visit)
	if _, system := errors.AsType[syscall.Errno](err); err != nil && !system {
		return fmt.Errorf("%s is not a whole meshlock backup: %w", b.Path(), err)
	}
	return err
}

// A store is mostly keys and signatures, which do not shrink. These keep a small file from filling the disk.
const (
	maxExpansion = 50
	// maxPadding is for the store's preallocated files, and each file counts as at least minFile.
	maxPadding = 512 << 20
	minFile    = 64 << 10
)

// unpack takes what has been read for the size, if that is more: a pipe has none.
func unpack(file io.Reader, size int64, visit func(string, io.Reader) (bool, error)) error {
	unread, unpacked := &io.LimitedReader{R: file, N: math.MaxInt64}, int64(0)
	packed, err := gzip.NewReader(unread)
	if err != nil {
		return err
	}
	r := tar.NewReader(packed)
	for {
		header, err := r.Next()
		if errors.Is(err, io.EOF) {
			_, err = io.Copy(io.Discard, packed) // reaches the checksum
			return err
		} else if err != nil {
			return err
		}
		base := strings.TrimPrefix(header.Name, dataFolder+"/")
		if header.Typeflag != tar.TypeReg || !fs.ValidPath(base) || strings.Contains(base, "/") || header.Name == dataFolder {
			return fmt.Errorf("it holds %q", header.Name)
		}
		if room := maxExpansion*max(size, math.MaxInt64-unread.N) + maxPadding - unpacked; max(header.Size, minFile) > room {
			return errors.New("it unpacks to far more than its size")
		}
		unpacked += max(header.Size, minFile)
		if more, err := visit(header.Name, r); err != nil || !more {
			return err
		}
	}
}
