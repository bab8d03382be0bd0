package kv

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Files lists the files that make up the store in dir. There are none if it has never been opened.
func Files(dir string) ([]string, error) {
	names, strays, err := listStrays(vfs.Default, dir)
	return slices.DeleteFunc(names, func(name string) bool {
		return name == "LOCK" || !lookalike.MatchString(name) || slices.Contains(strays, name)
	}), err
}

// Inspect checks every byte of the tables of the store in dir, and shows read its rows. It changes
// no file and creates no store: what read writes stays in memory. Nothing else may have the store open.
func Inspect(dir string, read func(Map) error) error {
	names, err := Files(dir)
	if err != nil {
		return err
	}
	files := still{vfs.Default, names}
	d, options, err := open(files, dir, true)
	if err != nil {
		return err
	}
	defer d.Close()
	levels, err := d.db.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		path := files.PathJoin(dir, table.BackingSSTNum.String()+".sst")
		if err := checkTable(path, options); err != nil {
			return fmt.Errorf("%s: %w", path, blame(err))
		}
	}
	return read(NewWriter(idle{}, d))
}

// checkTable reads the filters and indexes too, which a scan of the rows passes over.
func checkTable(path string, options *pebble.Options) error {
	file, err := vfs.Default.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}

// still shows pebble only a store's own files, and takes no lock, since that would write one.
type still struct {
	vfs.FS
	names []string
}

func (s still) List(string) ([]string, error) { return slices.Clone(s.names), nil }

func (still) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// idle is a Loop that runs nothing, so its Writer's changes never reach the store.
type idle struct{}

func (idle) Uptime() time.Duration { return 0 }
func (idle) Post(func())           {}
func (idle) Beside(_, _ func())    {}
func (idle) Fail(error)            {}
