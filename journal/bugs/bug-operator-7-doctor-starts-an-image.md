# `doctor` advised starting the agent on an image

**Found by** the report `operator`, on real processes.

**How it showed.** An operator who followed the advice gave every copy one identity.

**Cause.** Any directory without a process got that advice.

**Fix.** `doctor` recognises a disk that has an enrolment and no identity, and says to leave it off.

**Test.** `joins/doctor-advises-starting-an-image`.
