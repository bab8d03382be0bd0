package hosts

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"time"
)

// serverVariable turns the test binary into an ordinary program for the mesh
// to carry: a web server on port 80, and a UDP sink on port 9. It prints each
// caller's address and what it sent.
const serverVariable = "HOSTS_TEST_SERVER"

func serve() {
	sink := must(net.ListenUDP("udp4", &net.UDPAddr{Port: 9}))
	go func() {
		for buffer := make([]byte, 100); ; {
			n, from, err := sink.ReadFromUDP(buffer)
			check(err)
			fmt.Printf("%s %s\n", from.IP, buffer[:n])
		}
	}()
	check(http.ListenAndServe("0.0.0.0:80", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from, _, _ := net.SplitHostPort(r.RemoteAddr)
		fmt.Println(from, r.URL.Path)
		fmt.Fprintln(w, "hello", from)
		for r.URL.Path == "/endless" && r.Context().Err() == nil {
			_, _ = w.Write(make([]byte, 10_000))
			time.Sleep(5 * time.Millisecond)
		}
	})))
}

// startServer leaves the server's output in server.log.
func (h *host) startServer() {
	h.t.Helper()
	h.run("%s=1 %s >server.log 2>&1 &", serverVariable, must(os.Executable()))
	h.await("curl -sS http://127.0.0.1/")
}
