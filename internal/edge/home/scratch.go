package home

import (
	"os"
	"path/filepath"
	"strings"
)

const scratchPrefix = "scratch-"

// NewScratch makes a private folder in the directory, and returns its name.
func (d Dir) NewScratch() (string, error) {
	path, err := os.MkdirTemp(string(d), scratchPrefix)
	return filepath.Base(path), err
}

// clearScratch removes the folders that an interrupted backup or restore left.
func (d Dir) clearScratch() {
	entries, _ := os.ReadDir(string(d)) // they only take up space
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), scratchPrefix) && exists(d.Path(configFile)) {
			os.RemoveAll(d.Path(entry.Name()))
		}
	}
}
