package cli

import (
	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
)

// withLocal gives --local to a command that calls requireCurrent.
func (a *app) withLocal(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().BoolVar(&a.local, "local", false, "answer from this node's own head, which may be old, without asking a quorum")
	return cmd
}

// currentAuthority is authority for a command that shows it.
func (a *app) currentAuthority() (*control.Authority, error) {
	if err := a.requireCurrent(a.client(anyRole...)); err != nil {
		return nil, err
	}
	return a.authority()
}

// requireCurrent comes before an answer about the network. On a machine it implies --local.
func (a *app) requireCurrent(client *control.Client) error {
	ownHead, err := a.service(client).RequireCurrent(a.ctx, a.local)
	a.local = a.local || ownHead
	return err
}

// authority asks the local node who is trusted at its head.
func (a *app) authority() (*control.Authority, error) {
	return a.service(a.client(anyRole...)).Authority(a.ctx)
}
