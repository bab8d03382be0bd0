package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"meshlock/e2e/harness"
)

func TestP7ACoordinatorThatRepeatsThePastBringsNoAccessBack(t *testing.T) {
	s := newSiege(t, "a", "b")
	f, a := s.lie(), s.Find("a")
	site := httptest.NewServer(http.NotFoundHandler())
	defer site.Close()
	s.must("a", "agent", "configure", "--forward", a.At(8080)+"=b:80")
	s.must("b", "agent", "configure", "--expose", "80="+site.Listener.Addr().String())
	restart := func() {
		s.kill("a", "b")
		s.start("a", "b")
		s.awaitTalk("a", "b") // no rule applies to this ping
	}
	reaches := func() bool {
		client := http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
		response, err := client.Get("http://" + a.At(8080))
		return err == nil && response.Body.Close() == nil
	}
	setRules := func(list string) {
		path := filepath.Join(t.TempDir(), "rules")
		harness.Must(0, os.WriteFile(path, []byte(`{"tags": {"web": ["signer1"]}, "rules": [`+list+`]}`), 0o600))(t)
		s.approve("30s", "rules", "set", path)
	}
	restart()
	s.await("a call in the open network", reaches)
	setRules(`{"from": ["*"], "to": ["*"], "allow": ["tcp:80"]}`)
	s.await("the refusal of machines without tags", func() bool { return !reaches() })
	s.approve("30s", "tag", "a", "b", "--set", "web")
	s.await("a call by the rule", reaches)
	setRules("")
	s.await("the refusal after the last rule", func() bool { return !reaches() })

	f.hold(func(passage) bool { return true })
	staysRefused := func(after string) {
		for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			if reaches() {
				t.Fatal("the access is back after", after)
			}
		}
	}
	if f.repeat(func(passage) bool { return true }) == 0 {
		t.Fatal("the coordinator had nothing to repeat")
	}
	staysRefused("every old message came again")
	restart()
	staysRefused("a restart without the coordinator")
}
