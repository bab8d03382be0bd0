package observe_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"meshlock/internal/operator/localnet"
)

func (n *network) dashboard() string {
	url, _ := n.dashboardOf(n.signer)
	return url
}

func (n *network) dashboardOf(node *localnet.Node) (url string, _ *os.Process) {
	cmd := exec.CommandContext(n.ctx, n.Binary, "dashboard", "--dir", string(node.Dir))
	out := must(cmd.StdoutPipe())(n.t)
	must(0, cmd.Start())(n.t)
	n.t.Cleanup(func() { _ = cmd.Wait() }) // the end of the test's context kills it
	must(fmt.Fscanln(out, &url))(n.t)
	return url, cmd.Process
}

func TestTheDashboardIsOnlyForWhoeverStartedIt(t *testing.T) {
	n := start(t)
	url := n.dashboard()
	root := url[:len("http://")+strings.Index(url[len("http://"):], "/")+1]
	for _, c := range []struct {
		method, url, host string
		want              int
	}{
		{http.MethodGet, url, "", http.StatusOK},
		{http.MethodGet, url + "search?q=%5B", "localhost:8080", http.StatusOK},
		{http.MethodGet, url, "127.0.0.1", http.StatusOK}, // as on port 80
		{http.MethodGet, url, "[::1]", http.StatusOK},
		{http.MethodGet, url, "rebound.example", http.StatusForbidden},
		{http.MethodGet, root, "", http.StatusForbidden},
		{http.MethodGet, root + "guess/", "", http.StatusForbidden},
		{http.MethodGet, url, "rebound.example:80", http.StatusForbidden},
		{http.MethodPost, url, "", http.StatusMethodNotAllowed},
		{http.MethodGet, url + "page.html", "", http.StatusNotFound},
		{http.MethodGet, url + "search?q=" + strings.Repeat("a", 201), "", http.StatusBadRequest},
	} {
		if got, _ := n.fetch(c.method, c.url, c.host); got != c.want {
			t.Errorf("%s %s with host %q: %d, want %d", c.method, c.url, c.host, got, c.want)
		}
	}
	if _, err := n.signer.Run(n.ctx, "", "dashboard", "--listen", "0.0.0.0:0"); exitCode(err) != 2 {
		t.Errorf("listening on every address: %v", err)
	}
}

// A tab is a page in a real browser.
type tab struct {
	*network
	browser context.Context
}

func (n *network) open(url string) tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(tool(n.t, "chromium")), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, closeBrowser := chromedp.NewExecAllocator(n.ctx, options...)
	n.t.Cleanup(closeBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	n.t.Cleanup(closeTab)
	page := tab{n, ctx}
	page.do(chromedp.EmulateViewport(1200, 800), chromedp.Navigate(url))
	return page
}

func (p tab) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	must(0, chromedp.Do(p.browser, steps...))(p.t)
}

func (p tab) holds(script string) {
	p.t.Helper()
	p.eventually(script, func() bool {
		yes, err := chromedp.Run(p.browser, chromedp.Evaluate[bool](script))
		return err == nil && yes
	})
}

func (p tab) shows(text string) {
	p.t.Helper()
	p.holds(fmt.Sprintf("document.body.innerText.includes(%q)", text))
}

// With MESHLOCK_SCREENSHOTS set to a directory, the test leaves pictures there.
func TestTheDashboardInABrowser(t *testing.T) {
	n := start(t, "till", "laptop", markupName, "server")
	page := n.open(n.dashboard())
	do, holds, shows := page.do, page.holds, page.shows
	picture := func(name string) {
		png := must(chromedp.Run(page.browser, chromedp.FullScreenshot(100)))(t)
		if dir := os.Getenv("MESHLOCK_SCREENSHOTS"); dir != "" {
			must(0, os.WriteFile(filepath.Join(dir, name+".png"), png, 0o644))(t)
		}
	}

	shows("2/2 current")
	shows(markupName)
	holds(`document.title == "meshlock" && !document.querySelector("img")`)
	do(chromedp.Focus(`#depots li:first-child a`))
	must(n.signer.Run(n.ctx, "", "revoke", "laptop", "--yes"))(t)
	shows("3 of 3 machines enforce it")
	holds(`document.activeElement.innerText.startsWith("oslo")`)
	if _, err := n.signer.Run(n.ctx, "", "signer", "refill", "signer1", "--yes"); exitCode(err) != 7 {
		t.Fatalf("proposing a refill: %v", err)
	}
	shows("needs 1 more")
	shows("a margin of 1")
	holds(`performance.getEntriesByType("resource").every(r => r.name.startsWith(location.href))`)
	picture("overview")
	do(chromedp.EmulateViewport(360, 700))
	holds(`document.documentElement.scrollWidth <= 360`)
	picture("narrow")

	do(chromedp.Reload(), chromedp.KeyEvent(kb.Tab+kb.Tab+"till"+kb.Enter))
	shows("are signed by signer1")
	picture("machine")
}
