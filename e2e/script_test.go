// Package e2e drives the real binary as a user would.
//
// Each file in testdata is a testscript session. Besides testscript's own
// commands, it has:
//
//	network R S [FLAG...]       found a network of R replicas and S signers in $WORK
//	node ROLE NAME              reserve an address for a node, as $NAME_at
//	machine NAME DEPOT [SIGNER] start an agent and join it
//	start NAME [FLAG...]        start a node and wait until it answers
//	background ARG...           run the binary until it is stopped
//	crash NAME...               kill nodes
//	pause NAME, resume NAME     freeze a node's process, or wake it
//	crash-followers             kill every replica but the leader
//	lose-heads NAME...          delete stopped machines' heads; a second run deletes their shadows too
//	reboot NAME...              delete stopped machines' shadows
//	settle                      wait until all nodes hold the same head
//	meshlock ARG...             run the binary, which must succeed
//	exits CODE meshlock ARG...  run it, and require that exit code
//	eventually REGEXP meshlock ARG...  repeat it until its output matches
//	capture VAR REGEXP          keep the first group that matches in the last output
package e2e

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"meshlock/e2e/harness"
	"meshlock/e2e/short"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/localnet"
)

func TestMain(m *testing.M) {
	short.Only(
		"TestDemoNeedsNoRootNorToolchainAndLeavesNothing",
		"TestDailyOperation",
		"TestTheGuideToAccessRules",
		"TestEveryCommandIsTestedTimedAndDocumented",
		"TestImportsRunTowardTheCore",
		"TestPagesNameRealTestsAndFiles",
	)
	os.Exit(harness.Main(m))
}

type session struct {
	ctx     context.Context
	network *localnet.Network
	// reboots says that a machine which loses its heads loses its tmpfs copy too.
	reboots bool
}

func TestScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, harness.Must(filepath.Glob("testdata/*.txtar"))(t), false)
}

func TestScriptsWithHeadsLostAtAReboot(t *testing.T) {
	t.Parallel()
	runScripts(t, slices.DeleteFunc(harness.Must(filepath.Glob("testdata/*.txtar"))(t), func(path string) bool {
		return !strings.Contains(string(harness.Must(os.ReadFile(path))(t)), "\nlose-heads ")
	}), true)
}

func runScripts(t *testing.T, files []string, reboots bool) {
	commands := map[string]func(*testscript.TestScript, bool, []string){}
	for name, run := range map[string]func(*session, *testscript.TestScript, []string){
		"network": (*session).found, "node": (*session).reserve, "machine": (*session).machine,
		"background": (*session).background, "start": (*session).start, "crash": (*session).crash, "settle": (*session).settle,
		"crash-followers": (*session).crashFollowers, "lose-heads": (*session).loseHeads, "reboot": (*session).reboot,
		"pause": (*session).pause, "resume": (*session).resume,
		"meshlock": (*session).succeeds, "exits": (*session).exits, "eventually": (*session).eventually, "capture": (*session).capture,
	} {
		commands[name] = func(ts *testscript.TestScript, negated bool, args []string) {
			if negated {
				ts.Fatalf("%s cannot be negated", name)
			}
			run(ts.Value("session").(*session), ts, args)
		}
	}
	testscript.Run(t, testscript.Params{Files: files, Cmds: commands, Setup: func(env *testscript.Env) error {
		ctx, cancel := context.WithTimeout(context.Background(), harness.Patience)
		s := &session{ctx: ctx, reboots: reboots}
		env.Values["session"] = s
		env.Setenv("MESHLOCK_DIR", env.WorkDir+"/signer1")
		env.Setenv("meshlock", harness.Binary) // for a command that runs in the background
		env.Defer(func() {
			cancel()
			if s.network != nil {
				s.network.Stop()
				if env.T().(interface{ Failed() bool }).Failed() {
					env.T().Log(harness.Logs(s.network))
				}
			}
			harness.StopAll(env.WorkDir)
		})
		return nil
	}})
}

func number(ts *testscript.TestScript, text string) int {
	n, err := strconv.Atoi(text)
	ts.Check(err)
	return n
}

func (s *session) found(ts *testscript.TestScript, args []string) {
	var err error
	s.network, err = localnet.Start(s.ctx, localnet.Config{Binary: harness.Binary, Dir: ts.MkAbs("."),
		Replicas: number(ts, args[0]), Signers: number(ts, args[1]), Init: args[2:]})
	ts.Check(err)
	for _, node := range s.network.Nodes() {
		export(ts, node)
	}
	secrets, err := os.ReadDir(s.network.Secrets())
	ts.Check(err)
	for i, secret := range secrets {
		ts.Setenv("secret"+strconv.Itoa(i+1), "secrets/"+secret.Name())
	}
}

