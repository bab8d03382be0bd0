# 8.25: A copy of an image that was made by the manual did not join

**Found by** reading, in independent testing of the operator's tools, by a model, and then shown under systemd.

**Cause.** The package enables no role, and the steps for an image did not enable the agent.

**Fix.** The steps have it, and `prepare-image` says so. The command does not enable the service itself, since it also prepares directories that no unit runs.

**Tests.** `joins/image-does-not-join-at-boot` runs the manual's steps, and boots the host.
