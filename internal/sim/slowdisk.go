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

// Open implements disk.Disk.
func (d SlowDisk) Open(name string) (disk.File, error) {
	file, err := d.Disk.Open(name)
	return slowFile{file, d.Wait}, err
}

type slowFile struct {
	disk.File
	wait func()
}

func (f slowFile) Sync() error {
	f.wait()
	return f.File.Sync()
}
