# behind-4 and behind-5: a wait judged former parents by its own start and its own machines

**Found by.** A review of the fix of census-8, and then scripts on real processes.

**Showed as.** behind-4: one root was revoked while the other root and a leaf were off. The API's wait of 10 s was incomplete on every retry for 2 minutes. behind-5: one request revoked a root and a machine of another depot. A wait for the second called six running machines off, which still talked to the thief.

**Cause.** The fix of census-8 counted its 25 s from the start of each wait, and put back into the tree only the machines that the wait was asked about.

**Fix.** When a wait finds a silent machine, it reads the revocations and leaves of the last 25 s from the log, once. Each counts for 25 s from its block's date, by the signers' clock. A date up to 2 minutes ahead counts as the present, and one further ahead is ignored. Machines that are only blocked have no date. A wait for one takes in all of them and counts from its start, which the API remembers between requests.

**Wrong guesses.** None was tried. Listing each depot that has a silent machine would read the whole fleet and its history. Counting from the wait's start for every revocation of the last 2 minutes would allow for clocks, but is behind-4 again.

**Cost.** The code grew by about 70 lines. A wait with a silent machine reads the newest blocks, at most 1,024. It lists a depot once if that has a silent machine and a new departure.

**Left.** If the coordinator's clock is over 12 s behind or 2 minutes ahead, census-8 can show, except in the command that made the revocation. So it can if the root is only blocked and the wait is about a sealed revocation. A command that waits for a blocked machine, or for one revoked in lost blocks, counts from its own start each time.
A root that is revoked during a wait is missed (waited-2). Departures in one depot hold up waits about any other (waited-1), which this fix caused. It is kept, because ignoring them would call running machines off again, and a wait is better than a wrong answer.
The fix to try for both is to judge each departure in the tree of its own moment, and to read the events at each look.

**Tests.** `TestAMachineWhoseFormerParentsHaveJustDepartedOrAreMuteDoesNotSeemOff`, `api/api-wait-never-completes` and `monitoring/batch-wait-calls-a-running-machine-off`.
