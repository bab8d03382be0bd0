package drive

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
)

// settling is more than the 8 s for which the replicas' links must have stood before signers shorten their wait.
const settling = 12 * time.Second

// restartSigners restarts every signer at once, under replicas and machines that have long been well.
func (w *world) restartSigners(ctx context.Context, r *rand.Rand) error {
	pause(ctx, settling)
	w.visiting.Lock()
	defer w.visiting.Unlock()
	err := restart(ctx, append([]*client{w.stolen}, w.signers...), record.Together, hold(r), untouched)
	signer := pick(r, w.signers)
	await(ctx, check.Reach, func() bool { return signer.withdraw(ctx, "unused-"+record.Now().String()) == nil })
	return err
}

// restoreImages takes every server back to an image of its disk, which it cannot tell from a power cut. Only one site has the later blocks.
// The replicas start first, so the signers' wait is the short one. A holder that can be dialled stays cut off until the signers start.
func (w *world) restoreImages(ctx context.Context, r *rand.Rand) error {
	w.visiting.Lock()
	defer w.visiting.Unlock()
	holder := w.residents[slices.Index(firmDepots, pick(r, []string{"office", "office", "hull"}))].client
	others := slices.DeleteFunc(slices.Concat(w.everyone(), w.relays), func(c *client) bool { return c == holder || slices.Contains(w.servers(), c) })
	mendOthers, err := w.cutOff(others)
	pause(ctx, settling) // for their links to end, or a dead server's kernel would bring them the later blocks
	if err := errors.Join(err, w.takeImages(ctx)); err != nil {
		return err
	}
	imaged, signer := record.Now(), pick(r, w.signers)
	await(ctx, check.Reach, func() bool { return signer.withdraw(ctx, "unused-"+record.Now().String()) == nil })
	top, restore, _, err := w.stopToRestore(ctx, holder, func(data string) error { return restoreImage(filepath.Dir(data)) })
	var late []*client
	if holder.host.site.kind == record.Public {
		late = append(late, holder)
	}
	mendHolder, uncut := w.cutOff(late)
	err = errors.Join(err, uncut, restore(func() error {
		err := mendOthers()
		pause(ctx, settling+check.Silence)
		return errors.Join(err, mendHolder())
	}))
	holder.add(record.Event{Kind: record.Imaged, Began: imaged})
	return errors.Join(err, w.awaitBlock(ctx, top))
}

const imageFiles, imageBytes = ".image", ".image-bytes"

func (w *world) takeImages(ctx context.Context) (err error) {
	for _, c := range w.servers() {
		c.down(record.Freeze)
		err = errors.Join(err, c.Freeze())
	}
	pause(ctx, statusEvery) // for their last calls to return
	for _, c := range w.servers() {
		err = errors.Join(err, takeImage(string(c.Dir)))
	}
	for _, c := range w.servers() {
		err = errors.Join(err, c.Signal(syscall.SIGCONT))
		c.up()
	}
	return err
}

// takeImage keeps each file's bytes, and a hard link to the file itself. A server would tell a copy by its time of birth.
func takeImage(dir string) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		file, link, saved := filepath.Join(dir, name), filepath.Join(dir+imageFiles, name), filepath.Join(dir+imageBytes, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return errors.Join(os.Mkdir(link, 0o700), os.Mkdir(saved, 0o700))
		case entry.Type().IsRegular():
			return errors.Join(os.Link(file, link), overwrite(saved, file))
		}
		return nil
	})
}

func restoreImage(dir string) error {
	err := fs.WalkDir(os.DirFS(dir+imageBytes), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return overwrite(filepath.Join(dir+imageFiles, name), filepath.Join(dir+imageBytes, name))
	})
	return errors.Join(err, os.RemoveAll(dir+imageBytes), os.RemoveAll(dir), os.Rename(dir+imageFiles, dir))
}

func overwrite(file, from string) error {
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(file, data, 0o600)
}
