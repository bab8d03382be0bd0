package kv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble's memory is two memtables, and a cache that gets what they leave of cacheBytes.
// The kernel caches the files too, so a small one does. A larger one would fill for
// hours, and the static build has it on Go's heap, where each byte costs two.
const (
	// cacheBytes leaves 512 KiB beside the two memtables of 4 MiB that small writes come to.
	cacheBytes = 8<<20 + 512<<10
	// memtableBytes is for bursts, whose writes replace each other's roster pages.
	memtableBytes = 16 << 20
	// Pebble doubles each memtable that fills, however slowly, so a quiet node would grow
	// for days. One that has taken trickleBytes in small writes is flushed before it fills.
	trickleBytes, smallWriteBytes = 3 << 19, 32 << 10
)

var (
	errClosed     = errors.New("storage is closed")
	errUnreadable = errors.New("its files are damaged")
)

// IsCorrupt reports whether an error blames what a Disk's files hold, so that
// it will not pass as a fault of the device or a lack of permission may.
func IsCorrupt(err error) bool { return errors.Is(err, errUnreadable) || pebble.IsCorruptionError(err) }

// Disk is a Store in a pebble directory.
type Disk struct {
	fuse *fuse
	mu   sync.RWMutex // Close takes it to write
	db   *pebble.DB   // nil once closed
	// trickled counts the bytes of small writes since they last caused a flush.
	trickled atomic.Int64
}

// Open opens the store in dir, and creates it if there is none.
func Open(dir string) (*Disk, error) { return OpenOn(vfs.Default, dir) }

// OpenOn is Open on any file system.
func OpenOn(fs vfs.FS, dir string) (*Disk, error) {
	if err := renameStrays(fs, dir); err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	d, _, err := open(fs, dir, false)
	return d, err
}

func open(fs vfs.FS, dir string, readOnly bool) (*Disk, *pebble.Options, error) {
	f := &fuse{FS: noting{fs, dir}}
	options := &pebble.Options{
		FS:                 f,
		ReadOnly:           readOnly,
		Logger:             fuseLogger{f},
		CacheSize:          cacheBytes,
		MemTableSize:       memtableBytes,
		FormatMajorVersion: pebble.FormatValueSeparation,
		EventListener: &pebble.EventListener{
			BackgroundError: f.blow,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { f.blow(info.Details) },
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // the other levels follow
	options.EnsureDefaults()
	db, err := pebble.Open(dir, options)
	if err == nil && f.failure() != nil {
		_ = db.Close() // the failure says more
	}
	if err := f.check(err); err != nil {
		return nil, nil, fmt.Errorf("open %s: %w", dir, blame(err))
	}
	return &Disk{fuse: f, db: db}, options, nil
}

// blame marks what is no fault of the system as damage. Pebble does not mark all of that: a table that is missing or cut short, for one.
func blame(err error) error {
	if errno, system := errors.AsType[syscall.Errno](err); !system || errno == syscall.ENOENT {
		return fmt.Errorf("%w: %w", errUnreadable, err)
	}
	return err
}

// OnFailure has failed called, from any goroutine, when the store fails. So a failure
// that a reader or a compaction meets need not wait for the owner's next write.
func (d *Disk) OnFailure(failed func(error)) {
	if d.fuse.failed.Store(&failed); d.fuse.failure() != nil {
		failed(d.fuse.failure())
	}
}

// use runs one call into pebble. Any error but a missing key fails the store.
func (d *Disk) use(call func(db *pebble.DB) error) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.db == nil {
		return errClosed
	}
	if err := d.fuse.failure(); err != nil {
		return err
	}
	return d.fuse.check(call(d.db))
}

// Get implements Store.
func (d *Disk) Get(key []byte) (value []byte, err error) {
	failure := d.use(func(db *pebble.DB) error {
		value, err = reader{db, d.fuse}.Get(key)
		return nil
	})
	return value, cmp.Or(failure, err)
}

// Scan implements Store.
func (d *Disk) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return d.use(func(db *pebble.DB) error { return reader{db, d.fuse}.Scan(from, to, visit) })
}

// View implements Store. Close waits for it.
func (d *Disk) View(read func(Reader) error) (err error) {
	failure := d.use(func(db *pebble.DB) error {
		snapshot := db.NewSnapshot()
		err = read(reader{snapshot, d.fuse})
		return snapshot.Close()
	})
	return cmp.Or(failure, err)
}

// A reader reads the store or a snapshot of it, while its Disk is in use.
type reader struct {
	rows pebble.Reader
	fuse *fuse
}

func (r reader) Get(key []byte) ([]byte, error) {
	shared, closer, err := r.rows.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, r.fuse.check(err)
	}
	value := bytes.Clone(shared)
	return value, r.fuse.check(closer.Close())
}

func (r reader) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if to != nil && bytes.Compare(from, to) >= 0 {
		return nil
	}
	rows, err := r.rows.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return r.fuse.check(err)
	}
	for ok := rows.First(); ok; ok = rows.Next() {
		var value []byte
		if value, err = rows.ValueAndErr(); err != nil || !visit(rows.Key(), value) {
			break
		}
	}
	return r.fuse.check(errors.Join(err, rows.Close()))
}

// Write implements Store.
func (d *Disk) Write(batch *Batch) error {
	return d.use(func(db *pebble.DB) error {
		b := db.NewBatch()
		for _, c := range batch.changes {
			var err error
			if c.deleted {
				err = b.Delete(c.key, nil)
			} else {
				err = b.Set(c.key, c.value, nil)
			}
			if err != nil {
				return err
			}
		}
		size := b.Len()
		if err := errors.Join(b.Commit(pebble.Sync), b.Close()); err != nil {
			return err
		}
		return d.flushTrickle(db, size)
	})
}

func (d *Disk) flushTrickle(db *pebble.DB, written int) error {
	if written > smallWriteBytes || d.trickled.Add(int64(written)) < trickleBytes {
		return nil
	}
	d.trickled.Store(0)
	_, err := db.AsyncFlush()
	return err
}

// Checkpoint makes a consistent copy of the store in dir, which must not
// exist. Open reads it. A failure to write the copy does not fail the store.
func (d *Disk) Checkpoint(dir string) error {
	var copyErr error
	err := d.use(func(db *pebble.DB) error {
		defer d.fuse.exempt(dir)()
		copyErr = db.Checkpoint(dir, pebble.WithFlushedWAL())
		return nil
	})
	if err := errors.Join(err, copyErr); err != nil {
		return fmt.Errorf("copy the store to %s: %w", dir, err)
	}
	return nil
}

// Close implements Store.
func (d *Disk) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.db == nil {
		return nil
	}
	db := d.db
	d.db = nil
	return d.fuse.check(db.Close())
}
