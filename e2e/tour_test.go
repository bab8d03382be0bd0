package e2e

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/core/rules"
	"meshlock/internal/edge/home"
	"meshlock/internal/lab/history"
	"meshlock/internal/operator/dashboard"
	"meshlock/internal/operator/localnet"
)

// BenchmarkCommands times whole commands, from exec to exit, on a network of 3 replicas
// and 12 signers that seals ten admissions a second. The fleet is in the log and is not running.
//
//	go test ./e2e -run '^$' -bench 'Commands/^40000$/everyday' -benchtime 5x -timeout 30m
//
// A line of a tour in testdata is `LABEL | [EXIT CODE] COMMAND [| FILE or VARIABLE=REGEXP]`.
// The last field keeps the output, and a line with no label is not timed.
func BenchmarkCommands(b *testing.B) {
	for _, machines := range []int{400, 4000, 40000, 400000} {
		b.Run(fmt.Sprint(machines), func(b *testing.B) {
			n, past := grownNetwork(b, machines)
			go keepAdmitting(b.Context(), n.Find("signer2").Client(), past.Head.Network, nowhere)
			t := newTour(b, n, past)
			for _, name := range []string{"everyday", "wholelog", "access"} {
				b.Run(name, func(b *testing.B) { t.measure(b, "testdata/"+name+".tour") })
			}
		})
	}
}

// A tour runs commands in the network's directory, on signer1 unless they say otherwise.
type tour struct {
	*localnet.Network
	past  *history.History
	vars  map[string]string
	round int
}

func newTour(b *testing.B, n *localnet.Network, past *history.History) *tour {
	one, authority := past.Machines[len(past.Machines)/2].Credential, past.Head.Authority()
	t := &tour{Network: n, past: past, vars: map[string]string{
		"name": one.Name, "key": one.NodeKey.String(), "start": one.Identity.String()[:16], "depot": one.Depot,
		"other": past.Machines[1].Credential.Name, "gone": past.Revoked[0].Credential.Name,
		"busiest": authority.Signers[0].Name, "replica": authority.Coordinators[2].Address,
		"network": past.Head.Network.String(), "midway": fmt.Sprint(past.Head.Height() / 2),
	}}
	sheet := []byte("name\n")
	for _, m := range past.Machines[:len(past.Machines)/10] {
		sheet = fmt.Appendln(sheet, m.Credential.Name)
	}
	t.write(b, "tenth.csv", sheet)
	t.write(b, "rules.json", []byte(thousandRules(authority.Signers[1].Name, one.Depot).Text()))
	t.write(b, "secret", hex.AppendEncode(nil, past.Secret[:]))
	t.write(b, "passphrase", []byte("correct horse battery staple"))
	b.Cleanup(func() { harness.StopAll(n.Dir) })
	return t
}

func thousandRules(granter, depot string) *rules.File {
	file := &rules.File{Tags: map[string][]string{}}
	for i := range 1000 {
		r := rules.FileRule{From: []string{fmt.Sprint("t", i%20)}, To: []string{fmt.Sprint("t", i/20%20)}, SameDepot: i%7 == 0, Allow: []string{fmt.Sprint("tcp:", 2*i)}}
		if i%10 == 1 {
			r.To, r.ToDepots = []string{"*"}, []string{depot}
		}
		file.Tags[r.From[0]], file.Rules = []string{granter}, append(file.Rules, r)
	}
	return file
}

func (t *tour) write(b *testing.B, name string, data []byte) {
	harness.Must(0, os.WriteFile(filepath.Join(t.Dir, name), data, 0o600))(b)
}

func (t *tour) measure(b *testing.B, file string) {
	var labels []string
	took := map[string][]time.Duration{}
	for b.Loop() {
		t.round++
		t.vars["n"] = fmt.Sprint(t.round)
		for _, name := range []string{"laptop", "kiosk"} {
			t.vars[name+"_at"] = t.NewNode(home.Agent, name+t.vars["n"]).Listen()
		}
		for line := range strings.Lines(string(harness.Must(os.ReadFile(file))(b))) {
			fields := strings.Split(os.Expand(strings.TrimSpace(line), func(name string) string { return t.vars[name] })+" | ", "| ")
			if len(fields) < 3 {
				continue // a comment
			}
			label, began := strings.TrimSpace(fields[0]), time.Now()
			out := t.run(b, strings.Fields(fields[1]))
			if took[label] = append(took[label], time.Since(began)); label != "" && len(took[label]) == 1 {
				labels = append(labels, label)
			}
			t.keep(b, strings.TrimSpace(fields[2]), out)
		}
	}
	b.ReportMetric(0, "ns/op")
	for _, label := range labels {
		times := slices.Sorted(slices.Values(took[label]))
		fmt.Printf("%s %-28s median %7d ms, max %7d ms\n", b.Name(), label, times[len(times)/2].Milliseconds(), slices.Max(times).Milliseconds())
	}
}

func (t *tour) keep(b *testing.B, where string, out []byte) {
	variable, pattern, captures := strings.Cut(where, "=")
	if !captures {
		if where != "" {
			t.write(b, where, out)
		}
		return
	}
	match := regexp.MustCompile(pattern).FindSubmatch(out)
	if match == nil {
		b.Fatalf("no %s in %s", pattern, out)
	}
	t.vars[variable] = string(match[1])
}

func (t *tour) run(b *testing.B, args []string) []byte {
	code, err := strconv.Atoi(args[0])
	if err == nil {
		args = args[1:]
	}
	switch {
	case len(args) > 2 && args[1] == "run":
		t.start(b, t.Find(args[2]), args[3:])
		return nil
	case args[0] == "dashboard":
		return t.overview(b)
	case args[0] == "rm":
		return harness.Must([]byte{}, os.RemoveAll(filepath.Join(t.Dir, args[1])))(b)
	case args[0] == "mv":
		return harness.Must([]byte{}, os.Rename(filepath.Join(t.Dir, args[1]), filepath.Join(t.Dir, args[2])))(b)
	case !slices.Contains(args, "--dir"):
		args = append(args, "--dir", "signer1")
	}
	out, err := t.Run(b.Context(), "", args...)
	if failure, failed := errors.AsType[*localnet.Failure](err); failed && failure.Code != code || !failed && (err != nil || code != 0) {
		b.Fatalf("%s: want exit code %d, got %v: %s", args, code, err, out)
	}
	return out
}

// start waits until a server is ready, or until an agent takes commands.
func (t *tour) start(b *testing.B, node *localnet.Node, flags []string) {
	node.Kill()
	harness.Must(0, node.Start(flags...))(b)
	if node.Role == home.Agent {
		harness.Must(0, node.AwaitUp(b.Context()))(b)
	} else {
		harness.Must(0, node.AwaitReady(b.Context()))(b)
	}
}

// overview fetches the dashboard's first page.
func (t *tour) overview(b *testing.B) []byte {
	server := harness.Must(dashboard.Listen("127.0.0.1:0", t.Find("signer1").Client()))(b)
	go server.Serve(b.Context()) //nolint:errcheck // the request shows whether it serves
	response, err := http.DefaultClient.Do(harness.Must(http.NewRequestWithContext(b.Context(), http.MethodGet, server.URL(), nil))(b))
	if err != nil {
		b.Fatal(err)
	}
	defer response.Body.Close()
	page := harness.Must(io.ReadAll(response.Body))(b)
	if !bytes.Contains(page, []byte(`id="depots"`)) {
		b.Fatalf("not the overview: %s", page)
	}
	return page
}
