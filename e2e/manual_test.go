package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

var (
	codeBlock  = regexp.MustCompile("(?s)```sh\n(.*?)\n(.*?)```")
	hostPort   = regexp.MustCompile(`[a-z]+\d*:74\d\d`)
	identityOf = regexp.MustCompile(`[A-Z0-9]+_IDENTITY`)
	proposalID = regexp.MustCompile(`Proposal (\w+) is approved by`)
)

// A reader follows the manual on a network whose hosts are directories here.
// It agrees to every question, and stands in for systemd.
type reader struct {
	t        *testing.T
	ctx      context.Context
	network  *localnet.Network
	proposal string
}

func newReader(t *testing.T) *reader {
	t.Parallel()
	r := &reader{t: t, ctx: harness.Context(t)}
	r.network = harness.Start(t, localnet.Config{Replicas: 3, SignerNames: []string{"alice", "bob", "carol", "dave"}})
	for _, name := range []string{"web1", "laptop1"} {
		harness.Must(harness.Join(r.ctx, r.network, r.host("dave"), name, "leeds"))(t)
	}
	secret := harness.Must(filepath.Glob(r.network.Secrets() + "/*"))(t)[0]
	r.check(os.Rename(secret, filepath.Join(r.network.Dir, "secret")))
	r.check(os.WriteFile(filepath.Join(r.network.Dir, "passphrase"), []byte("correct horse\n"), 0o600))
	return r
}

func (r *reader) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// host makes a new one at its first mention.
func (r *reader) host(name string) *localnet.Node {
	if node := r.network.Find(name); node != nil {
		return node
	} else if strings.HasPrefix(name, "replica") {
		return r.network.NewNode(home.Replica, name)
	}
	node := r.network.NewNode(home.Agent, name)
	if strings.HasPrefix(name, "till") {
		r.check(node.Start())
		r.check(node.AwaitUp(r.ctx))
	}
	return node
}

func (r *reader) follow(text string) {
	for _, block := range codeBlock.FindAllStringSubmatch(text, -1) {
		hosts, placed := strings.CutPrefix(block[1], "# on ")
		if !placed {
			r.t.Fatalf("a block does not say where it runs: %s", block[0])
		}
		for name := range strings.SplitSeq(hosts, ", ") {
			for line := range strings.Lines(block[2]) {
				r.run(r.host(name), strings.TrimSpace(line))
			}
		}
	}
}

func (r *reader) run(node *localnet.Node, line string) {
	line = strings.NewReplacer("$(hostname)", node.Name, " ID", " "+r.proposal, "/var/lib/meshlock/"+string(node.Role), string(node.Dir)).Replace(line)
	line = strings.ReplaceAll(line, "10.0.0.", "replica") // the addresses that deployment.md gives them
	line = hostPort.ReplaceAllStringFunc(line, func(address string) string {
		name, port, _ := strings.Cut(address, ":")
		return r.host(name).IP.String() + ":" + port
	})
	line = identityOf.ReplaceAllStringFunc(line, func(placeholder string) string {
		return r.status(strings.ToLower(strings.TrimSuffix(placeholder, "_IDENTITY"))).Agent.Machine.Identity.String()
	})
	switch words := strings.Fields(line); {
	case words[0] == "systemctl" && words[1] == "stop":
		node.Kill()
	case words[0] == "systemctl" && words[1] == "enable" && words[2] != "--now": // it starts at the next boot
	case words[0] == "systemctl":
		r.check(node.Start())
		r.check(node.AwaitUp(r.ctx))
	case words[len(words)-1] == "&":
		r.check(node.Start(words[3 : len(words)-1]...))
		r.check(node.AwaitUp(r.ctx))
	default:
		r.shell(node, line)
	}
}

func (r *reader) shell(node *localnet.Node, line string) {
	cmd := exec.CommandContext(r.ctx, "sh", "-c", fmt.Sprintf(`meshlock() { %q "$@" --yes --timeout 2m; }; %s`, harness.Binary, line))
	cmd.Dir, cmd.Env = r.network.Dir, append(os.Environ(), "MESHLOCK_DIR="+string(node.Dir))
	out, err := cmd.CombinedOutput()
	if proposed := proposalID.FindSubmatch(out); proposed != nil && cmd.ProcessState.ExitCode() == 7 {
		r.proposal = string(proposed[1])
	} else if err != nil {
		r.t.Fatalf("on %s: %s: %v\n%s", node.Name, line, err, out)
	}
	if strings.Contains(string(out), " height ") && !strings.Contains(line, "status") {
		r.check(harness.SettleSigners(r.ctx, r.network)) // a person is slower than the log
	}
}

