# Root in a service's directory

**Problem.** The manual has root run `backup`, `restore` and `join` in directories that the services' users own. The owner can replace any name there by a link, at any moment.
Bug 2.21 had left one such race open. Reading the other commands found more:

| Command | What the service's user could have root do |
|---|---|
| `restore` | Create the backup's files in any folder, by swapping the scratch folder for a link. A test that feeds the backup through a pipe showed it: 0.8.0 wrote `synced` into a folder of root's. |
| `backup` | Remove `/var/lib/meshlock` whole, by answering the request for a snapshot with `..`. Read only. |
| `backup` | Pack a file that only root can read, through a link in place of the keys. Read only. |
| `join` | Empty any file, through a link named `agent.log`. Read only. |
| Any that locks | Create an empty file anywhere, through a link named `lock`. Read only. |

## Options

| Option | Verdict |
|---|---|
| `os.Root` everywhere | Pebble opens its files by path, and `data` may rightly be a link to another volume. Every later call would have to remember it too. |
| `setfsuid` | It keeps root's network rights, but holds for one thread. Go can set it on all threads only without cgo, and pebble uses threads of its own. |
| A child process as the owner | The backup, the passphrase and the terminal would all have to be passed to it. |
| **The owner's effective user, for the whole process, around the work** | Chosen (`home.Dir.AsOwner`). Root opens its own files first. The real user stays root, so the owner cannot trace or signal the command. |

That deleted the rule about which links root may follow. A signer or replica that root runs by hand uses the same call.
An agent needs `CAP_NET_ADMIN`, which a change of user drops, so it executes itself again as the service's user with that one capability.

**Cost.** Files that root made earlier would be unreadable to the owner, so they are handed over first, as the units already do at each start. A hand-run server in another user's directory cannot bind a port below 1024.

**Left.** Outside the package, an agent that root starts in another user's directory stays root, because that user could not write `/run/wireguard`. It writes no file through a link, but it follows a link named `data`.

**Wrong guess.** With the owner's rights, giving copies to the store's owner seemed needless. A directory of root's whose `data` leads to the service's volume still needs it.

## Smaller faults in the same code

| Fault | Decision |
|---|---|
| `backup` passed encrypted keys that had no sum (2.4). | It refuses, and one run with the passphrase ends that. `restore` goes on and says so, since the backup may be the only copy. |
| A running process could be missed in `/proc/locks`, which changes between pages (6.59). | The holder also takes a shared record lock, which others can query without taking anything. The list remains for 0.8.0's processes in `doctor`, and for users who cannot open the file. The spare socket still uses the list to check a process's number. A miss there says "takes no commands", not "stopped". |
| Under `fs.protected_regular=2`, root cannot pass `O_CREAT` for the service's files in `/run/wireguard`. | The agent opens them without it first, and in the package's directory it is no longer root. The setting is host-wide, so this was not run with it. |
| Old bytes in a reused write-ahead log could pass for pebble's closing mark, which has no checksum, and raise `lost-writes`. | The mark counts only if the store has no `synced` note for that log. The note already shows a damaged last record. |
| NFS refuses an exclusive lock through a read-only handle, so a killed backup's partial file stayed. | The sweep opens files for writing. The test checks the handle's mode, since no NFS server was at hand. |

**Tests.** `cli/owner_test.go`, `home/scratch_test.go`, `TestWhatRootStartsInAServicesDirectoryRunsAsThatService`, `TestAHeldDirectoryIsSeenWithoutTheKernelsListOfLocks`, `TestAnOldRecordThatLooksLikeAClosingMarkIsNoLostWrite`.
