# Rejected handshakes delayed a refusal without a limit

**Found by** an independent model-run test of the core. The fix in old-failures-refuse-reconnecting-sessions.md had caused it.

**Symptom.** With the servers in the wrong order and a round-trip time of 255 to 380 ms, `mendfs ls` failed after 64 to 77 s.

**Cause.** Each new handshake advanced until it was rejected, and no call was refused while handshakes advanced.

**Fix.** A handshake does not count if the server rejected the previous one for its identity or key. Handshakes that fail otherwise delay a refusal to at most 20 s.
The four clients of that test now fail after 1.1 to 1.4 s.

Counting only the first attempt would also end the other cases after 5 s. It was rejected, because it would refuse the sessions that queue at a server that has just restarted.

**Test.** `FailingHandshakeTest`. **Cost.** An idle session with old failures of two servers is refused if its handshakes take over 20 s.
