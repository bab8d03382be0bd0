package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Server answers calls on one directory's socket.
type Server struct {
	log     *slog.Logger
	role    string
	mux     *http.ServeMux
	http    *http.Server
	socket  string
	spare   *net.UnixListener
	sparing sync.Mutex
	refusal *rate.Limiter
	// handlers holds, by path, the function that was given to Handle.
	handlers map[string]any
	// isOperator is replaced only by tests.
	isOperator func(uid uint32) bool
}

// noSuchCommand is how every release refuses a route that it lacks.
const noSuchCommand = "this directory belongs to a running %s, which has no such command"

type callerKey struct{}

// NewServer makes a server for the named role. It has no routes yet.
func NewServer(role string, log *slog.Logger) *Server {
	s := &Server{log: log, role: role, handlers: map[string]any{}, mux: http.NewServeMux(), refusal: rate.NewLimiter(10, 100), isOperator: isRootOrSelf}
	s.mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		fail(w, Errorf(Invalid, noSuchCommand, role).
			WithHint("pass --dir with the directory of the role that the command's --help names"))
	})
	s.http = &http.Server{
		Handler:           s.mux,
		ReadHeaderTimeout: 5 * time.Second,
		ReadTimeout:       30 * time.Second,
		IdleTimeout:       30 * time.Second,
		MaxHeaderBytes:    4 << 10,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelWarn),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, callerKey{}, conn)
		},
	}
	return s
}

// Handle serves a route. The context ends when the caller hangs up.
func Handle[Q, R any](s *Server, route Route[Q, R], serve func(context.Context, Q) (R, error)) {
	s.handlers[route.Path] = serve
	s.mux.HandleFunc("POST "+route.Path, func(w http.ResponseWriter, r *http.Request) {
		request, err := readRequest[Q](s, w, r, route.Public)
		if err != nil {
			fail(w, err)
			return
		}
		reply, err := serve(markPerishable(contextOf(r), r), request)
		if err != nil {
			fail(w, err)
			return
		}
		body, err := EncodeReply(reply)
		if err != nil {
			fail(w, err)
			return
		}
		_, _ = w.Write(body) // it fails only if the caller has gone
	})
}

// readRequest checks who is calling, unless the route is public, and decodes the request.
func readRequest[Q any](s *Server, w http.ResponseWriter, r *http.Request, public bool) (request Q, _ error) {
	limit := int64(maxRequest)
	if public {
		limit = maxPublicRequest
	} else if err := s.requireOperator(r); err != nil {
		return request, err
	}
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, limit))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&request); err != nil {
		return request, Errorf(Invalid, "bad request: %v", err)
	}
	return request, nil
}

// requireOperator logs each refusal. It slows a flood of them instead of
// dropping lines, so the log neither fills the disk nor misses one.
func (s *Server) requireOperator(r *http.Request) error {
	caller := r.Context().Value(callerKey{}).(*callerConn)
	if caller.operator {
		return nil
	}
	time.Sleep(s.refusal.Reserve().Delay())
	s.log.Warn("refused a command from another user", "command", r.URL.Path, "uid", caller.uid, "pid", caller.pid)
	return Errorf(Forbidden, "user %d may not give this command to the %s", caller.uid, s.role).
		WithHint("run it as root, or as the user who runs the %s", s.role)
}

func fail(w http.ResponseWriter, err error) {
	w.WriteHeader(http.StatusUnprocessableEntity)
	_ = json.NewEncoder(w).Encode(AsError(err)) // it fails only if the caller has gone
}

// Listen starts serving on dir's socket. The caller must hold the directory's
// lock, because a socket left there by a crash is replaced. After an error,
// or while the disk hangs, it serves the spare socket, if it can, and may be called again.
func (s *Server) Listen(dir string) error {
	s.socket = filepath.Join(dir, socketName)
	hung := time.AfterFunc(time.Second, func() { _ = s.ListenSpare(dir) })
	defer hung.Stop()
	err := withSocketPath(dir, func(path string) error {
		listener, err := listenAt(path)
		if err == nil {
			listener.SetUnlinkOnClose(false) // its name may have been a temporary one
			s.serve(listener, false)
		}
		return err
	})
	if err == nil {
		return nil
	}
	return fmt.Errorf("control socket: %w", errors.Join(err, s.ListenSpare(dir)))
}

// ListenSpare serves the spare socket, unless it does already.
func (s *Server) ListenSpare(dir string) (err error) {
	s.sparing.Lock()
	defer s.sparing.Unlock()
	if s.spare == nil {
		if s.spare, err = listenSpare(dir); err == nil {
			s.serve(s.spare, true)
		}
	}
	return err
}

func listenAt(path string) (*net.UnixListener, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o666); err != nil {
		listener.Close()
		return nil, err
	}
	return listener, nil
}

func (s *Server) serve(listener *net.UnixListener, spare bool) {
	go func() {
		err := s.http.Serve(callerListener{listener, s.isOperator, make(chan struct{}, maxStrangers), spare})
		if !errors.Is(err, http.ErrServerClosed) {
			s.log.Error("the control socket failed", "error", err)
		}
	}()
}

// Close ends every call and removes the socket.
func (s *Server) Close() {
	s.http.Close()
	os.Remove(s.socket)
	s.sparing.Lock()
	defer s.sparing.Unlock()
	if s.spare != nil {
		s.spare.Close() // which removes it, though it was never served
	}
}
