package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

// A fleet that joins on a token for each machine records millions of them, and each takes 400 bytes of a directory. So the ledger
// archives the batches that expired long ago: they stay in their rows, and each token keeps 8 bytes of memory that say which row has it.
// The directory still answers for an archived token, from the disk. A question about any other token reads no disk.
//
// The coordinator's date decides what is archived. That changes no answer, and RecordsSince undoes it if a signer's clock disagrees.

const (
	// ArchivedAfter is how long after its last token has expired a batch may be archived.
	ArchivedAfter = 32 * 24 * time.Hour
	// An entry of the archive ends with a record's number in numberBits, and starts with a hash of a token's key.
	numberBits = 28
)

// leastArchived is how many tokens must have been added to memory before the ledger looks for old ones again. Tests lower it.
var leastArchived = 4096

// An archive finds the rows of archived tokens. It never changes, so any goroutine may use it.
type archive struct {
	reader
	// seed keeps a signer from choosing keys whose entries all look alike.
	seed    maphash.Seed
	entries []uint64 // sorted
	// lastExpiry is the latest of any archived token, in Unix seconds.
	lastExpiry uint64
}

func (a *archive) entry(key trust.PublicKey, number uint64) uint64 {
	return maphash.Comparable(a.seed, key)<<numberBits | number
}

// take adds a record's tokens, out of order, if it is a batch that had long expired at a head. It reports whether it did.
// Migrated tokens stay, since they are few and their signer compares them with its own rows.
func (a *archive) take(record *trust.Logged, number uint64, head *trust.State) bool {
	batch, isBatch := record.Record.(*trust.TokenBatch)
	if !isBatch || batch.Migrated || len(batch.Tokens) == 0 || number >= 1<<numberBits {
		return false
	}
	expiry := slices.MaxFunc(batch.Tokens, func(x, y trust.TokenTerms) int { return cmp.Compare(x.Expires, y.Expires) }).Expires
	if now, age := head.Header.Time/1000, uint64(ArchivedAfter/time.Second); now < age || expiry >= now-age {
		return false
	}
	for i := range batch.Tokens {
		a.entries = append(a.entries, a.entry(batch.Tokens[i].Key, number))
	}
	a.lastExpiry = max(a.lastExpiry, expiry)
	return true
}

// numbers yields those of the records that may have a token.
func (a *archive) numbers(key trust.PublicKey) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		first := a.entry(key, 0)
		at, _ := slices.BinarySearch(a.entries, first)
		for at < len(a.entries) && a.entries[at]-first < 1<<numberBits && yield(a.entries[at]-first) {
			at++
		}
	}
}

func (a *archive) mayHave(key trust.PublicKey) bool {
	for range a.numbers(key) {
		return true
	}
	return false
}

// find returns the latest archived record of a token. Its Logged is nil if there is none.
func (a *archive) find(key trust.PublicKey) (token trust.RecordedToken, _ error) {
	for number := range a.numbers(key) {
		record := new(trust.Logged)
		if _, err := a.get(recordRows.at(number), record); err != nil {
			return trust.RecordedToken{}, err
		}
		batch, isBatch := record.Record.(*trust.TokenBatch)
		if !isBatch {
			return trust.RecordedToken{}, damaged("record %d is missing", number)
		}
		if i := slices.IndexFunc(batch.Tokens, func(t trust.TokenTerms) bool { return t.Key == key }); i >= 0 {
			token = trust.RecordedToken{Logged: record, TokenTerms: &batch.Tokens[i]}
		}
	}
	return token, nil
}

// directoryArchive is a ledger as its directory's trust.TokenArchive.
type directoryArchive Ledger

func (d *directoryArchive) Token(key trust.PublicKey) (trust.RecordedToken, bool) {
	token, err := d.archive.Load().find(key)
	(*Ledger)(d).noteFault(err)
	if token.Logged == nil || token.Height <= d.began {
		return trust.RecordedToken{}, false
	}
	return token, true
}

func (d *directoryArchive) Use(key trust.PublicKey) (use trust.TokenUse) {
	if d.archive.Load().mayHave(key) {
		_, err := d.get(tokenRows.key(key[:]...), &use)
		(*Ledger)(d).noteFault(err)
	}
	return use
}

// noteFault takes the error of a read whose caller cannot be told. That caller has had a wrong answer, so
// the ledger stores no more blocks, and a running server ends before anything that waits for its disk is sent.
func (l *Ledger) noteFault(err error) {
	if err == nil {
		return
	}
	l.fault = err
	if l.onFault != nil {
		l.onFault(err)
	}
}

