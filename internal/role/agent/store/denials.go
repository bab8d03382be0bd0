package store

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
)

// logSlack keeps a short log from being rewritten often.
const logSlack = 64

// A DenialLog is a file of denials, each of which costs one append. Nothing is written when one is
// settled: the file is rewritten once most of it is. Each record is numbered, and starts with the network's name.
type DenialLog struct {
	name    string
	network trust.Hash
	records uint64
	held    map[trust.Hash]*trust.Denial
	// sound says that the file exists, and ends with its last record.
	sound bool
}

func denialsOf(denials *[]*trust.Denial, network *[8]byte) codec.Func {
	return func(c *codec.Coder) {
		c.Fixed(network[:])
		codec.ListOf(c, denials, 1<<20, func(c *codec.Coder, d **trust.Denial) {
			if *d == nil {
				*d = new(trust.Denial)
			}
			(*d).Code(c)
		})
	}
}

// OpenDenialLog returns a log with all that can be read of it, even with an error. Another network's is empty.
func OpenDenialLog(d disk.Disk, name string, network trust.Hash) (*DenialLog, error) {
	l := &DenialLog{name: name, network: network, held: map[trust.Hash]*trust.Denial{}}
	data, err := d.Read(name)
	if err != nil {
		return l, err
	}
	found := scanRecords(data)
	for _, r := range found.records {
		var denials []*trust.Denial
		var of [8]byte
		if codec.Decode(bytes.Clone(r.body), denialsOf(&denials, &of)) != nil || r.height != l.records+1 {
			break
		} else if of != [8]byte(network[:]) {
			return l, nil
		}
		l.add(denials)
	}
	// Only an append can be unfinished, since the first record is synced before the file gets its name.
	if l.records == 0 || l.records < found.reached {
		return l, fmt.Errorf("%s is %w: a checksum does not match", name, ErrDamaged)
	}
	// What was read may be only in the cache.
	l.sound = found.size == len(data) && d.Sync(name) == nil
	return l, nil
}

func (l *DenialLog) add(denials []*trust.Denial) {
	for _, d := range denials {
		l.held[d.ID()] = d
	}
	l.records++
}

// Held returns what the file has, settled or not, in no order.
func (l *DenialLog) Held() []*trust.Denial { return slices.Collect(maps.Values(l.held)) }

// Has reports whether the file is whole, and has all of some denials.
func (l *DenialLog) Has(denials []*trust.Denial) bool {
	return l.sound && !slices.ContainsFunc(denials, func(d *trust.Denial) bool { return l.held[d.ID()] == nil })
}

// Write returns the write that adds those of some denials that are still in a set. If that
// is to replace the file, it has the whole set, and leaves anything else out only if it may prune.
func (l *DenialLog) Write(news []*trust.Denial, set *trust.Denials, prune bool) Write {
	news = slices.DeleteFunc(slices.Clone(news), func(d *trust.Denial) bool { return set.Get(d.ID()) == nil || l.held[d.ID()] != nil })
	// A disk that takes no heads must not let the file grow without end.
	wasted := len(l.held) - set.Len()
	prune = prune && wasted > set.Len()+logSlack || wasted > 64*logSlack+set.Len()
	replace := prune || !l.sound
	if !replace && len(news) == 0 {
		return Write{Do: func(disk.Disk) error { return nil }, Done: func(error) {}}
	}
	if prune {
		clear(l.held)
	}
	if replace {
		l.add(set.All())
		l.records, news = 0, l.Held()
		slices.SortFunc(news, func(a, b *trust.Denial) int { return bytes.Compare(codec.Encode(a), codec.Encode(b)) })
	}
	l.add(news)
	pieces, _ := frame(kindValue, l.records, codec.Encode(denialsOf(&news, (*[8]byte)(l.network[:]))))
	return Write{Done: func(err error) { l.sound = err == nil }, Do: func(d disk.Disk) error {
		if replace {
			return disk.Replace(d, l.name, pieces...)
		} else if err := d.Append(l.name, pieces...); err != nil {
			return err
		}
		return d.Sync(l.name)
	}}
}
