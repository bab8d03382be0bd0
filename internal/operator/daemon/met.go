package daemon

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/home"
	"meshlock/internal/role/agent"
)

// metDir lasts until the host restarts, as the kernel's connections do, and does not fill with the agent's disk.
const metDir = "/run/wireguard"

// A metFile tells the agent's next start whom the kernel's connections are with. It has a record for
// each slot, with the last credential that was let in there after its length, or a zero length, a height and a mark for one of the strangers.
type metFile struct {
	path string
	// strangers has the slots with which a connection was open before any record was kept, as in an upgrade.
	// Only the agent's callbacks use it after the start.
	strangers map[uint32]stranger

	mu      sync.Mutex
	pending map[uint32][]byte // nil unless a writer runs
}

// Nothing is known of a stranger, but that it was admitted below some height, and the roster's mark for its slot then, if any.
type stranger struct {
	below    uint64
	occupant string
}

// isGone reports whether a head shows the slot empty, or with another mark.
func (s stranger) isGone(head *trust.Sight, slot uint32) bool {
	is := occupantOf(head, slot)
	return head.Height()+1 >= s.below && (is == nobody || is != "" && s.occupant != "" && is != s.occupant)
}

const metRecord = 1024

// runPath names an agent's file of some kind in metDir.
func runPath(dir home.Dir, kind string) string {
	absolute, _ := filepath.Abs(dir.Data()) // it fails only without a working directory
	return filepath.Join(metDir, fmt.Sprintf("meshlock-%.8x.%s", sha256.Sum256([]byte(absolute)), kind))
}

// read passes over what it cannot make out.
func (f *metFile) read() (met []*trust.Credential) {
	f.strangers = map[uint32]stranger{}
	file, err := os.Open(f.path)
	if err != nil {
		return nil
	}
	defer file.Close()
	for slot, record := uint32(0), make([]byte, metRecord); ; slot++ {
		if _, err := io.ReadFull(file, record); err != nil {
			return met
		}
		if size, k := int(binary.BigEndian.Uint16(record)), new(trust.Credential); size > 0 && size <= metRecord-2 && codec.Decode(record[2:][:size], k) == nil {
			met = append(met, k)
		} else if below := binary.BigEndian.Uint64(record[2:]); size == 0 && below != 0 {
			f.strangers[slot] = stranger{below, string(bytes.TrimRight(record[10:], "\x00"))}
		}
	}
}

// observer tells part of each address whose connections must end. Open lists those with which the kernel has any.
func (f *metFile) observer(open func() []netip.Addr, part func(netip.Prefix)) agent.Observer {
	met, unrecorded := f.read(), map[uint32]bool{}
	for _, address := range open() {
		if slot, ok := trust.SlotOf(address); ok && f.strangers[slot].below == 0 {
			unrecorded[slot] = true
		}
	}
	for _, k := range met {
		delete(unrecorded, k.Slot)
	}
	return agent.Observer{
		Parted: part,
		Met:    met,
		Enforced: func(e agent.Enforcement) {
			for slot := range unrecorded {
				s := stranger{e.Head.Height() + 1, occupantOf(e.Head, slot)}
				f.strangers[slot] = s
				f.put(slot, append(binary.BigEndian.AppendUint64(make([]byte, 2), s.below), s.occupant...))
			}
			unrecorded = nil
			for slot, s := range f.strangers {
				if s.isGone(e.Head, slot) {
					part(netip.PrefixFrom(trust.MeshAddress(slot), 32))
					delete(f.strangers, slot)
					f.put(slot, nil)
				}
			}
		},
		PeerAdded: func(peer agent.Peer, _ *trust.Sight) {
			k := peer.Credential
			if s, found := f.strangers[k.Slot]; found && k.Admitted >= s.below && slices.Contains(open(), peer.Address()) {
				part(netip.PrefixFrom(peer.Address(), 32))
			}
			delete(f.strangers, k.Slot)
			f.note(k)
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

// write ignores failures. The next start then takes those machines for strangers.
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
