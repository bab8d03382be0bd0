package agent

import "meshlock/internal/edge/disk"

// IsImage reports whether a disk is as Image left it, so that no agent has started on it.
func IsImage(d disk.Disk) bool {
	keys, err := loadKeyring(d)
	return err == nil && keys.identity == nil
}