func export(ts *testscript.TestScript, node *localnet.Node) {
	ts.Setenv(node.Name+"_at", node.Listen())
	ts.Setenv(node.Name+"_ip", node.IP.String())
}

func (s *session) find(ts *testscript.TestScript, name string) *localnet.Node {
	node := s.network.Find(name)
	if node == nil {
		ts.Fatalf("no node is called %s", name)
	}
	return node
}

func (s *session) reserve(ts *testscript.TestScript, args []string) {
	if s.network == nil {
		s.network = localnet.New(localnet.Config{Binary: harness.Binary, Dir: ts.MkAbs(".")})
	}
	export(ts, s.network.NewNode(home.Role(args[0]), args[1]))
}

func (s *session) machine(ts *testscript.TestScript, args []string) {
	node, err := harness.Join(s.ctx, s.network, s.find(ts, append(args, "signer1")[2]), args[0], args[1])
	ts.Check(err)
	export(ts, node)
	s.settle(ts, nil)
}

func (s *session) start(ts *testscript.TestScript, args []string) {
	node := s.find(ts, args[0])
	ts.Check(node.Start(args[1:]...))
	ts.Check(node.AwaitUp(s.ctx))
}

func (s *session) background(ts *testscript.TestScript, args []string) {
	cmd := exec.CommandContext(s.ctx, harness.Binary, args...)
	cmd.Dir, cmd.Env = ts.MkAbs("."), []string{"CREDENTIALS_DIRECTORY=" + ts.Getenv("CREDENTIALS_DIRECTORY")}
	ts.Check(cmd.Start())
	go cmd.Wait() //nolint:errcheck // later commands show whether it runs
}

func (s *session) crash(ts *testscript.TestScript, names []string) {
	for _, name := range names {
		s.find(ts, name).Kill()
	}
}

func (s *session) pause(ts *testscript.TestScript, args []string) {
	ts.Check(s.find(ts, args[0]).Signal(syscall.SIGSTOP))
}

func (s *session) resume(ts *testscript.TestScript, args []string) {
	ts.Check(s.find(ts, args[0]).Signal(syscall.SIGCONT))
}

func (s *session) loseHeads(ts *testscript.TestScript, names []string) {
	for _, name := range names {
		ts.Check(harness.LoseHeads(s.find(ts, name), s.reboots))
	}
}

func (s *session) reboot(ts *testscript.TestScript, names []string) {
	for _, name := range names {
		ts.Check(harness.Reboot(s.find(ts, name)))
	}
}

func (s *session) crashFollowers(ts *testscript.TestScript, _ []string) {
	for _, replica := range s.network.Replicas {
		status, err := replica.Client().Status(s.ctx)
		if ts.Check(err); !status.Replica.Leader {
			replica.Kill()
		}
	}
}

func (s *session) settle(ts *testscript.TestScript, _ []string) {
	ts.Check(harness.Settle(s.ctx, s.network))
}

func (s *session) succeeds(ts *testscript.TestScript, args []string) {
	ts.Check(ts.Exec(harness.Binary, args...))
}

func (s *session) exits(ts *testscript.TestScript, args []string) {
	err := ts.Exec(harness.Binary, args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != number(ts, args[0]) {
		ts.Fatalf("want exit code %s, got: %v", args[0], err)
	}
}

func (s *session) eventually(ts *testscript.TestScript, args []string) {
	pattern, giveUp := regexp.MustCompile("(?m)"+args[0]), time.Now().Add(harness.Patience/3)
	for {
		out, err := s.network.Run(s.ctx, "", append([]string{"--dir", ts.Getenv("MESHLOCK_DIR")}, args[2:]...)...)
		if err != nil {
			out = append(out, err.Error()...)
		}
		if pattern.Match(out) {
			return
		}
		if time.Sleep(100 * time.Millisecond); time.Now().After(giveUp) {
			ts.Fatalf("`%s` never printed %s; last:\n%s", strings.Join(args[1:], " "), args[0], out)
		}
	}
}

func (s *session) capture(ts *testscript.TestScript, args []string) {
	match := regexp.MustCompile("(?m)" + args[1]).FindStringSubmatch(ts.ReadFile("stdout") + ts.ReadFile("stderr"))
	if match == nil {
		ts.Fatalf("no match for %s", args[1])
	}
	ts.Setenv(args[0], match[1])
}
