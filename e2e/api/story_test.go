package api

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/operator/service"
)

// warehouse joins a machine whose port 80 sends bytes without end, and returns its mesh address.
func (f *firm) warehouse() string {
	listener := harness.Must(net.Listen("tcp", "127.0.0.1:0"))(f.t)
	f.t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go pour(conn)
		}
	}()
	node := harness.Must(harness.Join(f.ctx, f.Network, f.Signers[1], "warehouse", "leeds", "--expose", "80="+listener.Addr().String()))(f.t)
	return harness.Must(node.Client().Status(f.ctx))(f.t).Agent.Machine.MeshIP.String()
}

func pour(conn net.Conn) {
	defer conn.Close()
	for range time.Tick(time.Millisecond) {
		if _, err := conn.Write(make([]byte, 1024)); err != nil {
			return
		}
	}
}

// download returns once bytes flow from a forwarded port. The channel is closed when the transfer breaks.
func (f *firm) download(address string) <-chan struct{} {
	var conn net.Conn
	edgetest.Eventually(f.t, "the transfer runs", func() bool {
		var err error
		conn, err = net.Dial("tcp", address)
		if err == nil {
			_, err = io.CopyN(io.Discard, conn, 64<<10)
		}
		return err == nil
	})
	broken := make(chan struct{})
	go func() {
		defer close(broken)
		defer conn.Close()
		_, _ = io.Copy(io.Discard, conn)
	}()
	return broken
}

// follow reads the stream as a SIEM would: whenever curl ends, it starts again after the last event.
func (c *caller) follow(query string) <-chan control.Event {
	events := make(chan control.Event, 1000)
	go func() {
		for after := []byte("0"); c.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			cmd := c.curl(fmt.Sprintf("/v1/events?follow=true&after=%s&%s", after, query), "-N")
			out, err := cmd.StdoutPipe()
			if err != nil || cmd.Start() != nil {
				continue
			}
			for lines := bufio.NewScanner(out); lines.Scan(); {
				var e control.Event
				if json.Unmarshal(lines.Bytes(), &e) == nil && e.Kind != "" {
					events <- e
					after, _ = e.ID.MarshalText()
				}
			}
			_ = cmd.Wait() // it fails when the signer is killed
		}
	}()
	return events
}

// A story is a device-management system at work. It makes each request through send.
type story struct {
	*caller
	warehouse string
	heard     <-chan control.Event
	send      func(path, body string, args ...string) []byte
	machines  int
}

func newStory(t *testing.T) *story {
	f := newFirm(t)
	s := &story{caller: f.permit("mdm", "--may", "tokens,read,revoke"), warehouse: f.warehouse()}
	s.heard = s.follow("depot=vans")
	s.send = func(path, body string, args ...string) []byte { return s.want(200, path, body, args...) }
	return s
}

// tell enrols a machine, revokes it in mid-transfer, sees that confirmed, and reads the events.
func (s *story) tell() {
	s.machines++
	t, name := s.t, fmt.Sprint("laptop", s.machines)
	token := decode[control.Token](t, s.send("/v1/tokens", `{"depot": "vans"}`, "-H", "Idempotency-Key: "+name))
	laptop := s.NewNode(home.Agent, name)
	joined := harness.Must(laptop.Join(s.ctx, token.Secret, "--forward", laptop.At(8000)+"="+s.warehouse+":80"))(t)
	broken := s.download(laptop.At(8000))

	revoked := decode[control.Revocation](t, s.send("/v1/revocations", fmt.Sprintf(`{"machines": [%q], "reason": "INC-42", "actor": "jsmith"}`, name)))
	progress := decode[service.Progress](t, s.send("/v1/revocations/"+joined.Identity.String(), ""))
	if e := progress.Enforcement; revoked.Receipt == nil || progress.Stage != service.StageRevoked || !e.Complete || e.Confirmed != 1 {
		t.Fatalf("the revocation is %+v, and its progress %+v with %+v", revoked, progress, e)
	}
	select {
	case <-broken:
	case <-s.ctx.Done():
		t.Fatal("the transfer goes on")
	}
	for _, kind := range []string{"admit", "revoke", "note"} {
		select {
		case e := <-s.heard:
			if e.Kind != kind || e.Identity != joined.Identity || e.MeshIP != joined.MeshIP || e.Name != name || e.By[0] != s.signer.Name ||
				kind == "admit" && e.Token != token.ID || kind == "revoke" && e.Height != revoked.Receipt.Height ||
				kind == "note" && e.Note.PermitLabel+e.Note.Actor+e.Note.Reason != "mdmjsmithINC-42" {
				t.Fatalf("in place of %s's %s came %+v", name, kind, e)
			}
		case <-s.ctx.Done():
			t.Fatalf("%s's %s never came", name, kind)
		}
	}
	laptop.Kill()
}

