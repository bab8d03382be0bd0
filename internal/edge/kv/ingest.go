package kv

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meshlock/internal/core/parallel"
)

// Pebble writes an ordinary batch twice, to its write-ahead log and then to a table, and rewrites that table at each level.
// A large batch is written straight to tables, which pebble takes in with one atomic, synced change of its manifest.
// A table whose keys lie between no others, as new blocks do, goes to the last level and is never written again.

const (
	// ingestedTableBytes is the most rows that go in one table.
	ingestedTableBytes = 16 << 20
	// Keys whose first familyBytes differ go in different tables, so that rows which change do not drag others into compactions.
	familyBytes = 2
	// incomingPrefix starts the name of a table that pebble has yet to take in.
	incomingPrefix = "incoming-"
)

// ingestBytes is the size from which a batch is written as tables. Tests lower it.
var ingestBytes = memtableBytes

// asTables divides a batch among tables. It returns none unless the batch is large and its keys rise, as a Writer's do.
func asTables(changes []change) (tables [][]change) {
	first, size, total := 0, 0, 0
	for i, c := range changes {
		if i > 0 && bytes.Compare(changes[i-1].key, c.key) >= 0 {
			return nil
		}
		if i > 0 && (size >= ingestedTableBytes || !bytes.Equal(familyOf(c.key), familyOf(changes[first].key))) {
			tables, first, size = append(tables, changes[first:i]), i, 0
		}
		size, total = size+c.size(), total+c.size()
	}
	if total < ingestBytes {
		return nil
	}
	return append(tables, changes[first:])
}

func familyOf(key []byte) []byte { return key[:min(len(key), familyBytes)] }

func (d *Disk) ingest(db *pebble.DB, tables [][]change) error {
	d.ingesting.Lock()
	defer d.ingesting.Unlock()
	paths := make([]string, len(tables))
	options := d.options.MakeWriterOptions(0, db.TableFormat())
	err := parallel.Each(len(tables), runtime.GOMAXPROCS(0)/2, func(i int) error {
		paths[i] = d.fuse.PathJoin(d.dir, incomingPrefix+strconv.Itoa(i))
		return writeTable(d.fuse, paths[i], options, tables[i])
	})
	if err := d.fuse.check(err); err != nil {
		return err
	}
	return db.Ingest(context.Background(), paths)
}

// writeTable leaves the table synced.
func writeTable(files vfs.FS, path string, options sstable.WriterOptions, changes []change) error {
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	for i := 0; i < len(changes) && err == nil; i++ {
		if c := changes[i]; c.deleted {
			err = table.Delete(c.key)
		} else {
			err = table.Set(c.key, c.value)
		}
	}
	return errors.Join(err, table.Close())
}

// removeIncoming deletes the tables that a crash or a failure has left. Pebble has its own link to any that it took in.
func removeIncoming(files vfs.FS, dir string) (err error) {
	names, _ := files.List(dir) // opening the store reports that failure
	for _, name := range names {
		number, incoming := strings.CutPrefix(name, incomingPrefix)
		if _, notANumber := strconv.Atoi(number); incoming && notANumber == nil {
			err = errors.Join(err, files.Remove(files.PathJoin(dir, name)))
		}
	}
	return err
}
