package daemon

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

const (
	// reserveFile is room that is set aside for bindings. A record is a sector, so none is ever torn.
	reserveFile                   = "forwards-reserve"
	reserveRecord, reserveRecords = 512, 64
)

// bindings keeps each in a file of its own. Until that is written, a binding is in the volatile
// directory, and if the disk is full, in the reserve.
type bindings struct {
	dir home.Dir
	// volatile may be empty.
	volatile string
	mu       sync.Mutex // for the reserve
}

// A reserved is one record of the reserve.
type reserved struct {
	Host    string  `json:"host"`
	Binding binding `json:"binding"`
}

func bindingPath(dir home.Dir, host string) string {
	return dir.Path("forward-" + url.PathEscape(trust.FoldName(host)) + ".json")
}

// Rebind has the forwards to a name or address take whichever machine has it at the agent's next start.
func Rebind(dir home.Dir, host string) error {
	bound := (&bindings{dir: dir}).fromReserve(host).isSet()
	if bound {
		if err := (&bindings{dir: dir}).reserve(host, binding{}); err != nil {
			return err
		}
	}
	for _, place := range append(VolatileDirs(dir), string(dir)) {
		path := bindingPath(home.Dir(place), host)
		if _, err := os.Lstat(path); err != nil && (place != string(dir) || errors.Is(err, fs.ErrNotExist)) {
			continue
		}
		if err := os.Remove(path); err != nil {
			return err
		}
		bound = true
	}
	if !bound {
		return control.Errorf(control.Invalid, "no forward is bound to %q", host).WithHint("give the name or address as it is in --forward")
	}
	return nil
}

// setAside makes the reserve, unless it is there.
func (b *bindings) setAside() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, err := os.Stat(b.dir.Path(reserveFile)); errors.Is(err, fs.ErrNotExist) {
		_ = replaceDetached(b.dir.Path(reserveFile), bytes.Repeat([]byte(" "), reserveRecord*reserveRecords)) // the next start tries again
	}
}

// load returns the most exact binding that is kept anywhere, and the one in its own file, unless that is damaged.
func (b *bindings) load(host string) (bound, stored binding, damaged bool) {
	stored, damaged = readBinding(b.dir, host)
	others := []binding{b.fromReserve(host), {}}
	if b.volatile != "" {
		others[1], _ = readBinding(home.Dir(b.volatile), host)
	}
	bound = stored
	for _, other := range others {
		if !bound.isSet() || !bound.isExact() && other.isExact() {
			bound = other
		}
	}
	return bound, stored, damaged && !bound.isSet()
}

func readBinding(dir home.Dir, host string) (found binding, damaged bool) {
	data, err := home.ReadFile(bindingPath(dir, host))
	if !errors.Is(err, fs.ErrNotExist) && (json.Unmarshal(data, &found) != nil || !found.isSet()) {
		return binding{}, true
	}
	return found, false
}

// store returns why a binding is not in its own file, and whether it is durable all the same.
func (b *bindings) store(host string, bound binding) (durable bool, err error) {
	data, _ := json.Marshal(bound) // it holds only text
	if b.volatile != "" {
		_ = home.Replace(bindingPath(home.Dir(b.volatile), host), data) // it only stands in for the disk
	}
	if err := replaceDetached(bindingPath(b.dir, host), data); err != nil {
		return b.reserve(host, bound) == nil, err
	}
	if b.volatile != "" {
		_ = os.Remove(bindingPath(home.Dir(b.volatile), host)) // one that stays says the same
	}
	if b.fromReserve(host).isSet() {
		_ = b.reserve(host, binding{}) // likewise
	}
	return true, nil
}

// records reads the reserve. One that is free or unreadable has no host.
func (b *bindings) records() (all []reserved) {
	data, _ := home.ReadFile(b.dir.Path(reserveFile))
	for sector := range slices.Chunk(data, reserveRecord) {
		var r reserved
		if json.Unmarshal(sector, &r) != nil || !r.Binding.isSet() {
			r = reserved{}
		}
		all = append(all, r)
	}
	return all
}

func indexOf(records []reserved, host string) int {
	return slices.IndexFunc(records, func(r reserved) bool { return r.Host == trust.FoldName(host) })
}

func (b *bindings) fromReserve(host string) binding {
	if records := b.records(); indexOf(records, host) >= 0 {
		return records[indexOf(records, host)].Binding
	}
	return binding{}
}

// reserve durably writes a host's record in place. An empty binding frees it.
func (b *bindings) reserve(host string, bound binding) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	records := b.records()
	at := indexOf(records, host)
	if at < 0 {
		at = indexOf(records, "")
	}
	data, _ := json.Marshal(reserved{trust.FoldName(host), bound}) // it holds only text
	if at < 0 || len(data) > reserveRecord {
		return errors.New("the reserve has no room")
	}
	detached := disk.Detach(disk.Dir(b.dir))
	defer detached.Close()
	file, err := detached.Open(reserveFile)
	if err != nil {
		return err
	}
	return errors.Join(disk.Put(file, at*reserveRecord, data, bytes.Repeat([]byte(" "), reserveRecord-len(data))), file.Close())
}

// replaceDetached is home.Replace for a running agent, whose lock and ports a write that hangs must not keep.
func replaceDetached(path string, data []byte) error {
	detached := disk.Detach(disk.Dir(filepath.Dir(path)))
	defer detached.Close()
	return disk.Replace(detached, filepath.Base(path), data)
}
