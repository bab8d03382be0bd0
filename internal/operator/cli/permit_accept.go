package cli

import (
	"cmp"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/proposal"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/permit"
)

type acceptedPermit struct {
	control.Permit
	// Lines are for the end of the permit's file. They say how this signer is reached, and hold no secret.
	Lines string `json:"lines"`
}

func (a *app) permitAccept() *cobra.Command {
	var address string
	cmd := &cobra.Command{
		Use:   "accept LABEL|KEY",
		Short: "Let another signer's permit revoke and suspend on this signer too",
		Long: `Let another signer's permit revoke and suspend on this signer's tickets. Its daily
limit is then one for all those signers, and without a quorum each uses only its share.
The issuer must be running, to give up part of the limit. Only the permit's
withdrawal undoes this.

Reading and fetching tokens need no acceptance. For any permit, the command prints
this signer's addresses and certificate, to be added to the end of the permit's file.

Any signer can give a permit any label. With --yes, give the start of the key that
its holder was given.`,
		Example: "  meshlock permit accept mdm >> mdm.permit",
		Args:    cobra.ExactArgs(1),
		RunE: a.run(func(args []string) error {
			accepted, err := a.acceptPermit(args[0], address)
			if err != nil {
				return err
			}
			return a.print(accepted, func() { a.say("%s", accepted.Lines) })
		}),
	}
	cmd.Flags().StringVar(&address, "address", "", "the `host:port` at which token fetch reaches this signer (default: its --permit-listen)")
	return cmd
}

func (a *app) acceptPermit(name, address string) (accepted acceptedPermit, _ error) {
	if err := a.catchUp(); err != nil {
		return accepted, err
	}
	held, err := call(a, a.signer(), control.PermitListRoute, control.None{})
	found := slices.DeleteFunc(held.Permits, func(p control.Permit) bool {
		return composed(p.Label) != composed(name) && !proposal.NamesKey(name, p.Key)
	})
	switch {
	case err != nil:
		return accepted, err
	case len(found) == 0:
		return accepted, control.Errorf(control.NotFound, "no permit has that label or key").WithHint("`meshlock permit list` shows them")
	case len(found) > 1:
		return accepted, invalid("that names %d permits", len(found)).WithHint("give the key that `meshlock permit list` shows")
	case a.yes && !proposal.NamesKey(name, found[0].Key):
		return accepted, invalid("with --yes, give the permit's key, since a stolen signer could have made one with that label").
			WithHint("`meshlock permit list` shows the keys")
	case held.API == nil && held.Listen == "":
		return accepted, invalid("this signer has no port for permits").WithHint("restart it with --api or --permit-listen")
	}
	p := found[0]
	if held.Listen != "" {
		port, err := a.permitPort(cmp.Or(address, held.Listen))
		if err != nil {
			return accepted, err
		}
		accepted.Lines = permit.PortLine(port)
	}
	if held.API != nil {
		accepted.Lines += permit.APILines(held.API.URL, held.API.Certificate)
	}
	if err := a.confirm("Accept the permit %q of %s, with key %s? Until %s it may: %s.", p.Label, p.Issuer, short(p.Key), p.Expires.Format(time.RFC3339), scopesText(p)); err != nil {
		return accepted, err
	}
	if _, err := call(a, a.signer(), control.PermitAcceptRoute, p.Key); err != nil {
		return accepted, err
	}
	accepted.Permit, err = call(a, a.signer(), control.PermitCheckRoute, p.Key)
	return accepted, err
}
