# Programs that called `exit` made every `open` fail

- **Found by** an independent model-run test of the clients.
- **Symptom.** After 32,768 library programs had read a file and exited within 5.5 minutes, `open` gave EROFS or EIO on a healthy cluster.
- **Cause.** A closed file stays reported for 5 s, so each program left a list. A server cannot tell it from that of a frozen client, and refused new clients at its limit.
- **Fix.** Above half of the limit on clients or files, a replica replaces up to 512 lists with their union, under a random client id. The members have been silent for 40 s,
  or for 10 s above 90% of a limit, and their silences differ by at most 10 s. This aggregate is an ordinary list on disk and on the wire, so no format changes and no file loses its protection.
  Lists with directories or markers of executables stay apart.
- **The same mistake.** A full replica also refused its peers' lists while its quorum clock ran, so it could delete an open orphan. Copies now have three times the limits.
- **Tests.** `ExitedClientsTest.*`.
- **Cost.** None below half of the limits. If a member returns, the orphans of its aggregate stay for another 5.5 minutes.
  More than 32,768 clients in 10 s on one set still have to wait.

| rejected option | reason |
|---|---|
| Erase the longest silent client | A frozen client loses its files before 5 minutes. |
| A short lifetime for closed files, or a release in `atexit` | A program that is killed with an open file still leaves a list. The first also changes the wire format. |
| A higher limit | Each exchange lists all clients, five times a second. |
