package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
)

func (a *app) rotateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "rotate",
		Short: "Replace this machine's WireGuard key now; it does so weekly by itself",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			machine, err := a.rotate(a.agent())
			if err != nil {
				return err
			}
			return a.print(machine, func() { a.say("The node key is now %s (generation %d).", machine.NodeKey, machine.Generation) })
		}),
	}
}

// rotate does not count toward --timeout the time in which the agent prepares its peers for the new key.
// That time grows with their number, and the agent ends it whether or not they answer.
func (a *app) rotate(client *control.Client) (control.Machine, error) {
	ctx, cancel := context.WithCancelCause(a.ctx)
	deadline := time.AfterFunc(a.timeout, func() { cancel(context.DeadlineExceeded) })
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		a.watchPreparation(ctx, client, func() { deadline.Reset(a.timeout) })
	}()
	machine, err := control.RotateRoute.Call(ctx, client, control.None{})
	cancel(nil)
	<-watched
	deadline.Stop()
	return machine, err
}

// watchPreparation calls underWay each time that it finds the agent preparing its peers, until ctx ends.
func (a *app) watchPreparation(ctx context.Context, client *control.Client, underWay func()) {
	for told := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(time.Second, a.timeout/4)):
		}
		peers, err := control.PreparingRoute.Call(ctx, client, control.None{})
		if err != nil || peers == 0 { // an agent of 0.9.1 lacks the route, and prepares nobody
			continue
		}
		underWay()
		if !told {
			told = true
			a.note("Preparing %d peers for the new key.", peers)
		}
	}
}
