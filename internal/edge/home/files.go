package home

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"meshlock/internal/edge/disk"
)

// maxFile bounds every key, card, genesis, token and proposal that is read whole.
const maxFile = 16 << 20

// A badFile is an error that is an [io/fs.ErrInvalid]: the file cannot be what it was given as.
type badFile struct{ error }

func (b badFile) Unwrap() []error { return []error{b.error, os.ErrInvalid} }

// ReadFile reads a file that should be small.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadAll(file, path)
}

// ReadAll reads an input that should be small. Errors call it by name.
func ReadAll(r io.Reader, name string) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(r, maxFile+1))
	if err == nil && len(data) > maxFile {
		return nil, badFile{fmt.Errorf("%s is larger than %d MiB", name, maxFile>>20)}
	}
	return data, err
}

// Text undoes what an editor or shell did to a file that begins with a byte-order mark.
func Text(data []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), data) // what it cannot decode, no parser takes
	return text
}

// WriteNew durably creates a file that only its owner can read. It fails with
// [io/fs.ErrExist] instead of overwriting one, and leaves nothing behind if it fails.
func WriteNew(path string, data []byte) error { return create(path, 0o600, writing(data)) }

// WritePublic is WriteNew for a file that anyone may read.
func WritePublic(path string, data []byte) error { return create(path, 0o644, writing(data)) }

func writing(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

func create(path string, mode os.FileMode, fill func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if err = errors.Join(fill(file), file.Sync(), file.Close()); err != nil {
		os.Remove(path)
		return err
	}
	return disk.Dir(filepath.Dir(path)).SyncDir()
}

// Replace durably sets the contents of a file that only its owner can read.
func Replace(path string, data []byte) error {
	return disk.Replace(disk.Dir(filepath.Dir(path)), filepath.Base(path), data)
}
