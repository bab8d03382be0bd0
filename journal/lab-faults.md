# The lab: bad disks, silent machines and crowded workers

Figures are single runs on a shared 32-core VM with a load average of 40 to 160. They show what the lab does, and time nothing.

## The problem

The lab could kill and cut, but every disk in it was healthy, and a machine that lost its power closed its sockets. Its peers
learnt of that at once, which hid every timeout. Servers are the shipped binary, so their disks had to be slowed from outside.

## Slowing a server's syncs

The candidates were ptrace, FUSE and a seccomp filter that hands calls to another process. Only the filter was tried. It stops no call
but the syncs, needs no mount, and its tests pass as an unprivileged user.

We expected to need a wrapper program that sets the filter and then runs the server. But a filter belongs to a thread, and a child
inherits that of the thread that forks it. So `brake` sets it on a thread of the lab's own, forks there, and lets the thread end with
the child. Servers get the filter only in scenarios that slow them. Machines' disks wait on the same `Brake`, inside the worker.

A sync that is waiting when its event ends goes on at once. Otherwise a sync of 15 s could outlast the recorded fault by as much.

## Silence

After a power cut the lab keeps the machine's streams open, and closes each when the peer's kernel would have had a reset or given up.
For dials it keeps no state at all: a refusal from any address but a replica's is taken for a lost packet. That also covers machines that
are switched off, have yet to boot, or live on another host.

With an eighth of `evening.json`, in which 70% of the machines lose power, enforcement then took 363 ms at p50 and 10.4 s at most.
The eleven kept regressions, `everything.json` and 16 random schedules still passed.

## Turns

Machines take turns on a worker's processors. One that waited for a slow disk would have kept its turn, and so slowed healthy ones.
A stall now hands the turn to a new goroutine. The stalled machine's posted work still queues, but then runs without holding one.

## Open files

| Step | Run | Most open files in a worker, of 20,000 |
|---|---|---|
| Cut workers by expected sockets, with 12 s for an exchange | 40,000 machines, 3,000 exchanges a second, 21 workers | 20,000 in one. The run ended with a report. |
| The same | `wide.json`, 10 workers | 20,000 in four. A joiner could not listen, which ended the run. |
| The same | A tenth of its roster and links, and a fifth of its running machines, 2 workers | 18,064 |
| Four more sockets a machine if some lag behind capped links, and closed streams end at their next loss | That copy, 3 workers | 11,462 |
| The four sockets, and the reserve below | `wide.json`, 15 workers | 19,098. Four workers turned 47,344 streams away, and the run ended with a report. |

Our first guess was that the most popular peers fill a worker. But the one that overflowed at 3,000 exchanges a second held none of
the six most called, and we did not find what crowded it. So sizing is not relied on: streams may not take a process's last 5% of files, nor
those that its machines need to boot, and the run says how many it turned away. The second part came from a run at a limit of 2,400, where
the 5% alone was too little for the lagging machines.

We also guessed that closed streams, waiting to send a lost packet again, held most of the files. Ending them lowered the copy's total by
about a tenth, which is within the noise, so that was taken out again. It was not tried on `wide.json` itself. There, at the peak, 18,000 of the machines'
accepted sockets had been closed by the other end, so it may help more.

## A run that did not end

In `thin-link.json`, overdue joins were saved one by one, every few seconds, and each gave the run another 60 s. It was stopped at 270 s.
An update that is saved more than 60 s after the load now gets no time of its own.
