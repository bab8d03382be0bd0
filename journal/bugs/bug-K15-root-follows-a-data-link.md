# K15: an agent that stayed root in another user's directory followed a link named `data`

**Found by** reading, in [root in a service's directory](../root-in-a-services-directory.md).

**Showed as** `keys`, `heads` and other files that the agent wrote into a folder of root's, chosen by the directory's owner.

**Cause.** Outside the package such an agent must stay root, and it opened each file by its path.

**Fix.** It opens `data` once, and goes by that handle. If `data` is a link, the folder must be the owner's.

**Rejected.** Refusing such a directory would stop agents that run under 0.9.0.

**Cost.** In such a directory, the disk's errors name `/proc/self/fd/N`. The owner can still change the agent's settings.

**Test.** `TestAnAgentThatStaysRootFollowsNoLinkThatTheDirectorysOwnerPlants`.