// requireNothingTwice counts what the log holds, and what the permit and the signer have spent.
func (s *story) requireNothingTwice() {
	s.must(harness.SettleSigners(s.ctx, s.Network))
	status := harness.Must(s.signer.Client().Status(s.ctx))(s.t)
	for what, count := range map[string]int{
		"tokens":         len(s.events("kind=issue-tokens")) - 1, // the warehouse's
		"revocations":    len(s.events("kind=revoke")),
		"notes":          len(s.events("kind=note")),
		"permitted uses": len(harness.Must(localnet.Ask[[]control.Machine](s.ctx, s.signer, "list", "--token", "mdm", "--state", "any"))(s.t)),
		"budget spent":   int(status.Authority.Budget) - status.Signer.Budget,
	} {
		if count != s.machines {
			s.t.Errorf("%d machines gave %d %s", s.machines, count, what)
		}
	}
}

func TestCurlAndAPermitEnrolRevokeConfirmAndReadTheEvents(t *testing.T) {
	s := newStory(t)
	s.tell()
	s.requireNothingTwice()
}

func TestTheSameLosesNothingAndDoesNothingTwiceWhileTheSignerIsKilled(t *testing.T) {
	s := newStory(t)
	// The signer dies this long after curl has sent each request. The longest delay stands for an answer that is lost.
	for _, delay := range []time.Duration{0, time.Millisecond, 3 * time.Millisecond, 8 * time.Millisecond, 300 * time.Millisecond} {
		s.send = func(path, body string, args ...string) []byte {
			s.want(200, "/v1/permit", "")
			first := s.killDuring(delay, path, body, args...)
			again := s.want(200, path, body, args...)
			if path == "/v1/tokens" && bytes.Contains(first, []byte(`"token"`)) && decode[control.Token](t, first).ID != decode[control.Token](t, again).ID {
				t.Errorf("one request gave two tokens")
			}
			return again
		}
		s.tell()
	}
	s.requireNothingTwice()
}

// killDuring makes a request, kills the signer and starts it again. It returns whatever answer came first.
func (c *caller) killDuring(delay time.Duration, path, body string, args ...string) []byte {
	if body != "" {
		args = append(args, "-d", body)
	}
	var out bytes.Buffer
	cmd := c.curl(path, append(args, "-v")...)
	cmd.Stdout = &out
	trace := harness.Must(cmd.StderrPipe())(c.t)
	c.must(cmd.Start())
	for lines := bufio.NewScanner(trace); lines.Scan() && !strings.HasPrefix(lines.Text(), "> "); {
	}
	time.Sleep(delay)
	c.restartSigner()
	_, _ = io.Copy(io.Discard, trace)
	_ = cmd.Wait() // it fails unless the answer came first
	return out.Bytes()
}

func TestTheManualsCallsWork(t *testing.T) {
	f := newFirm(t)
	f.join("leeds", "laptop-17", "till-3")
	manual := string(harness.Must(os.ReadFile("../../docs/api.md"))(t))
	script := fmt.Sprintf("set -e\nmeshlock() { %q \"$@\"; }\n", harness.Binary)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(manual, -1) {
		// The signer runs already, and a follower would never end.
		script += strings.NewReplacer("signer1.example.com:7414", f.signer.At(apiPort), "meshlock signer run", ":", "follow=true", "follow=false", "--follow", "", "1200.3", "1.0").Replace(block[1])
	}
	cmd := exec.CommandContext(f.ctx, "sh", "-c", script)
	cmd.Dir, cmd.Env = f.Dir, append(os.Environ(), "MESHLOCK_DIR="+string(f.signer.Dir), "no_proxy=*")
	out, err := cmd.CombinedOutput()
	if want := `(?s)meshlock-token-1-.*"state":"revoked".*"complete":true.*"state":"suspended".*"state":"resumed".*"kind":"note".*INC-42`; err != nil || !regexp.MustCompile(want).Match(out) {
		t.Errorf("the manual's calls ended with %v:\n%s", err, out)
	}
}
