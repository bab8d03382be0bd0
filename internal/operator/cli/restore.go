package cli

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/operator/daemon"
	"meshlock/internal/protocol/ledger"
)

func init() { register(groupUpkeep, (*app).restoreCommand) }

func (a *app) restoreCommand() *cobra.Command {
	var (
		withPermits    bool
		passphraseFile string
	)
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Put a backup into a stopped replica's or signer's directory",
		Long: `Put a backup into a stopped replica's or signer's directory. The backup is verified
first, and the store that it replaces is moved aside, not erased. So are keys and
settings that are damaged. A new directory needs a backup that was made --with-keys.

Permits are in the log. Releases up to 0.8.0 kept them in a file, which is restored
only with --with-permits, because one whose withdrawal never reached the log would
work again. A directory that has that file keeps its own.

The node catches up with the others before it votes or answers. Never run a
restored signer beside the original.`,
		Args: cobra.ExactArgs(1),
		RunE: a.run(func(args []string) error {
			passphrase, err := a.givenPassphrase(passphraseFile)
			if err != nil {
				return err
			}
			file, err := a.openBackup(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			defer context.AfterFunc(a.ctx, file.Close)()
			dir := a.dir(file.Card.Role)
			result, err := a.restore(dir, file, withPermits, passphrase)
			if err != nil {
				return err
			}
			// An older release's backup may hold such settings, and also the only copy of the keys.
			if config, err := dir.Config(); err == nil {
				if err := daemon.CheckConfig(dir, config); err != nil {
					a.note("Correct %s before you start the node: %v.", dir.ConfigPath(), err)
				}
			}
			return a.print(result, func() { a.sayRestored(result) })
		}),
	}
	cmd.Flags().BoolVar(&withPermits, "with-permits", false, "also restore the file of permits that 0.8.0 or older kept")
	bindPassphraseCheck(cmd, &passphraseFile)
	return cmd
}

// openBackup gives up at a signal, since a pipe may never be written to.
func (a *app) openBackup(path string) (*home.Backup, error) {
	var file *home.Backup
	opened := make(chan error, 1)
	go func() {
		var err error
		file, err = home.OpenBackup(path)
		opened <- err
	}()
	select {
	case <-a.ctx.Done():
		return nil, a.ctx.Err()
	case err := <-opened:
		if err != nil {
			return nil, blameBackup(err, "")
		}
		return file, nil
	}
}

func (a *app) sayRestored(result backupResult) {
	if result.NoLog {
		a.say("Restored the keys and settings. The backup holds no log.")
	} else {
		a.say("Restored the log up to height %d. Start the node, and it catches up from there.", result.Height)
	}
	if result.Aside != "" {
		a.say("The old store is in %s; delete it when all is well.", result.Aside)
	}
	for _, path := range result.Replaced {
		a.say("A file that was replaced is now %s.", path)
	}
	if result.Keys && result.KeysUnchecked {
		a.say("The backup's keys have no checksum, so only their form was checked. The signer's start, or --passphrase-file, shows whether they are sound.")
	}
	if result.PermitsLeft {
		a.say("The backup's permits were left out. To take them, repeat this with --with-permits; those that the log shows as withdrawn stay refused.")
	}
}

// blameBackup calls a backup bad unless the error is the system's, such as a full disk.
func blameBackup(err error, prefix string) error {
	errno, system := errors.AsType[syscall.Errno](err)
	if system && !slices.Contains([]syscall.Errno{syscall.ENOENT, syscall.EEXIST, syscall.EISDIR, syscall.ENAMETOOLONG}, errno) || errors.Is(err, home.ErrWrongPassphrase) {
		return err
	}
	return invalid("%s%v", prefix, err)
}

func (a *app) restore(dir home.Dir, file *home.Backup, withPermits bool, passphrase string) (result backupResult, err error) {
	err = dir.AsOwner(func() (err error) {
		result, err = a.adoptBackup(dir, file, withPermits, passphrase)
		return err
	})
	return result, err
}

func (a *app) adoptBackup(dir home.Dir, file *home.Backup, withPermits bool, passphrase string) (result backupResult, err error) {
	_, absent := os.Stat(string(dir))
	if err := dir.Make(); err != nil {
		return result, err
	}
	unlock, err := dir.AwaitLock(a.ctx)
	if err != nil {
		return result, err
	}
	defer unlock()
	if errors.Is(absent, fs.ErrNotExist) {
		defer dir.RemoveIfEmpty()
	}
	backup, err := dir.NewScratch()
	if err != nil {
		return result, err
	}
	defer backup.Remove()
	if err := backup.Unpack(file); a.ctx.Err() != nil {
		return result, a.ctx.Err()
	} else if err != nil {
		return result, blameBackup(err, "")
	}
	adoption, err := dir.PlanAdoption(backup.Dir, passphrase)
	if err == nil {
		if !adoption.Keys {
			passphrase = "" // it is that of the keys which stay, and the backup's may have another
		}
		result, _, err = verifyNode(backup.Dir, backup.Dir, backup.HasKeys(), passphrase)
	}
	if err == nil && adoption.Store {
		err = markRestored(backup.Dir)
	}
	if err != nil {
		return result, blameBackup(err, file.Path()+" cannot be restored here: ")
	}
	result.File, result.Keys = file.Path(), adoption.Keys
	if _, damage := migrate.ReadPermits(dir.Permits()); damage != nil || !dir.HasPermits() {
		if result.PermitsLeft = backup.HasPermits() && !withPermits; result.PermitsLeft {
			os.Remove(backup.Permits())
		}
		adoption.TakePermits()
	}
	suffix, displaced := "-before-"+time.Now().UTC().Format("20060102-150405.000"), adoption.Displaced()
	for _, name := range displaced {
		if dir.Path(name) == dir.Data() {
			result.Aside = dir.Data() + suffix
		} else {
			result.Replaced = append(result.Replaced, dir.Path(name+suffix))
		}
	}
	if result.Aside != "" || len(displaced) > 0 && dir.HasKeys() {
		if err := a.confirm("Replace %s in %s from a backup at height %d?", strings.Join(displaced, ", "), dir, result.Height); err != nil {
			return result, err
		}
	}
	return result, adoption.Apply(suffix)
}

// markRestored also shows that the store opens as its node will open it.
func markRestored(backup home.Dir) error {
	genesis, err := backup.Genesis()
	if err != nil {
		return err
	}
	db, err := kv.Open(backup.Data())
	if err != nil {
		return err
	}
	l, err := ledger.OpenHead(db, genesis, new(trust.Verifier))
	if err == nil {
		err = l.SetKept(false)
	}
	return errors.Join(err, db.Close())
}
