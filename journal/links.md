# Links: one event queue for each node, and guards beneath TLS

## The problem

`internal/edge/host` has two customers that pull in opposite directions. A replica must stay responsive while
some 13,000 machines reconnect at once, and must outlast strangers, because a link is accepted from any
key: only the role above knows who is trusted. The lab puts tens of thousands of hosts in a process, so
every kilobyte and goroutine of an idle host is multiplied by 40,000 or 400,000.

Figures are from a shared 32-core Xeon VM with other work running.

## An idle host

The usual shape is a goroutine for the node, and a reader, a writer and two buffers for each link. We did
not build it: two 4 KiB buffers and a writer's stack for each end come to about as much as a whole link
end costs now. That is arithmetic, not a measurement. Instead:

- A node has a goroutine only while its queue holds something, and a link a writer only while it has
  frames. Both are borrowed from a small pool for the whole process. Signature checks and handshakes
  grow a stack, and running them on the link's reader would have left that stack on every link.
- The reader has no buffer. TLS already has one, so frames are parsed straight from it.

`go test ./internal/edge/host -run - -bench Idle -benchtime 3000x` gives 7.0 kB for a listening host and
11.3 kB for each end of a link, heap and stacks together.

Dropping the buffer seemed to cost a feature. Posted work must run after the frames that have already
arrived, so that a burst of blocks costs one seal check and one fsync, and without a buffer there is no
way to ask whether more has arrived. The answer was to watch from below: TLS reads its socket only when
it holds no whole record. That one moment is now where the reader hands over its batch, waits if the
node is behind, and arms the deadline of a half-sent frame.

Known cost: after a large transfer TLS keeps its grown input buffer for the life of the link.

The pool first kept eight idle goroutines for each core, for good. In a soak each stall of the host left a replica with more: 92, 208, then 273
goroutines in all. A timer to retire the surplus was considered. Instead each goroutine ends after 64 tasks, which needs no timer, and at most 128
wait. The cost of growing a new stack that often was not measured by itself.

## Storms

The first idea was to cap the handshakes in progress. Reasoning ruled it out: clients that connect and
say nothing would hold every place. What is scarce is the processor, so the cap covers only the
computing of the answer to a greeting, one for each core, and the place is given up before the next read.

`go test ./internal/edge/host -run - -bench Storm -benchtime 13000x -cpu 2` connects 13,000 clients to a
server with two processors, while a 1 ms timer repeats in the server. Three alternating runs:

| | All connected after, s | Longest wait of the timer, ms |
|---|---|---|
| No cap | 3.4, 2.8, 3.0 | 261, 488, 238 |
| Cap on computing | 3.1, 3.5, 3.0 | 78, 127, 127 |

The first version of that benchmark had the clients in the server's process, and showed no gain (183 to
210 ms with the cap, 139 to 265 ms without): the clients' own handshakes filled the run queue. So the
cap does nothing for hosts that crowd each other in one lab process.

## Floods

These were chosen by reasoning about what a stranger would do next. Each has a test in `guards_test.go`.

| Problem | Rejected | Chosen |
|---|---|---|
| Every link is taken | Refusing newcomers locks signers out. A fixed limit for each address breaks a depot behind one address. | No limit for an address until the table is full. Then a link of the most crowded address gives way. |
| Many large frames, half sent | Reserving a frame's claimed size lets eight silent links block all large frames. Making readers wait for memory can deadlock them. | Count memory as it is allocated. Over the limit, close the link with the oldest unfinished frame. |
| Frames come faster than the node takes them | One bounded queue lets a flood delay everyone. | A bound for each link and one for the host. A link with nothing waiting may always deliver a small frame. |

Left open: outgoing queues have a limit for each link but none for the host, because one block's frame
is shared by thousands of links and would be counted once for each. Roles watch `Backlog` instead.
