# Observers of a raced name

**Problem.** In `rename-race`, a lookup, read or listing of the raced name took up to 2.8 s, and a single publish call 280 ms. All runs below
shared 18 vCPUs with builds and simulators, at a load average of 30 or more, and kept their data in memory. Each figure is one run.

**Finding it.** A log of the slow calls showed that every call over a second was a listing of the directory with private temporary names.
I first blamed its tombstones, and a lease was the other suspect. A log of each poll showed something else.

1. With one server down, a reader that meets an accept in flight sees two different versions. Its four polls can end within 3 ms.
2. It then repairs the key, which is a turn in the FIFO lock behind 20 writers: 150 to 350 ms.
3. A listing follows the intent of each temporary name to the raced name, so it has up to 20 such reads, and each repair is a round
   of its own. Four of them finished after 352, 795, 1,099 and 1,450 ms.
4. The repair starts with an unqueued prepare. The first voter refuses it and the second grants it. With the third down, that preempts
   the holder of the lock, which prolongs the disagreement.

**Options.**

- *More polls before the repair* (rejected on paper). No count suits both a dead writer and a slow one.
- *One repair for all reads of a client* (rejected on paper). It still waits for a whole turn.
- **Chosen: poll beside the repair,** every 10 ms, and take the first result. The next writer's turn ends the disagreement.
- **Also chosen: the repair queues before it prepares.** The scripted test still failed with the polls alone, because of step 4.
- **Also chosen: a listing scans on through tombstones.** More than 128 of them made a small directory count as large, so each page
  waited for the reads of the previous one. Omitting tombstones on the server would save the transfer too, but it decodes every row on the
  event loop.

The three changes were timed together, with a fixed load of 2,500 publishes/s:

| | faults | slowest observer, ms | slowest publish call, ms |
|---|---|---|---|
| before | 72 | 1,492 | 121 |
| after | 96 | 203 | 130 |

**The slow publish call has no cause in the protocol that I could find.** I logged every round over 70 ms at 3,500 publishes/s. In the load
generator, the 2 and 10 ms hedge timers themselves fired 60 to 190 ms late, so its thread was busy or not running. In the full run below, the
healthy cluster had a call of 239 ms. At 1,000 publishes/s, no call exceeded 110 ms in 240 faults.

| 240 faults | offered publishes/s | slowest publish (healthy), ms | slowest call (healthy) | slowest observer | until the end of `fsck` |
|---|---|---|---|---|---|
| `full` | 2,414 | 959 (284) | 285 (239) | 402 | 222 s |
| a fixed load, without the calibration | 1,000 | 193 | 110 | 266 | 110 s |

**What remains.** A listing is a chain of about ten rounds, because it follows intents and materializes new files. Under load the hedge delay
reached 78 ms, and a read with two different answers waits three times that for a server that has just frozen. A restarted server had
single turns of up to 128 ms of processor time within its first seconds; a profile of shorter ones had no dominant function.
