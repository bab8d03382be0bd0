package cli

import (
	"cmp"
	"reflect"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/role/agent"
)

const defaultDepot = "default"

func init() { register(groupMachines, (*app).joinCommand) }

// enrolFlags say who a machine is.
type enrolFlags struct {
	name, depot string
	mesh        meshFlags
}

func (f *enrolFlags) bind(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.name, "name", "", "the machine's name (default: the host's)")
	cmd.Flags().StringVar(&f.depot, "depot", "", "its depot (default: the token's, else \""+defaultDepot+"\")")
	f.mesh.bind(cmd)
}

func tokenFileFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "token-file", "", "read the join token from this `file` (default: the terminal or standard input)")
}

// who fills in the name and depot, and checks them.
func (f *enrolFlags) who(tokenDepot string) (control.Enrolment, error) {
	who := control.Enrolment{Name: composed(cmp.Or(f.name, hostname())), Depot: cmp.Or(composed(f.depot), tokenDepot, defaultDepot)}
	if err := trust.CheckName(who.Name); err != nil {
		return who, invalid("--name %q: %v", who.Name, err)
	}
	if err := trust.CheckName(who.Depot); err != nil {
		return who, invalid("--depot %q: %v", who.Depot, err)
	}
	return who, nil
}

func (a *app) joinCommand() *cobra.Command {
	var flags enrolFlags
	var tokenFile string
	cmd := &cobra.Command{
		Use:   "join",
		Short: "Put this machine on the mesh, with a token",
		Long: `Put this machine on the mesh, with a token from ` + "`meshlock token create`" + `. The token
says which network to trust and where its replicas are.

With the package, the agent's service is started and enabled. Otherwise an agent is
started in the background, if none is running. The settings given here are
saved. An interrupted join is safe to repeat, and uses the token once.`,
		Example: "  meshlock join --token-file leeds.token\n  meshlock join --name laptop-17 --socks 127.0.0.1:1080 < token",
		Args:    noSecretArgument,
		RunE:    a.run(func([]string) error { return a.join(&flags, tokenFile) }),
	}
	flags.bind(cmd)
	tokenFileFlag(cmd, &tokenFile)
	return cmd
}

func (a *app) join(flags *enrolFlags, tokenFile string) error {
	token, err := a.readToken(tokenFile)
	if err != nil {
		return err
	}
	if flags.name = cmp.Or(flags.name, token.Name); token.Name != "" && trust.FoldName(composed(flags.name)) != trust.FoldName(token.Name) {
		return invalid("the token replaces %q, and admits only a machine of that name", token.Name).WithHint("leave --name out")
	}
	var machine control.Machine
	err = a.enrol(flags, token.Grant.Depot, func(who control.Enrolment) (err error) {
		machine, err = call(a, a.agent(), control.JoinRoute, control.JoinRequest{Enrolment: who, Token: token.Reveal()})
		return err
	})
	if control.Is(err, control.Unavailable) {
		if status, statusErr := call(a, a.agent(), control.StatusRoute, control.None{}); statusErr == nil && !status.Ready {
			return unfinishedJoin(&status)
		}
	}
	if err != nil {
		return err
	}
	if err := flags.confirmedBy(&machine, token.Grant.Depot); err != nil {
		return err
	}
	if status, err := call(a, a.agent(), control.StatusRoute, control.None{}); err == nil && status.Agent != nil {
		for _, trouble := range status.Agent.Troubles {
			a.note("Warning: %s. To mend it, %s.", trouble.Detail, trouble.Next)
		}
	}
	if ends := machine.Ends(); ends != "" {
		a.note("Its membership ends %s.", ends)
	}
	return a.print(machine, func() { a.say("This machine is %s in depot %s, at %s.", machine.Name, machine.Depot, machine.MeshIP) })
}

// confirmedBy refuses to call a join done if an earlier one has made another machine than the flags and the token ask for.
func (f *enrolFlags) confirmedBy(machine *control.Machine, tokenDepot string) error {
	if f.name != "" && composed(f.name) != machine.Name {
		return control.Errorf(control.Refused, "this machine has already joined, as %q", machine.Name).
			WithHint("to rename it, `meshlock leave` and join with a new token")
	}
	for _, depot := range []string{composed(f.depot), tokenDepot} {
		if depot != "" && trust.FoldName(depot) != trust.FoldName(machine.Depot) {
			return control.Errorf(control.Refused, "this machine has already joined, in depot %q and not %q", machine.Depot, depot).
				WithHint("to move it, `meshlock leave` and join again")
		}
	}
	return nil
}

func unfinishedJoin(status *control.Status) error {
	if status.Problem == agent.ErrNotEnrolled.Error() {
		return control.Errorf(control.Unavailable, "not joined: the agent has no join under way, as when `meshlock leave` has abandoned it").
			WithHint("repeat the command if this machine is still to join")
	}
	return control.Errorf(control.Unavailable, "not joined yet: %s", status.Problem).
		WithHint("the agent keeps trying; a replica must be reachable, and a quorum of signers running, with one that may grant any tags of the token; while old agents are supported, that must be its issuer")
}

// enrol makes a request of the agent, which it starts if none is running. After
// a refusal it stops the one that it started.
func (a *app) enrol(flags *enrolFlags, tokenDepot string, request func(control.Enrolment) error) error {
	dir := a.dir(home.Agent)
	who, err := flags.who(tokenDepot)
	if err != nil {
		return err
	}
	config, err := flags.mesh.config(dir)
	if err != nil {
		return err
	}
	if saved, _ := dir.Config(); !reflect.DeepEqual(saved, config) {
		who.Config = &config
	}
	started, err := a.ensureAgent(dir, &flags.mesh)
	if err != nil {
		return err
	}
	err = request(who)
	if err != nil && !control.Is(err, control.Unavailable) {
		if started != nil {
			_ = started.stop() // the refusal is what to report
		}
		return err
	}
	if err := a.startAtBoot(dir); err != nil {
		return err
	}
	if started != nil {
		a.note("%s", started.whereabouts)
	}
	return err
}
