package cli

import (
	"cmp"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"meshlock"
)

// release is set by the linker when a package is built.
var release string

type versionInfo struct {
	Version  string `json:"version"`
	Commit   string `json:"commit,omitempty"`
	Modified bool   `json:"modified"`
	Go       string `json:"go"`
	Platform string `json:"platform"`
}

func init() { register(groupUpkeep, (*app).versionCommand) }

func version() versionInfo {
	v := versionInfo{Version: cmp.Or(release, meshlock.Release()), Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	build, ok := debug.ReadBuildInfo()
	if !ok {
		return v
	}
	for _, setting := range build.Settings {
		switch setting.Key {
		case "vcs.revision":
			v.Commit = setting.Value
		case "vcs.modified":
			v.Modified = setting.Value == "true"
		}
	}
	return v
}

func (a *app) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Say what was built",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			v := version()
			return a.print(v, func() {
				a.say("meshlock %s, %s, %s", v.Version, v.Go, v.Platform)
				if v.Modified {
					a.say("commit %s, with local changes", v.Commit)
				} else if v.Commit != "" {
					a.say("commit %s", v.Commit)
				}
			})
		}),
	}
}
