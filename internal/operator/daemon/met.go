package daemon

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"sync"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
)

// metDir lasts until the host restarts, as the kernel's connections do, and does not fill with the agent's disk.
const metDir = "/run/wireguard"

// A metFile tells the agent's next start whom the kernel's connections are with. It has a record for
// each slot, with the last credential that was let in there after its length.
type metFile struct {
	path string

	mu      sync.Mutex
	pending map[uint32]*trust.Credential // nil unless a writer runs
}

const metRecord = 1024

func metPath(dir home.Dir) string {
	absolute, _ := filepath.Abs(dir.Data()) // it fails only without a working directory
	return filepath.Join(metDir, fmt.Sprintf("meshlock-%.8x.met", sha256.Sum256([]byte(absolute))))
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

// note does not wait for the write.
func (f *metFile) note(k *trust.Credential) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.pending == nil {
		f.pending = map[uint32]*trust.Credential{}
		go f.write()
	}
	f.pending[k.Slot] = k
}

// write ignores failures. The next start then leaves those connections to the network, as it does a stranger's.
func (f *metFile) write() {
	file, _ := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600) // a nil file refuses every call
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
		for slot, k := range batch {
			record, encoded := make([]byte, metRecord), codec.Encode(k)
			binary.BigEndian.PutUint16(record, uint16(len(encoded)))
			copy(record[2:], encoded)
			_, _ = file.WriteAt(record, int64(slot)*metRecord)
		}
	}
}
