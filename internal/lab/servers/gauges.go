package servers

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"meshlock/internal/lab/child"
	"meshlock/internal/lab/remote"
)

// GaugesFolder holds a CSV file for each process, if the run asks for them.
const GaugesFolder = "gauges"

const gaugeEvery = 10 * time.Second

// gaugeNames are the columns after the time. The collector's next goal is a
// fixed multiple of the live heap, and so shows a leak without the sawtooth.
var gaugeNames = []string{"process_resident_memory_bytes", "go_memstats_next_gc_bytes", "process_open_fds", "go_goroutines"}

// start runs a child, and watches its gauges if the run asks for that.
func (h *Host) start(name string, spec child.Spec) (*child.Process, error) {
	if !h.config.Gauges {
		return child.Start(spec)
	}
	address, err := freeAddress()
	if err != nil {
		return nil, err
	}
	spec.Args = append(spec.Args, "--metrics", address)
	process, err := child.Start(spec)
	if err == nil {
		h.children.Go(func() {
			if err := h.watchGauges(name, address, process); err != nil {
				h.session.Fail(err)
			}
		})
	}
	return process, err
}

// freeAddress finds a loopback port for a process's metrics.
func freeAddress() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

// watchGauges appends a process's gauges to its file until the process ends.
func (h *Host) watchGauges(name, address string, process *child.Process) error {
	dir := filepath.Join(h.config.Dir, GaugesFolder)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dir, name+".csv"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.Size() == 0 {
		fmt.Fprintln(file, "unix_s,"+strings.Join(gaugeNames, ","))
	}
	for ctx := h.session.Context(); remote.Sleep(ctx, gaugeEvery); {
		select {
		case <-process.Ended():
			return nil
		default:
		}
		if values, err := scrape(ctx, address); err == nil { // a frozen process leaves a gap
			fmt.Fprintf(file, "%d,%s\n", time.Now().Unix(), strings.Join(values, ","))
		}
	}
	return nil
}

func scrape(ctx context.Context, address string) (values []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, gaugeEvery)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	found := map[string]string{}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, value, _ := strings.Cut(lines.Text(), " ")
		found[name] = value
	}
	for _, name := range gaugeNames {
		if found[name] == "" {
			return nil, fmt.Errorf("%s does not report %s", address, name)
		}
		values = append(values, found[name])
	}
	return values, lines.Err()
}
