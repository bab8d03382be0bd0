// Package api is a signer's HTTP API: versioned JSON over TLS, for the holders of permits. openapi.yaml defines it.
//
// The package only translates. It finds the permit behind a request's secret, checks that the permit has the
// operation's scope, and runs a workflow of package service, as a command would. The signer itself holds every
// change to the permit's depots and daily counts, in the same turn in which it acts.
// No operation approves anything, so a permit can never do more than its one signer can do alone.
//
// The API stores nothing. What makes a retry safe is in the log: a machine is revoked once, and a token's key
// follows from the request's idempotency key.
package api

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/permit"
)

const (
	maxHeaderBytes = 8 << 10
	maxBodyBytes   = 128 << 10
	// readPatience bounds the TLS handshake, and then the reading of each request.
	readPatience = 5 * time.Second
	// writePatience bounds each write to a caller that does not read, and idlePatience the pause between two requests.
	writePatience = 30 * time.Second
	idlePatience  = 2 * time.Minute
)

// unauthenticated is the class of a request whose secret is no permit's. The control socket has no such failure.
const unauthenticated control.Code = "unauthenticated"

var statusOf = map[control.Code]int{
	control.Invalid:        http.StatusBadRequest,
	unauthenticated:        http.StatusUnauthorized,
	control.Forbidden:      http.StatusForbidden,
	control.NotFound:       http.StatusNotFound,
	control.Refused:        http.StatusConflict,
	control.NeedsApprovals: http.StatusConflict,
	control.Failed:         http.StatusInternalServerError,
	control.Unavailable:    http.StatusServiceUnavailable,
}

type server struct {
	signer   *control.Client
	log      *slog.Logger
	refusals *refusalLog
}

type connKey struct{}

// Serve answers on a TCP listener until stop is called. Signer should be a local client of the signer's control server.
func Serve(listener net.Listener, certificate func() *tls.Certificate, signer *control.Client, log *slog.Logger) (stop func()) {
	s, mux := &server{signer: signer, log: log, refusals: newRefusalLog(log)}, http.NewServeMux()
	for _, op := range operations {
		mux.Handle(op.pattern, s.handler(op))
	}
	mux.Handle(commandsPattern, s.handler(operation{scopes: reads, serve: (*call).command}))
	unknown := s.handler(operation{serve: func(c *call) error {
		return control.Errorf(control.NotFound, "the API has no such method and path").WithHint("GET /v1/openapi.yaml lists them")
	}})
	h := &http.Server{
		// The mux would answer some requests by itself, with no permit asked for.
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Connection", "close") // until a permit has been shown
			if headerBytes(r) > maxHeaderBytes {
				s.refusals.note(r, http.StatusRequestHeaderFieldsTooLarge, "")
				w.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
				return
			}
			if _, pattern := mux.Handler(r); pattern == "" || r.URL.EscapedPath() != path.Clean(r.URL.EscapedPath()) {
				unknown.ServeHTTP(w, r)
				return
			}
			mux.ServeHTTP(w, r)
		}),
		DisableGeneralOptionsHandler: true,
		ReadTimeout:                  readPatience,
		WriteTimeout:                 readPatience,
		IdleTimeout:                  idlePatience,
		MaxHeaderBytes:               maxHeaderBytes,
		ErrorLog:                     slog.NewLogLogger(log.Handler(), slog.LevelDebug), // strangers cause these
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn.(*tls.Conn).NetConn())
		},
	}
	config := &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate(), nil },
		MinVersion:     tls.VersionTLS12, NextProtos: []string{"http/1.1"},
	}
	go func() {
		if err := h.Serve(tls.NewListener(newDoor(listener), config)); !errors.Is(err, http.ErrServerClosed) {
			log.Error("the API's listener failed", "error", err)
		}
	}()
	return func() { h.Close() }
}

// headerBytes measures a request's target and headers. Package http allows up to 8 KiB more than its MaxHeaderBytes.
func headerBytes(r *http.Request) int {
	size := len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			size += len(name) + len(value) + len(": \r\n")
		}
	}
	return size
}

func (s *server) handler(op operation) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		held, err := s.authenticate(r) // nothing of a stranger's request is read beyond its headers
		if err == nil {
			err = s.serve(op, held, w, r)
		}
		if err == nil {
			return
		}
		failure := control.AsError(err)
		if failure.Code == unauthenticated {
			w.Header().Set("WWW-Authenticate", "Bearer")
		}
		s.refusals.note(r, statusOf[failure.Code], held.Label)
		writeJSON(w, statusOf[failure.Code], failureBody{failure})
	})
}

func (s *server) serve(op operation, held control.Permit, w http.ResponseWriter, r *http.Request) error {
	r.Context().Value(connKey{}).(*visitor).welcome()
	w.Header().Del("Connection")
	if len(op.scopes) > 0 && !slices.ContainsFunc(op.scopes, func(scope string) bool { return slices.Contains(held.Scopes, scope) }) {
		return control.Errorf(control.Forbidden, "the permit lacks the scope %q", op.scopes[0]).WithHint("`meshlock permit create --may` gives scopes")
	}
	c, err := s.newCall(op, held, w, r)
	if err != nil {
		return err
	}
	return op.serve(c)
}

// authenticate asks the signer each time, so a withdrawal takes effect at the next request.
// A signer at which the permit acts judges it by its own head, since a revocation waits for no quorum.
func (s *server) authenticate(r *http.Request) (control.Permit, error) {
	secret, err := secretOf(r)
	if err != nil {
		return control.Permit{}, err
	}
	if held, err := s.checkPermit(r.Context(), secret.Public()); err == nil && held.ActsHere {
		return held, nil
	}
	held, err := s.findPermit(r.Context(), control.AuthenticateRoute, secret.Public())
	if control.Is(err, control.Unavailable) && r.Pattern != commandsPattern { // a command's earlier calls may have acted
		err = control.AsError(err).WithEffect(control.EffectNone)
	}
	return held, err
}

func secretOf(r *http.Request) (trust.PrivateKey, error) {
	scheme, text, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	secret, err := permit.ParseBearer(text)
	if err != nil || !strings.EqualFold(scheme, "Bearer") {
		return secret, control.Errorf(unauthenticated, "the request shows no permit").WithHint("send the Authorization line of the permit's file as a header")
	}
	return secret, nil
}

// checkPermit judges a permit again during a call, by the signer's own head.
func (s *server) checkPermit(ctx context.Context, key trust.PublicKey) (control.Permit, error) {
	return s.findPermit(ctx, control.PermitCheckRoute, key)
}

// findPermit tells a stranger no more than whether the signer can judge permits.
func (s *server) findPermit(ctx context.Context, route control.Route[trust.PublicKey, control.Permit], key trust.PublicKey) (control.Permit, error) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	held, err := route.Call(ctx, s.signer, key)
	switch {
	case control.Is(err, control.Unavailable), control.Is(err, control.Refused): // a signer that was removed refuses, and another may not
		return held, control.Errorf(control.Unavailable, "the signer cannot check permits until it has started, and a quorum has confirmed its head")
	case err != nil:
		return held, control.Errorf(unauthenticated, "no such permit: it has expired or was withdrawn, or this signer does not serve it")
	}
	return held, nil
}

type failureBody struct {
	Error *control.Error `json:"error"`
}

// allowWrite gives the next write its own deadline, since a call may have waited long for its answer.
func allowWrite(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writePatience)) // it fails only if the caller has gone
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	allowWrite(w)
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // it fails only if the caller has gone
}
