# An independent review of the protocol

The review read `src/{rpc,register,replica,client,heal,server}` against the rules of the starting design. Unless marked
otherwise, each finding has a test in `tests/unit/simulation_{regression,limits,rename}_test.cc` that failed before its fix.

| finding | consequence | fix |
|---|---|---|
| A server voted after discarding an acknowledged last batch. | A stale read, and then a lost write | See below. |
| A directory move returned success although its settling had failed. | A stale `..` after the call | It returns EIO. |
| A client without a quorum pinged only the failing replicas. | If it had missed a replacement and another server was down: EROFS for good, with two servers voting | It also pings the remaining replica, which has the new address. Random seeds found this within 2,000 runs of the new fault. |
| One ballot with a clock near the maximum was adopted. | Every later ballot of the cluster was malformed, across restarts | In the upper half of its range the clock moves 13 days at most per ballot. |
| The clocks inside a value escaped that limit. | Clients adopted an intent's clock, and a huge fence refused every later rename onto its name | They have the ballot's limit, and the replica's clock and ceiling pass the highest one. |
| Clients adopted the epoch of any creation that they met. | One bad entry made a whole set unusable for each client that looked it up | Only replies raise an epoch, and materialization waits for them. |
| A value could be as large as a message. | The reply to a scan would exceed the message limit, which aborts the server | Values are limited to 4 MiB. |
| Requests in flight had no bound. | 1 MiB of read requests could ask for over 100 GB of replies | Each request reserves its expected size: 256 MiB per connection, 1 GiB in all. |
| A vector's claimed length was allocated before decoding (no test). | Up to 100 times the message size | It grows with its elements. |
| A replacement and a rebuild of the old machine could take the same generation (no test). | The higher address won | A replacement adds two. |
| A round whose submissions had been cancelled read the front of an empty list (no test). | Undefined behaviour | It checks. |

## The discarded last batch

A and B acknowledge a change that C misses. A crashes within 100 ms, and that batch rots. A and C are then a quorum without it.

1. *Rebuild after any damaged tail.* Every power cut tears tails, and a rebuild needs both peers.
2. *Pull the peers' pending records, as designed.* The lost version is unchosen as far as B knows, so A may not learn it. A would
   also have to copy its whole backlog before it votes.
3. *Wait for B even if it is down.* A power cut on all plus one dead server would stop the set.
4. **Chosen: A asks B and C to bring each other up to date, if both vote.** B's ordinary repair then puts the change on C, and
   A's state no longer matters. B and C are a quorum meanwhile, so the wait costs no availability.

It runs on every restart. Detecting a discarded tail would need a flag that survives a second crash, and a zeroed header leaves no
trace anyway. It does not help if B or C is not voting when A returns, as after a power cut on all. torn-writes.md
narrows that case to damage that zeroes a sector.

## The fence delay

It doubled up to 400 ms so that slow contenders would stop fencing each other, and a dead client's intent then cost 413 ms.
The delay now stops at 150 ms, and a session that is fenced at that limit backs off for up to 8 times its attempt. The back-off
follows only a live contender's fence. The old scheme was also not enough: five removals of one directory on disks with up to
60 ms of latency still timed out, and now finish.

## Changes to tests after failures

| change | verdict |
|---|---|
| A longer cleanup deadline | Right for a leak check, but nothing checked the promised 10 s for settling. The rename test now does, after a kill at every step. |
| Extra reads between concurrent writes | They only add constraints. |
| A search limit of 10 million states | Reaching the limit fails the seed, so a higher one hides nothing. |
| `..` left out of the check | Too weak: it hid the second finding. `..` is checked whenever no move overlaps the lookup. |
| ENOTCONN from `close` after the mount has exited | Right: the kernel's FLUSH has no receiver. The exit status and the content are still checked. |

The review made one such change itself. In seed 35649 the workload kept advancing under faults that never stopped, and reached the
time limit of 100 s. Faults now stop after 50 s, and the limit is unchanged.

## Steering the mutation search

Three rules took a minute or more to catch. `FloorAfterEviction` and `CeilingAfterRestart` need a prepare and its accept to be
separated by an eviction or a restart, while an older owner is still idle. Freezing one client rarely does that, because the other
one is preempted meanwhile and takes a higher ballot. A fault that freezes *all* clients, and wakes them one by one, does. A fifth
of the unrestricted seeds now aim that fault, or separated peers, at one file. In one search of each of the 20 rules, the first
failing seed was 1,499 for `CeilingAfterRestart` and at most 343 for the others.

## Not changed

- A holder of the client key can store any plausible value, and can exhaust the clock with about 2,000 ballots.
- Two machines that are started as the same server, without `server replace`, keep superseding each other.

## Exhausting the logical clock

A server accepts any clock in the lower half of the range, and in the upper half one that is at most 13 days above its own. One bad
value therefore does no harm. A simulated client that raised its ballot by that step 2,049 times reached the maximum, and the next
publish failed with EROFS.

I considered a token bucket for late steps on each server, and did not build it. It makes exhaustion take years, but a set must accept
whatever clock a client has learned from another set. A client that spends the budget of one set, or of one that has just restarted,
puts it further ahead than the others may follow, which stops those as well. A real bound needs clocks that servers sign. The holder of
the client key can already delete every file, so docs/security.md states the limit instead.