// archiveOld follows each write of the directory's rows. It reads all the records in memory, so it waits until their tokens have grown by a quarter.
func (l *Ledger) archiveOld() {
	if l.Loading() || l.keepsAll || l.tokensHeld < l.tokensLeft+max(l.tokensLeft/4, leastArchived) {
		return
	}
	old, held := l.archive.Load(), l.heldRecords
	next := &archive{reader: l.reader, seed: old.seed, lastExpiry: old.lastExpiry}
	l.heldRecords = heldRecords{}
	for i, record := range held.records {
		if next.take(record, held.numbers[i], l.State()) {
			l.directory.Archive(record)
		} else {
			l.hold(record, held.numbers[i])
		}
	}
	l.tokensLeft = l.tokensHeld
	if len(next.entries) > 0 {
		slices.Sort(next.entries)
		next.entries = merged(old.entries, next.entries)
		l.archive.Store(next)
	}
}

func merged(a, b []uint64) []uint64 {
	all := make([]uint64, 0, len(a)+len(b))
	for _, entry := range b {
		before, _ := slices.BinarySearch(a, entry)
		all, a = append(append(all, a[:before]...), entry), a[before:]
	}
	return append(all, a...)
}

// RecordsSince is Records, and is sure to have every token that expires at or after a time. If the coordinator's
// dates have run ahead, and such a token is archived, the ledger takes all tokens back into memory until it is next opened.
func (l *Ledger) RecordsSince(t time.Time) []*trust.Logged {
	if a := l.archive.Load(); len(a.entries) > 0 && int64(a.lastExpiry) >= t.Unix() {
		l.noteFault(l.emptyArchive())
	}
	return l.Records()
}

func (l *Ledger) emptyArchive() error {
	l.keepsAll = true
	if err := l.writeGathered(); err != nil {
		return err
	}
	l.directory.Registry = trust.Registry{}
	loaded := &Loaded{directory: l.directory, began: l.began, archive: l.newArchive(), keepsAll: true}
	err := loaded.loadRecordsAndTokens(l.reader, l.State())
	l.heldRecords = loaded.heldRecords
	l.archive.Store(loaded.archive)
	return err
}

func (l *Ledger) newArchive() *archive { return &archive{reader: l.reader, seed: maphash.MakeSeed()} }

func (r reader) scanRecords(visit func(record *trust.Logged, number uint64) error) error {
	return r.scan(recordRows.key(), func(key, row []byte) error {
		record := new(trust.Logged)
		if err := decode(key, bytes.Clone(row), record); err != nil {
			return err
		}
		return visit(record, binary.BigEndian.Uint64(key[len(recordRows.key()):]))
	})
}

// ArchivedToken returns the latest archived record of a token. Its Logged is nil if there is none. Any goroutine may call it.
func (l *Ledger) ArchivedToken(key trust.PublicKey) (trust.RecordedToken, error) {
	return l.archive.Load().find(key)
}

// An OldToken is one that Records leaves out, with its use since the latest recovery.
type OldToken struct {
	trust.RecordedToken
	Use trust.TokenUse
	// Lapsed says that a recovery has ended it.
	Lapsed bool
}

// OldTokens returns a search among the tokens that Records leaves out now. The search reads every record, and any goroutine may run it.
func (l *Ledger) OldTokens(wanted func(trust.RecordedToken) bool) func() ([]OldToken, error) {
	held, rows, began := l.numbers, l.recordRows, l.began
	return func() (found []OldToken, err error) {
		if uint64(len(held)) == rows {
			return nil, nil
		}
		err = l.scanRecords(func(record *trust.Logged, number uint64) error {
			batch, isBatch := record.Record.(*trust.TokenBatch)
			if _, isHeld := slices.BinarySearch(held, number); !isBatch || isHeld || number >= rows {
				return nil
			}
			for i := range batch.Tokens {
				if token := (trust.RecordedToken{Logged: record, TokenTerms: &batch.Tokens[i]}); wanted(token) {
					found = append(found, OldToken{RecordedToken: token, Lapsed: record.Height <= began})
				}
			}
			return nil
		})
		for i := 0; i < len(found) && err == nil; i++ {
			_, err = l.get(tokenRows.key(found[i].Key[:]...), &found[i].Use)
		}
		return found, err
	}
}
