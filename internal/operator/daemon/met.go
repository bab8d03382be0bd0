package daemon

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"sync"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/home"
	"meshlock/internal/role/agent"
)

// metDir lasts until the host restarts, as the kernel's connections do, and does not fill with the agent's disk.
const metDir = "/run/wireguard"

// A metFile tells the agent's next start whom the kernel's connections are with. It has a record for
// each slot, with the last credential that was let in there after its length.
type metFile struct {
	path string

	mu      sync.Mutex
	pending map[uint32][]byte // nil unless a writer runs
}

const metRecord = 1024

// runPath names an agent's file of some kind in metDir.
func runPath(dir home.Dir, kind string) string {
	absolute, _ := filepath.Abs(dir.Data()) // it fails only without a working directory
	return filepath.Join(metDir, fmt.Sprintf("meshlock-%.8x.%s", sha256.Sum256([]byte(absolute)), kind))
}

// read passes over what it cannot make out.
func (f *metFile) read() (met []*trust.Credential) {
	file, err := os.Open(f.path)
	if err != nil {
		return nil
	}
	defer file.Close()
	for record := make([]byte, metRecord); ; {
		if _, err := io.ReadFull(file, record); err != nil {
			return met
		}
		if size, k := int(binary.BigEndian.Uint16(record)), new(trust.Credential); size > 0 && size <= metRecord-2 && codec.Decode(record[2:][:size], k) == nil {
			met = append(met, k)
		}
	}
}

// observer tells part of each address whose connections must end. Open lists those with which the kernel has any.
func (f *metFile) observer(open func() []netip.Addr, part func(netip.Prefix)) agent.Observer {
	met, unrecorded := f.read(), map[roster.Host]bool{}
	for _, address := range open() {
		if host, ok := trust.HostOf(address); ok {
			unrecorded[host] = true
		}
	}
	for _, k := range met {
		delete(unrecorded, k.Host())
	}
	return agent.Observer{
		Parted: part,
		Met:    met,
		Enforced: func(e agent.Enforcement) {
			for host := range unrecorded {
				if e.Head.Vacated(host) {
					part(netip.PrefixFrom(trust.HostAddress(host), 32))
					delete(unrecorded, host)
				}
			}
		},
		PeerAdded: func(peer agent.Peer, _ *trust.Sight) {
			delete(unrecorded, peer.Credential.Host())
			f.note(peer.Credential)
		},
	}
}

func (f *metFile) note(k *trust.Credential) {
	encoded := codec.Encode(k)
	f.put(k.Slot, append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded...))
}

// put does not wait for the write.
func (f *metFile) put(slot uint32, record []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.pending == nil {
		f.pending = map[uint32][]byte{}
		go f.write()
	}
	f.pending[slot] = record
}

// write ignores failures. The next start then ends those machines' connections only once a head shows them gone.
func (f *metFile) write() {
	file, _ := disk.OpenShared(f.path) // a nil file refuses every call
	defer file.Close()
	for {
		f.mu.Lock()
		batch := maps.Clone(f.pending)
		if clear(f.pending); len(batch) == 0 {
			f.pending = nil
			f.mu.Unlock()
			return
		}
		f.mu.Unlock()
		for slot, content := range batch {
			record := make([]byte, metRecord)
			copy(record, content)
			_, _ = file.WriteAt(record, int64(slot)*metRecord)
		}
	}
}
