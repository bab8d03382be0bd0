package cli

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/dashboard"
	"meshlock/internal/operator/localnet"
)

func init() { register(groupAnswers, (*app).dashboardCommand) }

func (a *app) dashboardCommand() *cobra.Command {
	var listen, demo string
	var untilStopped bool
	cmd := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve a read-only view of the network on this machine (on a signer or replica)",
		Long: `Serve a read-only view of the network, and print its address. It shows what the
local signer has verified, so a hijacked coordinator cannot change who it says
is trusted. The address holds a secret, and works only from this machine.`,
		Args: cobra.NoArgs,
		RunE: a.run(func([]string) error {
			client := a.ledger()
			if _, err := call(a, client, control.GenesisRoute, control.None{}); err != nil {
				return err
			}
			server, err := dashboard.Listen(listen, client)
			if err != nil {
				return err
			}
			if err := a.print(map[string]string{"url": server.URL()}, func() { a.say("%s", server.URL()) }); err != nil {
				return err
			}
			ctx, stop := context.WithCancel(a.ctx)
			defer stop()
			if untilStopped {
				go stopWithNodes(ctx, stop, func() []*control.Client { return []*control.Client{client} })
			} else if demo != "" {
				go stopWithNodes(ctx, stop, func() []*control.Client { return nodesIn(demo) })
			}
			return server.Serve(ctx)
		}),
	}
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "the loopback `ip:port` to serve on")
	cmd.Flags().BoolVar(&untilStopped, "until-stopped", false, "end when the signer or replica does")
	cmd.Flags().StringVar(&demo, "demo", "", "end when every node of the demo in this directory has")
	cmd.Flags().Lookup("demo").Hidden = true
	return cmd
}

// stopWithNodes calls stop once none of some nodes runs.
func stopWithNodes(ctx context.Context, stop func(), nodes func() []*control.Client) {
	defer stop()
	runs := func(node *control.Client) bool {
		_, err := node.Status(ctx)
		return err == nil
	}
	for range time.Tick(250 * time.Millisecond) {
		if !slices.ContainsFunc(nodes(), runs) {
			return
		}
	}
}

func nodesIn(demo string) (nodes []*control.Client) {
	dirs, _ := localnet.Dirs(demo) // a demo that was deleted has none
	for _, dir := range dirs {
		nodes = append(nodes, control.Dial(string(dir)))
	}
	return nodes
}

// startDashboard leaves one running beside a demo's first signer, and returns its address.
func startDashboard(binary, demo string) (string, error) {
	cmd := exec.Command(binary, "dashboard", "--demo", demo, "--dir", filepath.Join(demo, "signer1"))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return "", err
	}
	defer out.Close()
	if err := cmd.Start(); err != nil {
		return "", err
	}
	var url string
	if _, err := fmt.Fscanln(out, &url); err != nil {
		return "", fmt.Errorf("the dashboard did not start: %w", errors.Join(err, cmd.Wait()))
	}
	return url, cmd.Process.Release()
}
