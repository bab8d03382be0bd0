package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/tunnel/kernel"
)

// modeFile holds the mode of the agent's last start, if its flags or privileges
// made that differ from what the saved settings give a privileged agent.
const (
	modeFile      = "mode"
	modeTUN       = "tun\n"
	modeUserspace = "userspace\n"
)

// deviceFile says that the agent has had a TUN device, and has not been told since to do without.
const deviceFile = "had-tun"

// keepingDevice names the TUN device of an agent that has had one. So only the setting "userspace" ends that
// device and its fence: no other setting implies it, and nor does a start without the privilege.
func keepingDevice(dir home.Dir, config home.Config) home.Config {
	if !config.Userspace && (exists(dir.Path(deviceFile)) || exists(runPath(dir, "fenced"))) {
		config.TUN = cmp.Or(config.TUN, defaultTUN)
	}
	return config
}

// KeepsToUserspace reports whether the agent in dir would start without a TUN device because of these settings.
func KeepsToUserspace(dir home.Dir, config home.Config) bool {
	return WantsUserspace(config) && keepingDevice(dir, config).TUN == ""
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// noteDevice leaves for keepingDevice what a reboot would lose.
func (p *meshPlan) noteDevice(dir home.Dir) error {
	switch path := dir.Path(deviceFile); {
	case exists(path) == (p.tun != ""):
		return nil
	case p.tun == "":
		return os.Remove(path)
	default:
		return replaceDetached(path, nil)
	}
}

// Fence makes mesh addresses unreachable if the agent in dir would do so at its
// start, and reports whether it would. It writes no file, so it can run early in a boot.
func Fence(dir home.Dir) (bool, error) {
	held, err := os.ReadDir(dir.Data())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if len(held) == 0 || lastMode(dir) == modeUserspace {
		return false, nil
	}
	config, _ := dir.Config() // damaged settings exclude nothing
	exclude, _ := parseExcluded(config.Exclude)
	return true, kernel.Fence(cmp.Or(config.TUN, defaultTUN), exclude...)
}

// liftOwnFence removes the fence of an agent that has had a TUN device since the boot, and is now set up without one.
func liftOwnFence(dir home.Dir) error {
	trace := runPath(dir, "fenced")
	if !exists(trace) || savedMode(dir) != modeUserspace {
		return nil
	}
	if err := kernel.LiftFence(); err != nil {
		return err
	}
	return os.Remove(trace)
}

// noteFenced leaves the trace that liftOwnFence looks for. Without it the fence only stays.
func noteFenced(dir home.Dir) {
	if file, err := disk.OpenShared(runPath(dir, "fenced")); err == nil {
		file.Close()
	}
}

func parseExcluded(texts []string) (ranges []netip.Prefix, _ error) {
	if len(texts) > kernel.MaxExcluded {
		return nil, fmt.Errorf("exclude takes at most %d ranges", kernel.MaxExcluded)
	}
	for _, text := range texts {
		part, err := netip.ParsePrefix(text)
		if err != nil || part != part.Masked() || !kernel.InMesh(part) || part == trust.MeshPrefix {
			return nil, fmt.Errorf("exclude %q is not a part of %s, such as 100.100.0.0/16 or 100.100.2.136/32", text, trust.MeshPrefix)
		}
		ranges = append(ranges, part)
	}
	return ranges, nil
}

func lastMode(dir home.Dir) string {
	noted, _ := home.ReadFile(dir.Path(modeFile)) // it is usually absent
	if mode := string(noted); mode == modeTUN || mode == modeUserspace {
		return mode
	}
	return savedMode(dir)
}

// savedMode takes unreadable settings for the defaults, so that damage leaks nothing.
func savedMode(dir home.Dir) string {
	if config, err := dir.Config(); err == nil && KeepsToUserspace(dir, config) {
		return modeUserspace
	}
	return modeTUN
}

// noteMode leaves for Fence what the saved settings cannot tell it.
func (p *meshPlan) noteMode(dir home.Dir) error {
	mode := modeTUN
	if p.tun == "" {
		mode = modeUserspace
	}
	switch mode {
	case lastMode(dir):
		return nil
	case savedMode(dir):
		return os.Remove(dir.Path(modeFile))
	}
	return replaceDetached(dir.Path(modeFile), []byte(mode))
}
