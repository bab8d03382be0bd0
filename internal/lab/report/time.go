package report

import (
	"fmt"
	"io"
	"strings"
)

// Time says where the time went. Its times are in milliseconds.
//
// It judges nothing. The lab follows each sample back through the machines that passed the denial on, so the parts add up to
// the sample. Computing and sending are wall time inside the agent, and so include any time for which the kernel ran another
// thread. A call that got no reply counts with the 10 s after which the lab gave up.
type Time struct {
	Revocations Job `json:"revocations"`
	// Calls are the exchanges of the load whose ends were not yet peers.
	Calls Job `json:"first_calls"`
	// Seconds has a row for each five of the load.
	Seconds []Period `json:"periods"`
}

// A Job is one kind of work, taken apart.
type Job struct {
	// Phases count from when the work was due. The first is the limit: the least that the scenario's network allows.
	Phases []Phase `json:"phases"`
	// Parts names what the time of a Band is divided into.
	Parts []string `json:"parts"`
	Bands []Band   `json:"bands"`
	// Slowest describes the very last, each of another depot or revocation.
	Slowest []string `json:"slowest"`
}

// A Phase says when so many of the samples had got to one point.
type Phase struct {
	Name string `json:"name"`
	Latency
	P90 float64 `json:"p90"`
}

// A Band is the samples whose whole time lies in one range.
type Band struct {
	Name  string `json:"name"`
	Count int64  `json:"count"`
	// Means has an entry for each of the Job's Parts. They add up to the mean of the samples.
	Means []float64 `json:"means"`
	// Causes counts the samples by their longest wait and its circumstances, the commonest first.
	Causes []Cause `json:"causes"`
}

// A Cause is what some samples have in common.
type Cause struct {
	Name  string `json:"name"`
	Count int64  `json:"count"`
}

// A Period shows how hard the run was at one time.
type Period struct {
	FromSeconds float64 `json:"from_s"`
	// Enforced and Calls are those that were due in it, and Late counts the calls that broke P6's limit.
	EnforcedP99 float64 `json:"enforced_p99"`
	Calls       Latency `json:"calls"`
	Late        int     `json:"late"`
	// Cores is how many the workers used, and BusiestCores how many one of them did.
	Cores        float64 `json:"cores"`
	BusiestCores float64 `json:"busiest_cores"`
	// Starved is the share of the workers' pulses in which a timer was over 20 ms late.
	Starved float64 `json:"starved"`
	// Stolen is the share of the time for which their hosts' cores waited for the hardware.
	Stolen float64 `json:"stolen"`
	// FullUplinks and FullDownlinks count the depots whose queue passed 100 ms.
	FullUplinks   int `json:"full_uplinks"`
	FullDownlinks int `json:"full_downlinks"`
}

// writeTime writes time.md.
func (r *Report) writeTime(w io.Writer) {
	fmt.Fprintf(w, "# Where the time went in `%s`\n\n%d machines on %d hosts with %d cores, and %s disks. Times are in milliseconds.\n",
		r.Scenario, r.Machines, r.Setup.Hosts, r.Setup.Cores, r.Setup.Disk)
	r.Time.Revocations.write(w, "Revocations")
	r.Time.Calls.write(w, "First calls")
	fmt.Fprint(w, "\n## Over the run\n")
	writeHeader(w, "From, s", "Enforced, p99", "Calls, p50", "p99", "Late", "Cores used", "By one worker", "Workers starved", "Taken by other tenants", "Full uplinks", "Full downlinks")
	for _, p := range r.Time.Seconds {
		fmt.Fprintf(w, "| %.0f | %.0f | %.0f | %.0f | %d | %.1f | %.1f | %.1f%% | %.1f%% | %d | %d |\n",
			p.FromSeconds, p.EnforcedP99, p.Calls.P50, p.Calls.P99, p.Late, p.Cores, p.BusiestCores, 100*p.Starved, 100*p.Stolen, p.FullUplinks, p.FullDownlinks)
	}
}

func (j Job) write(w io.Writer, title string) {
	fmt.Fprintf(w, "\n## %s\n", title)
	writeHeader(w, "Phase", "Samples", "Half", "90%", "99%", "Last")
	for _, p := range j.Phases {
		fmt.Fprintf(w, "| %s | %d | %.1f | %.1f | %.1f | %.1f |\n", p.Name, p.Count, p.P50, p.P90, p.P99, p.Max)
	}
	header := []string{"Mean time spent on"}
	for _, band := range j.Bands {
		header = append(header, fmt.Sprintf("%s (%d)", band.Name, band.Count))
	}
	writeHeader(w, header...)
	for i, part := range j.Parts {
		fmt.Fprintf(w, "| %s |", part)
		for _, band := range j.Bands {
			fmt.Fprintf(w, " %.2f |", band.Means[i])
		}
		fmt.Fprintln(w)
	}
	for _, band := range j.Bands {
		if len(band.Causes) > 0 {
			writeHeader(w, band.Name+": the longest wait, and its circumstances", "Share")
		}
		for _, cause := range band.Causes {
			fmt.Fprintf(w, "| %s | %.1f%% |\n", cause.Name, 100*float64(cause.Count)/float64(band.Count))
		}
	}
	if len(j.Slowest) > 0 {
		fmt.Fprintf(w, "\nThe last ones:\n\n- %s\n", strings.Join(j.Slowest, "\n- "))
	}
}

func writeHeader(w io.Writer, columns ...string) {
	fmt.Fprintf(w, "\n| %s |\n|%s\n", strings.Join(columns, " | "), strings.Repeat("---|", len(columns)))
}