func (r *reader) status(name string) control.Status {
	return harness.Must(r.host(name).Client().Status(r.ctx))(r.t)
}

// requireWorking checks that updates are still sealed, and that the two machines talk.
func (r *reader) requireWorking() {
	r.shell(r.host("web1"), "meshlock rotate")
	r.shell(r.host("laptop1"), "meshlock ping web1")
}

// loseData restarts nodes together, with empty disks.
func (r *reader) loseData(nodes ...*localnet.Node) {
	for _, node := range nodes {
		node.Kill()
		r.check(os.RemoveAll(node.Dir.Data()))
	}
	r.check(localnet.Each(nodes, func(node *localnet.Node) error { return errors.Join(node.Start(), node.AwaitUp(r.ctx)) }))
}

func (r *reader) loseHeads(machine *localnet.Node, rebooted bool) {
	machine.Kill()
	r.check(errors.Join(harness.LoseHeads(machine, rebooted), machine.Start(), machine.AwaitUp(r.ctx)))
}

func (r *reader) requireSigner(name, state string) {
	if !slices.ContainsFunc(r.status("alice").Authority.Signers, func(s control.Signer) bool { return s.Name == name && s.State == state }) {
		r.t.Errorf("%s is not %s", name, state)
	}
}

func (r *reader) requireReplicas(names ...string) {
	var want, got []string
	for _, name := range names {
		want = append(want, r.host(name).Listen())
	}
	for _, replica := range r.status("alice").Authority.Replicas {
		got = append(got, replica.Address)
	}
	if !slices.Equal(got, want) {
		r.t.Errorf("the replicas are %v, want %v", got, want)
	}
}

func TestDailyOperation(t *testing.T) {
	r := newReader(t)
	page := readAll(t, "../docs/operations.md")
	replaced := regexp.MustCompile(`replica replace (\S+)`).FindStringSubmatch(page)[1]
	if !strings.Contains(readAll(t, "../docs/deployment.md"), "--address "+replaced) {
		t.Errorf("deployment.md makes no replica at %s", replaced)
	}
	r.shell(r.host("bob"), "meshlock revoke laptop1") // as deployment.md ends
	r.follow(page)
	r.host("replica3").Kill()
	r.shell(r.host("web1"), "meshlock rotate")
	r.shell(r.host("laptop2"), "meshlock ping web1")
	r.requireSigner("vault", control.SignerCurrent)
	r.requireSigner("dave", control.SignerRetired)
	r.requireReplicas("replica1", "replica2", "replica4")
	if status := r.status("alice"); status.Authority.Budget != 32 || status.Machines != 2 || status.Authority.Epoch != 6 {
		t.Errorf("the day ended with %d machines and %+v", status.Machines, status.Authority)
	}
}

func TestTheGuideToAccessRules(t *testing.T) {
	r := newReader(t)
	page := readAll(t, "../docs/access.md")
	block := func(kind string) string {
		return regexp.MustCompile("(?s)```" + kind + "\n(.*?)\n```").FindStringSubmatch(page)[1]
	}
	r.check(os.WriteFile(filepath.Join(r.network.Dir, "rules.jsonc"), []byte(block("jsonc")), 0o600))
	trying, enforcing, _ := strings.Cut(page, "## Enforce them")
	r.follow(trying)
	r.shell(r.host("alice"), "meshlock why laptop1 web1 --port 22")
	r.shell(r.host("alice"), "meshlock rules check rules.jsonc | grep -F '"+block("text")+"'")
	r.follow(enforcing)
	r.shell(r.host("alice"), "meshlock why handheld-01 web1 --port 443 --poll=false && ! meshlock why handheld-01 web1 --port 22")
}

