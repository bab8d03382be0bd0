// Package cli is the meshlock command.
//
// Each file holds one family of commands and registers them. A command reads
// its input, calls a daemon through package control or works on files, and
// hands its result to app.print, which writes either JSON or text.
package cli

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// app is one run of the command: its streams and the flags that all share.
type app struct {
	ctx    context.Context
	in     io.Reader
	out    *terminal.Sticky
	errOut io.Writer

	dirFlag string
	json    bool
	yes     bool
	dryRun  bool
	local   bool
	timeout time.Duration
	// allowUnreached is the percentage of each depot that a wait may miss.
	allowUnreached float64

	// clients has one for each directory, so that a head which was confirmed binds the rest of the command.
	clients map[string]*control.Client
	// desk stands for every node, if the command was given a permitFile.
	desk       *control.Client
	permitFile string
	// parsed is set once the command line has been accepted.
	parsed bool
	// printed is set once a result has been written.
	printed bool
	// bar shows the task that a workflow has under way, if any.
	bar *terminal.Progress
}

// The sections of the top-level help.
const (
	groupSetUp    = "Set up and run"
	groupMachines = "Machines"
	groupAnswers  = "Answers"
	groupTrust    = "Signers and the lock"
	groupUpkeep   = "Upkeep"
)

type registration struct {
	group string
	build func(*app) *cobra.Command
}

var registry []registration

// register adds top-level commands to a section of the help.
func register(group string, builders ...func(*app) *cobra.Command) {
	for _, build := range builders {
		registry = append(registry, registration{group, build})
	}
}

// Main runs the command line and returns the exit code.
func Main(ctx context.Context, args []string, in io.Reader, out, errOut io.Writer) int {
	a := &app{ctx: ctx, in: in, out: &terminal.Sticky{W: out}, errOut: errOut, clients: map[string]*control.Client{}}
	root := a.root()
	root.InitDefaultCompletionCmd()
	if completion, _, err := root.Find([]string{"completion"}); err == nil {
		a.family(completion)
	}
	root.SetArgs(args)
	cmd, err := root.ExecuteC()
	if err == nil {
		err = a.out.Err
	}
	if err == nil {
		return 0
	}
	if !a.parsed {
		a.json = a.json || asksForJSON(args) // parsing stops at the first fault
		err = control.Errorf(control.Invalid, "%s", strings.TrimSpace(err.Error())).WithHint("see `%s --help`", cmd.CommandPath())
	}
	return a.report(err)
}

func asksForJSON(args []string) bool {
	if end := slices.Index(args, "--"); end >= 0 {
		args = args[:end]
	}
	return slices.Contains(args, "--json") || slices.Contains(args, "--json=true")
}

// Root returns the command tree, for generating manual pages and completions.
func Root() *cobra.Command {
	return (&app{ctx: context.Background(), out: &terminal.Sticky{W: io.Discard}, errOut: io.Discard}).root()
}

func (a *app) root() *cobra.Command {
	root := &cobra.Command{
		Use:   "meshlock",
		Short: "A key authority for a WireGuard mesh",
		Long: `meshlock decides which machines belong to a WireGuard mesh. Signers admit and
revoke machines, replicas order those changes, and the agent on each machine
verifies them and refuses every other peer.

To see it work:   meshlock demo
To set it up:     meshlock init --help`,
		Version:           version().Version,
		SilenceErrors:     true,
		SilenceUsage:      true,
		DisableAutoGenTag: true,
		PersistentPreRunE: func(*cobra.Command, []string) error {
			if a.timeout <= 0 {
				return errors.New("--timeout must be above zero")
			}
			return nil
		},
		RunE: a.listMembers,
	}
	root.SetIn(a.in)
	root.SetOut(a.out)
	root.SetErr(a.errOut)
	flags := root.PersistentFlags()
	flags.StringVar(&a.dirFlag, "dir", "", "the `directory` of the replica, signer or agent (default $MESHLOCK_DIR, else the role's own)")
	flags.BoolVar(&a.json, "json", false, "print the result as JSON")
	flags.BoolVarP(&a.yes, "yes", "y", false, "do not ask for confirmation")
	flags.DurationVar(&a.timeout, "timeout", 30*time.Second, "how long to wait for each answer")
	cobra.CheckErr(root.MarkPersistentFlagDirname("dir"))
	for _, title := range []string{groupSetUp, groupMachines, groupAnswers, groupTrust, groupUpkeep} {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	}
	for _, r := range registry {
		cmd := r.build(a)
		cmd.GroupID = r.group
		root.AddCommand(cmd)
	}
	a.withPermits(root)
	guardFlags(root)
	root.SetHelpCommandGroupID(groupUpkeep)
	root.SetCompletionCommandGroupID(groupUpkeep)
	return root
}

// run adapts a command's body for cobra.
func (a *app) run(body func(args []string) error) func(*cobra.Command, []string) error {
	return func(_ *cobra.Command, args []string) error {
		a.parsed = true
		return body(args)
	}
}

// family makes a command that only holds others. A mistyped member is an error,
// not a page of help and success.
func (a *app) family(cmd *cobra.Command, members ...func(*app) *cobra.Command) *cobra.Command {
	cmd.Args = cobra.NoArgs
	cmd.RunE = a.listMembers
	for _, build := range members {
		cmd.AddCommand(build(a))
	}
	return cmd
}

// listMembers prints a family's help, which is no result.
func (a *app) listMembers(cmd *cobra.Command, _ []string) error {
	if a.json {
		return errors.New("a command is missing")
	}
	return cmd.Help()
}

// call makes one control call within --timeout.
func call[Q, R any](a *app, client *control.Client, route control.Route[Q, R], request Q) (R, error) {
	ctx, cancel := context.WithTimeout(a.ctx, a.timeout)
	defer cancel()
	return route.Call(ctx, client, request)
}

// refuseEmpty is for flags that narrow a command, which a script's unset variable would otherwise widen to everything.
func refuseEmpty(cmd *cobra.Command, flags ...string) error {
	for _, flag := range flags {
		if cmd.Flags().Changed(flag) && cmd.Flag(flag).Value.String() == "" {
			return invalid("--%s is empty", flag)
		}
	}
	return nil
}

func refuseEmptyDepot(cmd *cobra.Command, _ []string) error { return refuseEmpty(cmd, "depot") }

// withDryRun gives --dry-run to a command that honours it.
func (a *app) withDryRun(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().BoolVar(&a.dryRun, "dry-run", false, "say what would be done, and do nothing")
	return cmd
}
