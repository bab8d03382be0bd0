package agent

import (
	"cmp"
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/store"
)

// A keyFile is the keyring in memory, and what of it a power cut would leave.
type keyFile struct {
	keyring
	durable keyring
	file    *store.File
	// reached is the height of the durable head, which the next write makes the floor.
	reached uint64
	// lasting is the pin that is written, once the one in memory has been released.
	lasting trust.Pin
}

// newKeyFile takes a keyring that was loaded. Unless that is synced, a run that
// failed or was killed may have left it only in the cache.
func newKeyFile(w *store.Writer, loaded *keyring, synced bool) *keyFile {
	k := &keyFile{keyring: *loaded}
	if k.file = w.Add(k.prepare); synced {
		k.durable = k.copy()
	} else {
		k.file.Save()
	}
	return k
}

func (k *keyFile) copy() keyring {
	copied := k.keyring
	copied.nodeKeys = slices.Clone(k.nodeKeys)
	return copied
}

func (k *keyFile) prepare() store.Write {
	k.floor = max(k.floor, k.reached)
	written := k.copy()
	written.pin = cmp.Or(k.pin, k.lasting)
	return store.Write{Do: store.Replacement(keysFile, &written, written.mark), Done: func(err error) {
		if err == nil {
			k.durable = written
		}
	}}
}

// save has the keyring written, and calls then after the first attempt. One that fails is repeated until it works.
func (k *keyFile) save(then func(error)) {
	k.file.Save()
	k.file.Then(then)
}

// unerased is the outcome of a change that is sealed, given that of the write which was to erase a node key.
func unerased(change string, write error) error {
	if write == nil {
		return nil
	}
	return fmt.Errorf("%s, but its old node key stays on the disk until a write works: %w", change, write)
}

// isDurable reports whether a node key would survive a power cut.
func (k *keyFile) isDurable(key *nodeKey) bool { return slices.Contains(k.durable.nodeKeys, *key) }
