// Package dashboard serves a read-only view of a network to one operator.
//
// All that it shows comes through the control socket of a local signer or
// replica, which verified it. It holds no key. It listens on loopback only, and
// answers only under a secret path and its own host name, so neither other
// users of the machine nor other web pages can read it.
package dashboard

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/terminal"
)

//go:embed page.html style.css live.js
var assets embed.FS

// longKey captures the start of a key. `meshlock approve` shows the whole.
var longKey = regexp.MustCompile(`((?:key|identity) [0-9a-f]{16})[0-9a-f]{48}\b`)

// pages are parsed at their first use, since every command, `revoke` too, would otherwise wait for that.
var pages = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("").Funcs(pageFuncs).ParseFS(assets, "page.html"))
})

var pageFuncs = template.FuncMap{
	"join":      strings.Join,
	"contains":  slices.Contains[[]string],
	"shortKeys": func(text string) string { return longKey.ReplaceAllString(text, "$1") },
	"joinItems": joinItems,
	"shorten":   shorten,
	"plan":      plan,
	"vantage":   service.VantageOf,
	"deniers":   deniers,
	"date":      func(t time.Time) string { return t.UTC().Format(time.RFC3339) },
	"add":       func(a, b int) int { return a + b },
	"sub":       func(a, b int) int { return a - b },
}

// plan gives the lines of `proposal show`.
func plan(review control.Review) (lines []string) {
	service.DescribeReview(func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }, review)
	return lines
}

// joinItems puts commas between names, and only spaces between sentences.
func joinItems(items []string) string {
	return strings.ReplaceAll(strings.Join(items, ", "), "., ", ". ")
}

const (
	callTimeout = 10 * time.Second
	maxSearch   = 200
)

// A Server is a listening dashboard.
type Server struct {
	listener net.Listener
	secret   string
	source   source
}

// Listen binds a loopback address, given as ip:port.
func Listen(address string, client *control.Client) (*Server, error) {
	if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
		return nil, control.Errorf(control.Invalid, "%q is not a loopback ip:port", address).
			WithHint("to see the dashboard from elsewhere, forward its port with ssh -L")
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return &Server{listener: listener, secret: rand.Text(), source: source{client: client}}, nil
}

// URL returns the address to open. Whoever has it can read the dashboard.
func (s *Server) URL() string { return fmt.Sprintf("http://%s/%s/", s.listener.Addr(), s.secret) }

// Serve answers until ctx ends.
func (s *Server) Serve(ctx context.Context) error {
	server := &http.Server{
		Handler:           http.HandlerFunc(s.handle),
		ReadHeaderTimeout: 5 * time.Second, ReadTimeout: 5 * time.Second, WriteTimeout: 3 * callTimeout, IdleTimeout: time.Minute,
		MaxHeaderBytes: 32 << 10,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// local reports whether a Host header names this machine. Any other name could
// be a web page's own, rebound to loopback.
func local(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	ip, err := netip.ParseAddr(name)
	return name == "localhost" || err == nil && ip.IsLoopback()
}

func (s *Server) handle(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set("Content-Security-Policy", "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; form-action 'self'; frame-ancestors 'none'; base-uri 'none'")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	secret, page, inside := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if !inside || !local(r.Host) || subtle.ConstantTimeCompare([]byte(secret), []byte(s.secret)) != 1 {
		http.Error(w, "open the address that `meshlock dashboard` printed", http.StatusForbidden)
		return
	}
	if r.Method != http.MethodGet {
		http.Error(w, "the dashboard only reads", http.StatusMethodNotAllowed)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), callTimeout)
	defer cancel()
	switch q := questionIn(r.URL); {
	case q.length() > maxSearch:
		render(w, http.StatusBadRequest, view{Err: fmt.Errorf("a search is at most %d characters", maxSearch)})
	case page == "style.css" || page == "live.js":
		http.ServeFileFS(w, r, assets, page)
	case page == "":
		render(w, http.StatusOK, s.view(ctx, question{}))
	case page == "search":
		render(w, http.StatusOK, s.view(ctx, q))
	default:
		http.NotFound(w, r)
	}
}

// A view is one page: the overview or a search.
type view struct {
	Query    string
	Err      error
	Status   *control.Status
	Overview *overview
	Search   *search
}

func (s *Server) view(ctx context.Context, q question) view {
	status, err := s.source.status(ctx)
	v := view{Query: q.text, Err: err, Status: &status}
	switch {
	case err != nil:
	case q == question{}:
		v.Overview, v.Err = s.source.overview(ctx, status)
	default:
		v.Search, v.Err = s.source.search(ctx, status, q)
	}
	return v
}

// render spells out invisible characters as the command line does, so that two names never look the same.
func render(w http.ResponseWriter, code int, v view) {
	var page bytes.Buffer
	if err := pages().ExecuteTemplate(&page, "page.html", v); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(code)
	terminal.Printf(w, "%s", &page)
}
