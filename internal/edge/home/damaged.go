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

const lostWritesFile = "lost-writes"

// NoteLostWrites records that the store was found to lack writes that it had confirmed.
func (d Dir) NoteLostWrites(finding error) error {
	return Replace(d.Path(lostWritesFile), []byte(finding.Error()+"\n"))
}

// LostWrites returns the path of that record, or nothing if there is none.
func (d Dir) LostWrites() string {
	if path := d.Path(lostWritesFile); exists(path) {
		return path
	}
	return ""
}
