package home

import (
	"os"
	"slices"
)

// Two damaged stores are kept: the first, which may hold what no later one
// does, and the latest.
const (
	firstDamaged  = "data-damaged"
	latestDamaged = "data-damaged-latest"
)

// ReplaceDamaged sets the store aside, puts a fresh one in its place, and
// returns where the old one went. The caller holds the lock.
func (d Dir) ReplaceDamaged(fresh string) (aside string, err error) {
	if aside = d.Path(firstDamaged); exists(aside) {
		aside = d.Path(latestDamaged)
	}
	if err := os.RemoveAll(aside); err != nil {
		return "", err
	}
	return aside, d.replaceStore(fresh, aside)
}

// Damaged lists the stores that were set aside and that nobody has deleted.
func (d Dir) Damaged() []string {
	return slices.DeleteFunc([]string{d.Path(firstDamaged), d.Path(latestDamaged)}, func(path string) bool { return !exists(path) })
}
