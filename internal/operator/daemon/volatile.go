package daemon

import (
	"cmp"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/home"
)

// VolatileDirs lists where a node may keep files that must not fail with its disk. They last until the host restarts.
func VolatileDirs(dir home.Dir) []string {
	paths := []string{runPath(dir, "state")}
	if own := cmp.Or(os.Getenv("XDG_RUNTIME_DIR"), os.Getenv("RUNTIME_DIRECTORY")); own != "" {
		paths = append(paths, filepath.Join(own, filepath.Base(paths[0])))
	}
	return paths
}

// makeVolatile returns the first of those that can be written, or nothing.
func makeVolatile(dir home.Dir) string {
	_ = os.Mkdir(metDir, 0o755) // as WireGuard makes it
	for _, path := range VolatileDirs(dir) {
		if _ = os.Mkdir(path, 0o700); unix.Access(path, unix.W_OK) == nil {
			return path
		}
	}
	return ""
}

// A remadeDir is made again before each new file, since a logout removes all of $XDG_RUNTIME_DIR.
type remadeDir struct{ disk.Dir }

func (d remadeDir) Write(name string, pieces ...[]byte) error {
	_ = os.Mkdir(string(d.Dir), 0o700) // it is usually there
	return d.Dir.Write(name, pieces...)
}
