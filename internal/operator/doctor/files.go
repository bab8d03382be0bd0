package doctor

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/migrate"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/daemon"
)

const (
	// slowSync is where a disk starts to show in the time to seal, which takes a few syncs in a row.
	slowSync = 100 * time.Millisecond
	// An agent needs a few MiB, and a holder of the log room to compact it.
	agentRoom  = 32 << 20
	ledgerRoom = 1 << 30

	mendGenesis = "before the next start, put the file that init wrote in its place"
)

func (e *exam) checkPermissions() {
	fine := true
	forbid := func(path string, bits os.FileMode, what, mode string) {
		if info, err := os.Stat(path); err == nil && info.Mode()&bits != 0 {
			fine = false
			e.found(Failure, "permissions", "chmod "+mode+" "+path, "other users can %s %s", what, path)
		}
	}
	forbid(string(e.dir), 0o022, "change", "go-w")
	forbid(e.dir.KeysPath(), 0o077, "read or change", "600")
	forbid(e.dir.Data(), 0o077, "enter", "700")
	if fine {
		e.ok("permissions", "keys and data are the owner's alone")
	}
}

// checkFiles reads the small files as the next start will.
func (e *exam) checkFiles() {
	if err := daemon.CheckConfig(e.dir, e.config); err != nil {
		e.found(Failure, "settings", "correct the file before the next start", "%s: %v", e.dir.ConfigPath(), err)
	}
	if e.config.Role == home.Agent {
		return
	}
	switch _, err := e.dir.Genesis(); {
	case err == nil:
	case !errors.Is(err, home.ErrNoGenesis):
		e.found(Failure, "genesis", mendGenesis, "%v", err)
	case !e.isCold():
		e.found(Failure, "genesis", "start it with --genesis and the file that init wrote", "%v", err)
	}
	if e.config.Role == home.Signer {
		if _, err := migrate.ReadPermits(e.dir.Permits()); err != nil {
			e.found(Failure, "permits", "before the next start, restore a backup --with-permits, or move the file away and create the permits again", "%v", err)
		}
	}
}

// checkFilesAgainst fails for files that are sound, and are not those of the node that runs.
func (e *exam) checkFilesAgainst(s *control.Status) {
	if s.Role != string(e.config.Role) {
		e.found(Failure, "settings", "correct the file before the next start", "%s has the role %q, and the process has %q", e.dir.ConfigPath(), e.config.Role, s.Role)
	}
	if genesis, err := e.dir.Genesis(); err == nil && s.Agent == nil && s.Network != (trust.Hash{}) && s.Network != genesis.Header.Hash() {
		e.found(Failure, "genesis", mendGenesis, "%s is of network %s, and the stored log is of %s", e.dir.GenesisPath(), genesis.Header.Hash(), s.Network)
	}
}

// isCold reports whether this is a signer that was made --cold, and has never held a log.
func (e *exam) isCold() bool {
	card, err := e.dir.Card()
	return err == nil && card.Cold && e.neverRan()
}

// neverRan reports whether this is a signer with keys alone, restored or not.
func (e *exam) neverRan() bool {
	_, err := os.Lstat(e.dir.Data())
	return e.config.Role == home.Signer && errors.Is(err, fs.ErrNotExist) && !e.dir.Past().HeldLog()
}

func (e *exam) checkKeys() {
	if e.config.Role == home.Agent {
		return
	}
	const mend = "restore a backup that was made --with-keys, or replace this node by a new one"
	card, err := e.dir.Card()
	if err == nil {
		err = e.dir.CheckKeys(card, "")
	}
	switch plain := e.dir.PlainKeyFiles(); {
	case !e.dir.HasKeys():
		e.found(Failure, "keys", mend, "%s holds no keys", e.dir)
	case err != nil && !errors.Is(err, home.ErrUnchecked):
		e.found(Failure, "keys", mend, "%v", err)
	case e.dir.Encrypted() && len(plain) > 0:
		e.found(Warning, "keys", "delete that file, once the passphrase has opened the keys", "the keys are encrypted, but %s is a copy in clear", plain[0])
	case e.dir.Encrypted():
		e.ok("keys", "encrypted at rest")
	case e.config.Role == home.Signer:
		e.found(Warning, "keys", "meshlock signer passphrase", "the signer's keys are not encrypted")
	}
}

func (e *exam) checkDisk(ctx context.Context) {
	var space unix.Statfs_t
	began, synced := time.Now(), make(chan error, 1)
	go func() { synced <- trySync(e.dir) }()
	var err error
	select {
	case err = <-synced:
	case <-ctx.Done():
		err = errors.New("it has not returned in time")
	}
	took := time.Since(began)
	if err == nil {
		err = unix.Statfs(string(e.dir), &space)
	}
	free, room := space.Bavail*uint64(space.Bsize), uint64(ledgerRoom)
	if e.config.Role == home.Agent {
		room = agentRoom
	}
	switch medium := e.dir.Medium(); {
	case err != nil:
		e.found(Failure, "disk", "free space or repair the disk; the node recovers by itself", "a write failed: %v", err)
	case free < room:
		e.found(Warning, "disk", "free space before it runs out", "only %d MiB free", free>>20)
	case medium == home.InMemory:
		e.found(Warning, "disk", "move the directory to a real disk", "%s is in memory, and will not survive a restart of the host", e.dir)
	case took > slowSync && e.config.Role != home.Agent:
		e.found(Warning, "disk", "use a faster or less busy disk", "one sync took %v, and each update waits for several", took.Round(time.Millisecond))
	case medium == home.HiddenLayer:
		e.ok("disk", "%d MiB free; one sync took %v; whether this overlay outlasts a restart cannot be seen from here", free>>20, took.Round(10*time.Microsecond))
	default:
		e.ok("disk", "%d MiB free; one sync took %v", free>>20, took.Round(10*time.Microsecond))
	}
}

func trySync(dir home.Dir) error {
	file, err := os.CreateTemp(string(dir), "doctor-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(make([]byte, 4096))
	return errors.Join(err, file.Sync(), file.Close())
}
