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
)

func (n *network) dashboard() (url string) {
	cmd := exec.CommandContext(n.ctx, n.Binary, "dashboard", "--dir", string(n.signer.Dir))
	out := must(cmd.StdoutPipe())(n.t)
	must(0, cmd.Start())(n.t)
	n.t.Cleanup(func() { _ = cmd.Wait() }) // the end of the test's context kills it
	must(fmt.Fscanln(out, &url))(n.t)
	return url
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

func browser(ctx context.Context, t *testing.T, path string) context.Context {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, closeBrowser := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(closeBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return ctx
}

// With MESHLOCK_SCREENSHOTS set to a directory, the test leaves pictures there.
func TestTheDashboardInABrowser(t *testing.T) {
	chromium := tool(t, "chromium")
	n := start(t, "till", "laptop", markupName, "server")
	tab := browser(n.ctx, t, chromium)
	do := func(steps ...chromedp.Action[chromedp.Void]) { t.Helper(); must(0, chromedp.Do(tab, steps...))(t) }
	holds := func(script string) {
		t.Helper()
		n.eventually(script, func() bool {
			yes, err := chromedp.Run(tab, chromedp.Evaluate[bool](script))
			return err == nil && yes
		})
	}
	shows := func(text string) { t.Helper(); holds(fmt.Sprintf("document.body.innerText.includes(%q)", text)) }
	picture := func(name string) {
		png := must(chromedp.Run(tab, chromedp.FullScreenshot(100)))(t)
		if dir := os.Getenv("MESHLOCK_SCREENSHOTS"); dir != "" {
			must(0, os.WriteFile(filepath.Join(dir, name+".png"), png, 0o644))(t)
		}
	}

	do(chromedp.EmulateViewport(1200, 800), chromedp.Navigate(n.dashboard()))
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
