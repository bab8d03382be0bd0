package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/kv"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

func init() { register(groupUpkeep, (*app).backupCommand, (*app).restoreCommand) }

type backupResult struct {
	File    string     `json:"file"`
	Network trust.Hash `json:"network"`
	Height  uint64     `json:"height"`
	Keys    bool       `json:"keys"`
	// PermitsLeft means that a restore did not take the backup's permits.
	PermitsLeft bool `json:"permits_left,omitempty"`
	// Aside is where a restore moved the store that it replaced.
	Aside string `json:"aside,omitempty"`
}

func (a *app) backupCommand() *cobra.Command {
	var withKeys bool
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy a replica's or signer's log to a file, while it runs or not",
		Long: `Copy a replica's or signer's log, settings and permits to a new file, while it runs or not.

Private keys are left out unless --with-keys is given. Every signer and replica
holds the whole log, so a backup matters when all of them are lost, and a backup
of the keys when one machine is.`,
		Args: cobra.ExactArgs(1),
		RunE: a.run(func(args []string) error {
			result, err := a.backup(a.dir(home.Signer, home.Replica), args[0], withKeys)
			if err != nil {
				return err
			}
			return a.print(result, func() { a.say("Wrote the log up to height %d to %s.", result.Height, result.File) })
		}),
	}
	cmd.Flags().BoolVar(&withKeys, "with-keys", false, "include the private keys, encrypted if they are here")
	return cmd
}

func (a *app) backup(dir home.Dir, path string, withKeys bool) (backupResult, error) {
	result := backupResult{File: path, Keys: withKeys}
	config, err := dir.Config()
	if err != nil {
		return result, err
	} else if config.Role == home.Agent {
		return result, invalid("an agent needs no backup").WithHint("a machine that loses its disk joins again")
	}
	folder, release, err := a.stillStore(dir)
	if err != nil {
		return result, err
	}
	defer release()
	if _, err := os.Stat(home.Dir(dir.Path(folder)).Data()); err != nil {
		return result, invalid("%s holds no log yet", dir)
	}
	genesis, err := dir.Genesis()
	if err != nil {
		return result, err
	}
	if result.Height, err = verifyStore(home.Dir(dir.Path(folder)), genesis, false); err != nil {
		return result, fmt.Errorf("the store is not fit to back up: %w", err)
	}
	result.Network = genesis.Header.Hash()
	return result, dir.Archive(path, folder, withKeys)
}

// stillStore returns a folder of dir whose store stays as it is until release: dir
// itself, locked, or a running node's snapshot. A node that is starting or dying
// holds the lock and does not answer, so both ways are tried until one works.
func (a *app) stillStore(dir home.Dir) (folder string, release func(), err error) {
	var silence error
	err = a.poll("a snapshot", func() (bool, error) {
		silence = nil
		unlock, err := dir.Lock()
		if !errors.Is(err, home.ErrInUse) {
			folder, release = ".", unlock
			return true, err
		}
		snapshot, err := call(a, control.Dial(string(dir)), control.SnapshotRoute, control.None{})
		if control.Is(err, control.Unavailable) {
			silence = err
			return false, nil
		}
		folder, release = filepath.Base(snapshot), func() { os.RemoveAll(dir.Path(folder)) }
		return true, err
	})
	if silence != nil {
		err = control.Errorf(control.Unavailable, "%s is in use, and gave no snapshot: %v", dir, silence).
			WithHint("another backup or a restore may be running; --timeout waits longer")
	}
	return folder, release, err
}

// verifyStore checks a store's head and directory from the genesis on, and returns its height.
func verifyStore(dir home.Dir, genesis trust.Checkpoint, restoring bool) (uint64, error) {
	db, err := kv.Open(dir.Data())
	if err != nil {
		return 0, err
	}
	defer db.Close()
	l, err := ledger.Open(db, genesis, new(trust.Verifier))
	if err == nil && restoring {
		err = l.SetKept(false)
	}
	if err != nil {
		return 0, err
	}
	return l.State().Height(), nil
}

