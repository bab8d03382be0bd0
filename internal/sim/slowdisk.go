package sim

import "meshlock/internal/edge/disk"

// A SlowDisk calls Wait before each sync, to Block its node.
type SlowDisk struct {
	disk.Disk
	Wait func()
}

// Sync implements disk.Disk.
func (d SlowDisk) Sync(name string) error {
	d.Wait()
	return d.Disk.Sync(name)
}

// SyncDir implements disk.Disk.
func (d SlowDisk) SyncDir() error {
	d.Wait()
	return d.Disk.SyncDir()
}
