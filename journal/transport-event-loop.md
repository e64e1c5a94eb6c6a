# Event loop and connections

**Problem.** One thread must handle 150,000 small messages a second, 4,000 mostly idle connections and 1 MiB payloads. A send
on loopback costs several microseconds and a wake-up about 30, so the number of system calls matters more than anything
else. All figures are from `transport_benchmark` on a shared, often overloaded 32-vCPU AMD EPYC virtual machine.

## The turn

I/O handlers run, then the ready tasks, then one `sendmsg` for each connection with output. A message costs 6.7 µs of CPU
when it is alone in its system calls and 0.52 µs in batches of 16. So one thread reaches 150,000 a second only just if
every message comes from a different connection (132,000 measured), and 960,000 with batching.

- **Timer.** The timerfd only ever moves to an earlier deadline; a stale one causes an empty turn. A sleep of 100 µs takes
  125 µs (p50) and 151 µs (p99). With 4,000 idle connections the loop used 0.1 ms of CPU in 500 ms.
- **Reads.** Asio's `async_read_some` needs a buffer per connection and tries one read that fails with `EAGAIN`.
  `async_wait` and one buffer shared by all connections avoid both. The price, counted with `strace`, is one `epoll_ctl`
  per read and a second, non-blocking `epoll_wait` per turn. In a profile with 64 connections, `epoll_ctl` was 4.6% of the CPU
  time, all `epoll_wait` calls 5.5% and `sendmsg` 51%. A hand-written epoll loop could therefore gain less than 10%, and was not built.
- **Copies.** Each message gets an allocation of its exact size, so a retained message pins nothing else. The first 64 KiB at most are
  copied from the shared buffer, and the rest is received in place. Fragments above 2 KiB are sent from the caller's buffer. With
  mimalloc, a 1 MiB message caused 0.07 page faults.
- **Failed: `SO_RCVLOWAT`** set to the missing part of a large message. The guess was one wake-up per 64 KiB segment. There
  was already about one context switch per 1 MiB message, and server CPU was 114, 141 and 179 µs against 120, 114 and 147 without it. Removed.
  A real network delivers more slowly than loopback, so it may be worth another try there.

## Reconnect storms

A handshake costs about 0.3 ms, so 4,000 in one turn would stall established connections for over a second. Four are
admitted per turn.

- The first version admitted each *step* of a handshake, in one queue. All 4,000 were then half done at once: peak RSS of the
  benchmark (both ends) was 338, 321 and 344 MiB. Admitting each handshake once gave 74, 100 and 57 MiB.
- Timers were still late by 20 to 30 ms. `strace -T` showed `accept` calls of 17 to 34 ms, even ones that failed with `EAGAIN`. A
  single-threaded probe had no delay above 7 ms. That fits the kernel's wait for an RCU grace period whenever the descriptor
  table of a threaded process doubles. The listener now grows the table at startup. The longest timer delay went from 47, 30 and 52 ms to 17, 24
  and 9 ms, at a load average of 50.

## Back-pressure

Only accepted connections stop reading when replies queue up. If both ends did, two peers with full queues would wait for
each other forever.

## The library's two forms

Each operation is one coroutine. `Client` and `BlockingClient` instantiate one class template, with `Operation` or `Result` as the
return type. An operation started from a callback goes through the ready queue, not the stack, so chains do not nest, and it
joins the current turn's batch. Pieces of a large write are sent one after another: pipelining them would be faster, but if a
later piece succeeded and an earlier one failed, readers would see zeros that nobody wrote. `PublishFile` does pipeline,
because its file has no name until it is complete.