func TestRunbooks(t *testing.T) {
	t.Parallel()
	type trial struct{ before, after func(*reader) }
	trials := map[string]trial{
		"A leaked token or permit": {
			before: func(r *reader) {
				r.shell(r.host("alice"), "meshlock token create --depot leeds --uses 5 --label imaging > leaked.token")
				r.shell(r.host("till1"), "meshlock join --name till1 --token-file leaked.token")
			},
			after: func(r *reader) {
				r.shell(r.host("alice"), "meshlock list --state revoked | grep till1")
				r.requireWorking()
			},
		},
		"A mistaken revocation": {
			before: func(r *reader) { r.shell(r.host("carol"), "meshlock revoke web1 laptop1") },
			after: func(r *reader) {
				for _, name := range []string{"web1", "laptop1"} {
					r.check(r.host(name).Await(r.ctx, "back", func(s control.Status) bool { return s.Ready && s.Agent.Machine.Generation > 0 }))
				}
				r.requireWorking()
			},
		},
		"A stolen machine": {after: func(r *reader) {
			if status := r.status("web1"); status.Machines != 1 {
				r.t.Errorf("web1 still trusts %d machines", status.Machines)
			}
		}},
		"A stolen signer": {
			before: func(r *reader) { harness.Must(harness.Join(r.ctx, r.network, r.host("dave"), "thief", "leeds"))(r.t) },
			after: func(r *reader) {
				r.requireSigner("dave", control.SignerStolen)
				r.requireWorking()
				r.shell(r.host("web1"), "meshlock ping thief 2>&1 | grep cut-off")
			},
		},
		"A hijacked coordinator": {
			before: func(r *reader) { // they keep their links open and answer nothing
				r.check(localnet.Each(r.network.Replicas, func(node *localnet.Node) error { return node.Freeze() }))
			},
			after: func(r *reader) {
				r.requireReplicas("replica4", "replica5", "replica6")
				r.requireWorking()
			},
		},
		"Lost replicas": {after: (*reader).requireWorking},
		"Lost signers": {after: func(r *reader) {
			r.requireSigner("dave", control.SignerRetired)
			r.requireWorking()
		}},
		"No server has the latest blocks": {
			before: func(r *reader) {
				harness.Must(harness.Join(r.ctx, r.network, r.host("dave"), "stolen1", "leeds"))(r.t).Kill()
				r.shell(r.host("alice"), "meshlock revoke stolen1")
				r.shell(r.host("web1"), "for i in 1 2 3 4 5 6; do meshlock rotate; done")
				r.loseHeads(r.host("web1"), true) // it fetches the head again, but not its blocks
				r.loseHeads(r.host("laptop1"), false)
				r.shell(r.host("laptop1"), "meshlock status --wait && meshlock ping web1")
				r.loseData(slices.Concat(r.network.Replicas, r.network.Signers)...)
			},
			after: func(r *reader) {
				r.requireWorking()
				r.shell(r.host("carol"), "meshlock log | grep 'blocks 1 to 13 are lost'")
				if status := r.status("carol"); status.Machines != 2 || len(status.Alarms) > 0 {
					r.t.Errorf("carol has %d machines, and alarms %v", status.Machines, status.Alarms)
				}
			},
		},
		"No quorum, for good": {
			before: func(r *reader) {
				harness.Must(harness.Join(r.ctx, r.network, r.host("dave"), "stolen1", "leeds"))(r.t)
				r.check(harness.Settle(r.ctx, r.network))
				r.host("carol").Kill()
				r.host("dave").Kill()
				r.shell(r.host("alice"), fmt.Sprintf("%q revoke stolen1 --yes --timeout 4s 2>&1 | grep 'as a denial'", harness.Binary))
				for _, name := range []string{"erin", "frank", "grace", "heidi"} {
					r.network.NewNode(home.Signer, name)
				}
			},
			after: func(r *reader) {
				r.requireWorking()
				r.shell(r.host("erin"), "! grep stolen1 tokens.csv")
				if moved := r.status("laptop1"); moved.Network != r.status("erin").Network || moved.Network == r.status("alice").Network || moved.LockOff {
					r.t.Errorf("laptop1 is not locked in the new network: %+v", moved)
				}
			},
		},
		"Switching the lock off and on": {after: func(r *reader) {
			r.check(r.host("web1").Await(r.ctx, "locked", func(s control.Status) bool { return s.Authority.Epoch == 1 && !s.LockOff }))
			r.requireWorking()
		}},
	}
	for _, section := range strings.Split(readAll(t, "../docs/runbooks.md"), "\n## ")[1:] {
		title, _, _ := strings.Cut(section, "\n")
		trial, known := trials[title]
		if delete(trials, title); !known {
			if codeBlock.MatchString(section) {
				t.Errorf("nothing checks the runbook %q", title)
			}
			continue
		}
		t.Run(title, func(t *testing.T) {
			r := newReader(t)
			if trial.before != nil {
				trial.before(r)
			}
			r.follow(section)
			trial.after(r)
		})
	}
	for title := range trials {
		t.Errorf("there is no runbook %q", title)
	}
}
