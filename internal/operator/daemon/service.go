package daemon

import (
	"golang.org/x/sys/unix"

	"meshlock/internal/edge/home"
)

// RestartAsService makes an agent that root starts in its service's directory run as the service would: as that user, with CAP_NET_ADMIN.
// The package gives the service's group the folder in /run that an agent needs. Without that arrangement, root's agent stays root.
func RestartAsService(dir home.Dir) error {
	var folder unix.Stat_t
	owner := dir.ForeignOwner()
	if owner == nil || unix.Stat(metDir, &folder) != nil || int(folder.Gid) != owner.Group() {
		return nil //nolint:nilerr // a host without the folder has no such service
	}
	return dir.RestartAsOwner(unix.CAP_NET_ADMIN)
}
