package agent

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/role/agent/store"
)

const (
	denialsFile = "denials"
	// denialsCopyFile says who was blocked if the other file is lost, which no source can be trusted to.
	denialsCopyFile = "denials-copy"
	// copyAfter is long enough for most denials to be sealed, so that they cost one append and nothing more.
	copyAfter = 2 * time.Second
	// markEmpty is the keyring's mark of a file in which no denial has stayed open for that long.
	markEmpty = 1

	// These are read once, and removed when the file of denials has what they had.
	noticesFile, noticesCopyFile = "notices", "notices-copy"
)

// A denialFile keeps the view's denials on disk.
type denialFile struct {
	view       *view
	keys       *keyFile
	file, copy denialLog
	// stored follows the write of denials.
	stored func(...*trust.Denial)

	// digest and inForce describe the view's set as it last was with nothing to be written.
	digest  [8]byte
	inForce int
	// changedAt is the height at which the set last lost any. Until that head is durable, the file does not.
	changedAt, durableAt uint64

	// awaited says why the machine may have had denials before it started that it does not
	// enforce yet. No traffic passes meanwhile.
	awaited awaitCause
	notices trust.Notices
}

type denialLog struct {
	*store.DenialLog
	*store.File
	news []*trust.Denial
}

type awaitCause uint8

const (
	noneAwaited awaitCause = iota
	fileLost               // their file is missing or damaged, and its copy may lack some
	headLost               // the head may be too old to accept them
)

// load returns what is wrong with the file, or else an error if it cannot be read.
func (f *denialFile) load(d disk.Disk, w *store.Writer) (damage, err error) {
	f.file.File, f.copy.File = w.Add(f.prepare), w.Add(f.prepareCopy)
	f.copy.DenialLog, _ = store.OpenDenialLog(d, denialsCopyFile, f.keys.network)
	f.file.DenialLog, err = store.OpenDenialLog(d, denialsFile, f.keys.network)
	if noticesErr := f.loadNotices(d); errors.Is(err, fs.ErrNotExist) {
		err = noticesErr
	}
	had := len(f.file.Held())+len(f.copy.Held())+len(f.notices) > 0
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case err == nil && had && f.view.head.Height() < f.keys.floor:
		f.awaited = headLost
	case err == nil, missing && f.keys.denials == 0 && !had:
	case missing:
		f.awaited, damage = fileLost, errors.New("the file of denials is missing")
	case errors.Is(err, store.ErrDamaged):
		f.awaited, damage = fileLost, err
	default:
		return nil, fmt.Errorf("no traffic can pass without the stored denials: %w", err)
	}
	return damage, nil
}

func (f *denialFile) loadNotices(d disk.Disk) error {
	err := store.Load(d, noticesFile, &f.notices)
	var network uint64
	if err != nil && (store.LoadMarked(d, noticesCopyFile, &f.notices, &network) != nil || network != binary.BigEndian.Uint64(f.keys.network[:])) {
		f.notices = nil
	}
	return err
}

// Denials implements feed.Store.
func (f *denialFile) Denials() []*trust.Denial {
	if f.awaited != noneAwaited {
		return nil
	}
	return slices.Concat(f.file.Held(), f.copy.Held(), f.notices.Denials(f.view.head))
}

// resume takes up writing, once the view has all that the disk had.
func (f *denialFile) resume(lost bool) {
	all := f.view.denials.All()
	f.file.news, f.copy.news = all, slices.Clone(all)
	if needless := !lost && len(all)+len(f.notices) == 0; needless || f.file.Has(all) && f.notices == nil {
		if f.stored(all...); !needless && f.keys.denials == 0 {
			f.mark(markEmpty)
		}
		f.note()
	} else {
		f.file.Save()
	}
}

// KeepDenials implements feed.Store. It leaves a lost file as it is, for that is what keeps a restart from forgetting the loss.
func (f *denialFile) KeepDenials(news *trust.Denial, forgotten []trust.Hash) error {
	if len(forgotten) > 0 {
		f.changedAt = f.view.head.Height()
	}
	switch {
	case f.awaited == fileLost, f.view.denials == nil: // the feed is still starting
	case news != nil:
		f.file.add(news, f.view.denials)
		f.copy.add(news, f.view.denials)
		f.file.Save()
	case (len(forgotten) > 0 || f.digest != f.view.denials.Digest()) && !f.file.Unsaved():
		f.note()
	}
	return nil
}

// add bounds what waits for a disk that is away.
func (l *denialLog) add(news *trust.Denial, set *trust.Denials) {
	if l.news = append(l.news, news); len(l.news) > 2*set.Len()+64 {
		l.news = set.All()
	}
}

func (f *denialFile) headStored(head *trust.Sight) { f.durableAt = head.Height() }

func (f *denialFile) write(l *denialLog) store.Write {
	news := l.news
	l.news = nil
	return l.Write(news, f.view.denials, f.durableAt >= f.changedAt && f.awaited == noneAwaited)
}

func (f *denialFile) prepare() store.Write {
	news, converts := f.file.news, f.notices != nil && f.awaited == noneAwaited
	write := f.write(&f.file)
	return store.Write{Do: func(d disk.Disk) error {
		if err := write.Do(d); err != nil || !converts {
			return err
		}
		return removeFiles(d, noticesCopyFile, noticesFile)
	}, Done: func(err error) {
		if write.Done(err); err != nil {
			f.file.news = append(news, f.file.news...)
			return
		}
		if converts {
			f.notices = nil
		}
		if f.keys.denials == 0 {
			f.mark(markEmpty)
		}
		if f.stored(news...); len(f.file.news) == 0 {
			f.note()
		}
	}}
}

// note follows the file's having the whole set.
func (f *denialFile) note() {
	set := f.view.denials
	if f.digest, f.inForce = set.Digest(), set.InForce(); f.awaited == noneAwaited && (set.Len() > 0 || f.keys.denials > markEmpty) {
		f.copy.SaveIn(copyAfter)
	}
}

// mark records in the keyring what is durable, which tells a lost file from one that was never needed.
func (f *denialFile) mark(mark uint64) {
	if mark != f.keys.denials {
		f.keys.denials = mark
		f.keys.file.Save()
	}
}

func markOf(digest [8]byte) uint64 { return max(markEmpty, binary.BigEndian.Uint64(digest[:])) }

func (f *denialFile) prepareCopy() store.Write {
	if f.keys.denials != 0 {
		f.mark(markOf(f.digest))
	}
	if f.view.denials.Len() == 0 {
		f.copy.news = nil
		return store.Write{Do: func(disk.Disk) error { return nil }}
	}
	return f.write(&f.copy)
}

// flush calls done once both files have the set, or have failed.
func (f *denialFile) flush(done func(error)) {
	f.file.Then(func(error) {
		if f.awaited == noneAwaited {
			f.copy.Save()
		}
		f.copy.Then(done)
	})
}
