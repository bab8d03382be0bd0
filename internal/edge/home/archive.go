package home

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"meshlock/internal/edge/disk"
)

// A backup is a gzipped tar file with the layout of a directory. The checksum
// of gzip catches one that is cut short or damaged. It is not compressed, which would
// save 2% of a store and take most of the time.

// Archive writes a backup to a new file. The store comes from the folder named,
// which is a snapshot or, while nothing runs here, the directory itself.
func (d Dir) Archive(path, folder string, withKeys bool) error {
	names := []string{configFile, cardFile, genesisFile}
	if d.HasPermits() {
		names = append(names, permitsFile)
	}
	if withKeys {
		names = append(names, filepath.Base(d.KeysPath()))
	}
	store := Dir(d.Path(folder))
	entries, err := os.ReadDir(store.Data())
	if err != nil {
		return err
	}
	return create(path, 0o600, func(file io.Writer) error {
		packed, _ := gzip.NewWriterLevel(file, gzip.NoCompression) // fails only for a bad level
		w := tar.NewWriter(packed)
		for _, name := range names {
			if err := d.pack(w, name); err != nil {
				return err
			}
		}
		for _, entry := range entries {
			if err := store.pack(w, dataFolder+"/"+entry.Name()); err != nil {
				return err
			}
		}
		return errors.Join(w.Close(), packed.Close())
	})
}

func (d Dir) pack(w *tar.Writer, name string) error {
	file, err := os.Open(d.Path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.IsDir() {
		return err
	}
	if err := w.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: info.Size(), ModTime: info.ModTime()}); err != nil {
		return err
	}
	_, err = io.CopyN(w, file, info.Size())
	return err
}

// Unpack fills an empty directory from a backup.
func (d Dir) Unpack(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Mkdir(d.Data(), 0o700); err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := d.unpack(file, info.Size()); err != nil {
		return fmt.Errorf("%s is not a whole meshlock backup: %w", path, err)
	}
	return nil
}

// A store is mostly keys and signatures, which do not shrink. These keep a small file from filling the disk.
const (
	maxExpansion = 50
	// maxPadding is for the store's preallocated files, and each file counts as at least minFile.
	maxPadding = 512 << 20
	minFile    = 64 << 10
)

func (d Dir) unpack(file io.Reader, size int64) error {
	room := maxExpansion*size + maxPadding
	packed, err := gzip.NewReader(file)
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
		if header.Typeflag != tar.TypeReg || !fs.ValidPath(base) || strings.Contains(base, "/") {
			return fmt.Errorf("it holds %q", header.Name)
		}
		if room -= max(header.Size, minFile); room < 0 {
			return errors.New("it unpacks to far more than its size")
		}
		err = create(d.Path(header.Name), 0o600, func(w io.Writer) error {
			_, err := io.Copy(w, r)
			return err
		})
		if err != nil {
			return err
		}
	}
}

// HasKeys reports whether the directory holds private keys.
func (d Dir) HasKeys() bool { return exists(d.KeysPath()) }

// HasPermits reports whether the directory holds a file of permits.
func (d Dir) HasPermits() bool { return exists(d.Permits()) }

// Adopt takes the store of an unpacked backup that lies inside the directory.
// A directory without keys also takes the backup's keys and settings. The old
// store, if there is one, is moved into aside.
func (d Dir) Adopt(backup Dir, aside string, withPermits bool) error {
	if card, _ := backup.Card(); card.Role == Signer {
		past := d.Past()
		past.Height, past.Restored = max(past.Height, 1), true
		if err := d.SavePast(past); err != nil {
			return err
		}
	}
	if exists(d.Data()) {
		if err := os.Rename(d.Data(), d.Path(aside)); err != nil {
			return err
		}
	}
	names := []string{genesisFile, dataFolder}
	if withPermits {
		names = append(names, permitsFile)
	}
	if !d.HasKeys() {
		names = append(names, configFile, cardFile, filepath.Base(backup.KeysPath()))
	}
	for _, name := range names {
		if err := os.Rename(backup.Path(name), d.Path(name)); err != nil {
			return err
		}
	}
	return disk.Dir(d).SyncDir()
}
