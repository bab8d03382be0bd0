package ledger

import (
	"errors"

	"meshlock/internal/core/parallel"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// A Loaded is the verified directory of one of a ledger's heads.
type Loaded struct {
	height       uint64
	directory    *trust.Directory
	earlier      earlier
	began        uint64 // the height at which the directory did
	tokens       uint64 // rows
	records      []*trust.Logged
	freedEarlier map[roster.NameHash]roster.Tags
}

// A missed is what one block did, while the ledger had no directory to record it in.
type missed struct {
	height  uint64
	effects []trust.Effect
}

// Directory returns the head's directory, which Append changes in place. After
// OpenHead it is nil until SetDirectory.
func (l *Ledger) Directory() *trust.Directory { return l.directory }

// Loading reports whether the directory is yet to be set.
func (l *Ledger) Loading() bool { return l.directory == nil }

// ReadDirectory loads and verifies the directory. It may run beside Append.
func (l *Ledger) ReadDirectory() (loaded *Loaded, err error) {
	err = l.db.View(func(rows kv.Reader) error {
		head, err := reader{rows}.loadState(l.State().Network, new(trust.Verifier))
		if err == nil {
			loaded, err = l.loadDirectory(reader{rows}, head)
		}
		return err
	})
	return loaded, err
}

// SetDirectory brings what ReadDirectory gave up to the head, and uses it from then on.
func (l *Ledger) SetDirectory(loaded *Loaded) {
	if l.directory != nil {
		return // it has begun again meanwhile
	}
	l.directory, l.earlier, l.tokens, l.records = loaded.directory, loaded.earlier, loaded.tokens, loaded.records
	l.freedEarlier = loaded.freedEarlier
	for _, block := range l.missed {
		if block.height > loaded.height {
			changed := newChanges()
			changed.note(block.effects, l.directory)
			l.directory.Record(block.effects)
			l.earlier.follow(block.effects)
			l.tokens += changed.newTokens
			l.records = append(l.records, recordsOf(block.effects)...)
		}
	}
	l.missed = nil
}

// Excerpt reads as much of the directory as it takes to revoke the machines in some slots.
func (l *Ledger) Excerpt(slots []uint32) (*trust.Directory, error) {
	var credentials []*trust.Credential
	for _, slot := range slots {
		entry, k := l.State().Roster.Entry(slot), new(trust.Credential)
		if !entry.Occupied() {
			continue
		}
		if found, err := l.get(credentialRows.at(uint64(slot)), k); err != nil {
			return nil, err
		} else if !found || !k.Fills(entry) {
			return nil, damaged("the credential in slot %d is not the roster's", slot)
		}
		credentials = append(credentials, k)
	}
	excerpt := trust.NewExcerpt(credentials, nil)
	excerpt.LoadBeginning(beginning(l.State(), l.Gaps()))
	return excerpt, nil
}

// recorder returns the directory in which an append works out its rows.
func (l *Ledger) recorder(applied []trust.Applied) (*trust.Directory, error) {
	if l.directory != nil {
		return l.directory, nil
	}
	tokens := map[trust.PublicKey]trust.TokenUse{{}: {}} // the zero key is no token
	for i := range applied {
		l.missed = append(l.missed, missed{applied[i].Header.Height, applied[i].Effects})
		for _, e := range applied[i].Effects {
			if use, read := tokens[e.Token]; !read {
				if _, err := l.get(tokenRows.key(e.Token[:]...), &use); err != nil {
					return nil, err
				}
				tokens[e.Token] = use
			}
		}
	}
	return trust.NewExcerpt(nil, tokens), nil
}

func (l *Ledger) isSealed(head trust.Head) bool {
	stored, err := l.HeadAt(head.Height)
	return err == nil && stored == head
}

func (l *Ledger) loadDirectory(r reader, head *trust.State) (*Loaded, error) {
	gaps, err := r.loadGaps()
	if err != nil {
		return nil, err
	}
	began := beginning(head, gaps)
	loaded := &Loaded{height: head.Height(), directory: trust.NewDirectory(head, l.isSealed), began: began.Header.Height, freedEarlier: map[roster.NameHash]roster.Tags{}}
	loaded.directory.LoadBeginning(began)
	loads := []func(reader, *trust.State) error{loaded.loadCredentials, loaded.loadFormer, loaded.loadTokens, loaded.loadRecords}
	together := min(len(loads), int(partsFor(head.Summary.Admissions)))
	if err := parallel.Each(len(loads), together, func(i int) error { return loads[i](r, head) }); err != nil {
		return nil, err
	}
	if err := loaded.directory.Check(head); err != nil {
		return nil, damaged("%v", err)
	}
	if loaded.began == 0 {
		return loaded, nil
	}
	return loaded, loaded.loadEarlier(r)
}

func (d *Loaded) loadCredentials(r reader, head *trust.State) error {
	current, err := gather(r, slotBounds(head), func(found *[]*trust.Credential, key, row []byte) error {
		k := new(trust.Credential)
		*found = append(*found, k)
		return decode(key, row, k)
	})
	d.directory.LoadCredentials(current)
	return err
}

// loadFormer takes each identity from its row's key, which the checksum covers.
func (d *Loaded) loadFormer(r reader, head *trust.State) error {
	if d.began > 0 {
		return d.sortFormer(r, head)
	}
	former, err := gather(r, formerBounds(head), func(found *[]trust.PublicKey, key, row []byte) error {
		_, err := checked(key, row)
		if err == nil {
			*found = append(*found, trust.PublicKey(key[2:]))
		}
		return err
	})
	d.directory.LoadFormer(former, nil)
	return err
}

// sortFormer reads each row, to tell those who went before the directory began.
func (d *Loaded) sortFormer(r reader, head *trust.State) error {
	type gone struct {
		identity trust.PublicKey
		height   uint64
	}
	all, err := gather(r, formerBounds(head), func(found *[]gone, key, row []byte) error {
		var m Machine
		err := decode(key, row, &m)
		if err == nil && m.End != nil {
			*found = append(*found, gone{m.Identity, m.End.Height})
		}
		return err
	})
	var since, before []trust.PublicKey
	for _, m := range all {
		if m.height > d.began {
			since = append(since, m.identity)
		} else {
			before = append(before, m.identity)
		}
	}
	d.directory.LoadFormer(since, before)
	return err
}

func (d *Loaded) loadTokens(r reader, _ *trust.State) error {
	scanErr := r.scan(tokenRows.key(), func(key, row []byte) error {
		var use trust.TokenUse
		if err := decode(key, row, &use); err != nil {
			return err
		}
		d.directory.LoadToken(trust.PublicKey(key[2:]), use)
		d.tokens++
		return nil
	})
	var written uint64
	_, countErr := r.get(countRow.key(), number(&written))
	if err := errors.Join(scanErr, countErr); err != nil || d.tokens >= written {
		return err
	}
	return damaged("%d of %d tokens are missing", written-d.tokens, written)
}
