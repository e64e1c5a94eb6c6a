# 1,024 threads waited over a second for a refusal

- **Found by:** the project's own measurement.
- **The test was wrong.** With one set, the permission check fails before the directory's lock. Its 2.2 s were waits for Python's interpreter lock: with C++ threads, the longest of 253,176 calls took 0.035 s.
- **The real case** needs a directory whose own set has a quorum. Each refusal is then a lookup under the kernel's lock, and slept for 0.1 ms, so that a retrying caller cannot starve the event loop.
- **Fix:** The first refusal of a mount's request skips that sleep.

| 1,024 C++ threads, load average above 70 | refusals in 4 s | longest |
|---|---|---|
| before, six runs | 12,091 to 15,814 | 0.71 to 1.12 s |
| after, two runs | 49,817 and 72,199 | 0.35 and 0.78 s |

- **Test:** `test_late_refusals_of_1024_threads_take_at_most_a_second` now has that case. It failed 1 of 3 runs before, and 0 of 3 after.
- **Cost:** None is known.
- **Left:** Each turn still needs the scheduler to run the caller and the mount, which no mount can bound. The test therefore keeps its mark.
