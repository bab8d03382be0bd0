package daemon

import (
	"reflect"
	"sync"
	"time"

	"meshlock/internal/edge/home"
	"meshlock/internal/edge/kv"
	"meshlock/internal/role/signer"
)

// rememberPause spaces the writes of a signer's past, which so lags its store by about that much.
const rememberPause = time.Second

// A memory keeps a signer's past in its directory, off the role's goroutine.
type memory struct {
	*Options
	// news holds the latest past that has yet to be written.
	news chan signer.Past
	// hurry ends a pause, when the epoch has changed: the replicas of the last may all be gone.
	hurry chan struct{}
	epoch uint32
}

// recall begins a life of the signer. It comes before the store is opened, which marks it.
// A store that release 0.7.0 or an older one last ran counts as restored.
func (m *memory) recall() signer.Past {
	m.news, m.hurry = make(chan signer.Past, 1), make(chan struct{}, 1)
	past := m.Dir.Past()
	if !past.Restored && kv.Unmarked(m.Dir.Data()) {
		past.Height, past.Restored = max(past.Height, 1), true
		if err := m.Dir.SavePast(past); err != nil { // it still revokes on a disk that takes no writes
			m.Log.Warn("cannot note that the store may be a copy", "error", err)
		}
	}
	return signer.Past(past)
}

// withLastVote keeps the signer's last vote beside its store.
func (m *memory) withLastVote(db kv.Store) kv.Store {
	var warned sync.Once
	return &kv.Apart{Store: db, Key: []byte(signer.LastVoteKey), Path: m.Dir.LastVote(), Failed: func(err error) {
		warned.Do(func() { m.Log.Warn("cannot keep a second copy of a vote", "error", err) })
	}}
}

func (m *memory) remember(past signer.Past) {
	select {
	case <-m.news:
	default:
	}
	if m.news <- past; past.Epoch != m.epoch {
		m.epoch = past.Epoch
		select {
		case m.hurry <- struct{}{}:
		default:
		}
	}
}

// keepUntil writes what is remembered, and returns release with the last write before it.
func (m *memory) keepUntil(release func()) func() {
	news, hurry, stop := m.news, m.hurry, make(chan struct{})
	var writing sync.WaitGroup
	writing.Go(func() {
		written, failed := m.Dir.Past(), false
		for past := range news {
			if reflect.DeepEqual(home.Past(past), written) {
				continue
			}
			err := m.Dir.SavePast(home.Past(past))
			if err == nil {
				written = home.Past(past)
			} else if !failed {
				m.Log.Warn("cannot note how far the log has come", "error", err)
			}
			select {
			case <-stop:
			case <-hurry:
			case <-time.After(rememberPause):
			}
			failed = err != nil
		}
	})
	return func() {
		close(stop)
		close(news)
		writing.Wait()
		release()
	}
}
