package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"syscall"

	"github.com/spf13/cobra"

	"meshlock/internal/control"
	"meshlock/internal/home"
	"meshlock/internal/trust"
)

const (
	defaultDepot = "default"
	agentLog     = "agent.log"
)

func init() { register(groupMachines, (*app).joinCommand) }

// enrolFlags say who a machine is.
type enrolFlags struct {
	tokenFile, name, depot string
	mesh                   meshFlags
}

func (f *enrolFlags) bind(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.tokenFile, "token-file", "", "read the join token from this `file` (default: the terminal or standard input)")
	cmd.Flags().StringVar(&f.name, "name", "", "the machine's name (default: the host's)")
	cmd.Flags().StringVar(&f.depot, "depot", "", "its depot (default: the token's, else \""+defaultDepot+"\")")
	f.mesh.bind(cmd)
}

// settle fills in the name and depot, and checks them.
func (f *enrolFlags) settle(tokenDepot string) error {
	f.name, f.depot = cmp.Or(f.name, hostname()), cmp.Or(f.depot, tokenDepot, defaultDepot)
	if err := trust.CheckName(f.name); err != nil {
		return invalid("--name %q: %v", f.name, err)
	}
	if err := trust.CheckName(f.depot); err != nil {
		return invalid("--depot %q: %v", f.depot, err)
	}
	return nil
}

func (a *app) joinCommand() *cobra.Command {
	var flags enrolFlags
	cmd := &cobra.Command{
		Use:   "join",
		Short: "Put this machine on the mesh, with a token",
		Long: `Put this machine on the mesh, with a token from ` + "`meshlock token create`" + `. The token
says which network to trust and where its replicas are.

If no agent is running, one is started in the background. The settings given
here are saved. An interrupted join is safe to repeat, and uses the token once.`,
		Example: "  meshlock join --token-file leeds.token\n  meshlock join --name laptop-17 --socks 127.0.0.1:1080 < token",
		Args:    noSecretArgument,
		RunE:    a.run(func([]string) error { return a.join(&flags) }),
	}
	flags.bind(cmd)
	return cmd
}

func (a *app) join(flags *enrolFlags) error {
	dir := a.dir(home.Agent)
	config, err := flags.mesh.config(dir)
	if err != nil {
		return err
	}
	token, err := a.readToken(flags.tokenFile)
	if err == nil {
		err = flags.settle(token.Grant.Depot)
	}
	if err != nil {
		return err
	}
	request := control.JoinRequest{Token: token.Reveal(), Name: flags.name, Depot: flags.depot}
	if saved, _ := dir.Config(); !reflect.DeepEqual(saved, config) {
		request.Config = &config
	}
	started, err := a.ensureAgent(dir, &flags.mesh)
	if err != nil {
		return err
	}
	machine, err := call(a, a.agent(), control.JoinRoute, request)
	if control.Is(err, control.Unavailable) {
		if status, statusErr := call(a, a.agent(), control.StatusRoute, control.None{}); statusErr == nil && !status.Ready {
			return control.Errorf(control.Unavailable, "not joined yet: %s", status.Problem).
				WithHint("the agent keeps trying; the signer that issued the token must be running, and a replica reachable")
		}
	} else if err != nil && started != nil {
		_ = started.Signal(syscall.SIGTERM) // it was started only for this join
		a.awaitStop(dir)                    //nolint:errcheck // the refusal says more
	}
	if err != nil {
		return err
	}
	if started != nil {
		a.note("The agent runs in the background as process %d, and logs to %s. `meshlock stop` ends it.", started.Pid, dir.Path(agentLog))
	}
	return a.print(machine, func() { a.say("This machine is %s in depot %s, at %s.", machine.Name, machine.Depot, machine.MeshIP) })
}

// ensureAgent starts an agent in the background unless one is running, and returns its process if it did.
func (a *app) ensureAgent(dir home.Dir, mesh *meshFlags) (*os.Process, error) {
	answers := func() error {
		_, err := call(a, a.agent(), control.StatusRoute, control.None{})
		return err
	}
	if err := answers(); !control.Is(err, control.Unavailable) {
		return nil, err
	}
	if err := dir.Make(); err != nil {
		return nil, err
	}
	unlock, err := dir.Lock()
	if errors.Is(err, home.ErrInUse) { // it is starting
		return nil, a.poll("the agent to start", func() (bool, error) { return answers() == nil, nil })
	} else if err != nil {
		return nil, err
	}
	_, err = mesh.save(dir)
	if unlock(); err != nil {
		return nil, err
	}
	cmd, err := startAgent(dir)
	if err != nil {
		return nil, err
	}
	exited := make(chan error, 1)
	go func() { exited <- cmd.Wait() }()
	return cmd.Process, a.poll("the agent to start", func() (bool, error) {
		select {
		case <-exited:
			return false, fmt.Errorf("the agent could not start: %s", lastLine(dir.Path(agentLog)))
		default:
			return answers() == nil, nil
		}
	})
}

func startAgent(dir home.Dir) (*exec.Cmd, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	path, err := filepath.Abs(string(dir))
	if err != nil {
		return nil, err
	}
	log, err := os.OpenFile(dir.Path(agentLog), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(self, "agent", "run", "--dir", path)
	cmd.Stderr, cmd.Dir, cmd.SysProcAttr = log, "/", &syscall.SysProcAttr{Setsid: true}
	return cmd, cmd.Start()
}

func lastLine(path string) string {
	log, _ := home.ReadFile(path) // it only adds to an error
	log = bytes.TrimSpace(log)
	return string(bytes.TrimPrefix(log[bytes.LastIndexByte(log, '\n')+1:], []byte("meshlock: ")))
}