func (a *app) restoreCommand() *cobra.Command {
	var withPermits bool
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Put a backup into a stopped replica's or signer's directory",
		Long: `Put a backup into a stopped replica's or signer's directory. The backup is verified
first, and the store that it replaces is moved aside, not erased. A new directory
needs a backup that was made --with-keys.

Permits are restored only with --with-permits, because one whose withdrawal never
reached the log would work again. A directory that has permits keeps its own.

The node catches up with the others before it votes or answers. Never run a
restored signer beside the original.`,
		Args: cobra.ExactArgs(1),
		RunE: a.run(func(args []string) error {
			result, err := a.restore(a.dir(home.Signer, home.Replica), args[0], withPermits)
			if err != nil {
				return err
			}
			return a.print(result, func() {
				a.say("Restored the log up to height %d. Start the node, and it catches up from there.", result.Height)
				if result.Aside != "" {
					a.say("The old store is in %s; delete it when all is well.", result.Aside)
				}
				if result.PermitsLeft {
					a.say("The backup's permits were left out. To take them, repeat this with --with-permits; those that the log shows as withdrawn stay refused.")
				}
			})
		}),
	}
	cmd.Flags().BoolVar(&withPermits, "with-permits", false, "also restore a signer's permits, as they were at the backup")
	return cmd
}

func (a *app) restore(dir home.Dir, path string, withPermits bool) (backupResult, error) {
	result := backupResult{File: path}
	if err := dir.Make(); err != nil {
		return result, err
	}
	unlock, err := dir.AwaitLock()
	if err != nil {
		return result, err
	}
	defer unlock()
	folder, err := dir.NewScratch()
	if err != nil {
		return result, err
	}
	backup := home.Dir(dir.Path(folder))
	defer os.RemoveAll(string(backup))
	if err := backup.Unpack(path); err != nil {
		return result, invalid("%v", err)
	}
	genesis, err := backup.Genesis()
	if err == nil {
		err = checkFits(dir, backup, genesis)
	}
	if err == nil {
		result.Height, err = verifyStore(backup, genesis, true)
	}
	if err != nil {
		return result, invalid("%s cannot be restored here: %v", path, err)
	}
	result.Network, result.Keys = genesis.Header.Hash(), !dir.HasKeys()
	aside := "data-before-" + time.Now().UTC().Format("20060102-150405.000")
	if _, err := os.Stat(dir.Data()); err == nil {
		result.Aside = dir.Path(aside)
		if err := a.confirm("Replace the store in %s by one at height %d?", dir, result.Height); err != nil {
			return result, err
		}
	}
	missing := backup.HasPermits() && !dir.HasPermits()
	result.PermitsLeft = missing && !withPermits
	return result, dir.Adopt(backup, aside, missing && withPermits)
}

// checkFits refuses a backup of another network, role or signer.
func checkFits(dir, backup home.Dir, genesis trust.Checkpoint) error {
	theirs, err := backup.Card()
	if err != nil {
		return err
	}
	if pinned, err := dir.Genesis(); err == nil && pinned.Header.Hash() != genesis.Header.Hash() {
		return errors.New("it is of another network")
	}
	if config, err := dir.Config(); err == nil && config.Role != theirs.Role {
		return fmt.Errorf("it is a backup of the role %q, and the directory is of the role %q", theirs.Role, config.Role)
	}
	if !dir.HasKeys() {
		if !backup.HasKeys() {
			return errors.New("neither it nor the directory holds keys")
		}
		return nil
	}
	ours, err := dir.Card()
	if err == nil && ours.SealingKey != theirs.SealingKey {
		err = fmt.Errorf("it holds the votes of signer %q, and this is %q", theirs.Name, ours.Name)
	}
	return err
}
