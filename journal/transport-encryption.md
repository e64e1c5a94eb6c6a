# Authentication and encryption

**Problem.** Connections must be mutually authenticated, with no home-made cryptography. A server is one thread, and a
client sends every byte three times, so a cost per byte is paid on the critical path.

**Authentication.** TLS 1.3 with external pre-shared keys: two files to copy, no certificate authority, no expiry. The
identity `mendfs/ROLE/CLUSTER_ID` selects the key. An unknown identity and a wrong key produce different alerts, which is
how the client tells a wrong cluster from a wrong key. The wire version travels in a greeting inside TLS rather than in
ALPN, so that the error can name both versions and the choice of encryption is authenticated.

## Cost of staying in TLS

`transport_benchmark`, three alternating runs of 1 s each. The machine (32 AMD EPYC vCPUs) had a load average of 60, so CPU time per
message is the figure to trust, and rates are lower bounds.

| Load | Mode | Server µs | Client µs | Messages/s |
|---|---|---|---|---|
| 200 B, 64 connections, 1 outstanding each | plain | 7.6, 6.7, 6.7 | 7.7, 6.8, 6.8 | 100k, 85k, 78k |
| | TLS | 11.3, 9.7, 9.3 | 11.5, 10.0, 9.5 | 52k, 54k, 63k |
| 200 B, 12 connections, 16 outstanding each | plain | 0.56, 0.52, 0.51 | 0.56, 0.53, 0.52 | 964k, 934k, 967k |
| | TLS | 0.65, 0.71, 0.81 | 0.66, 0.71, 0.82 | 763k, 900k, 614k |
| 1 MiB, 4 outstanding | plain | 229, 183, 210 | 197, 140, 159 | 2,185, 2,744, 2,376 |
| | TLS | 687, 708, 837 | 769, 347, 495 | 891, 947, 780 |

`openssl speed` gave 2.4 GB/s for AES-128-GCM on the same machine, or 430 µs per MiB, so the cipher explains most of the
difference. Small messages cost about 3 µs more per batch. An idle connection holds 1.5 KB of heap in plain mode and
15.5 KB in TLS.

**Choice.** Plain framing after the handshake is the default. TLS would limit a server thread to about 1.3 GB/s before it does
any storage work, against 5 GB/s, and a render farm's storage network is normally private. Either end can require
encryption. Kernel TLS was not tried.

## What went wrong

- **3 ms per handshake.** 4,000 simultaneous connections ran into the 10 s timeout. The profile showed generic big-number
  code: the host's OpenSSL configuration lists P-384 first, which has no fast implementation in 3.0. With X25519 fixed
  (also on the host's list), the same storm took 1.8 to 2.0 s.
- `SSL_VERIFY_PEER` on the shared context made every server handshake fail with "session id context uninitialized". It
  belongs on the connecting side only, where it rejects a server that offers a certificate instead of the key.
- OpenSSL does not renew an AES-GCM key by itself, and a server connection can carry terabytes, so the sender updates its
  key every 2^22 records. Checked once by running the benchmark with the limit lowered to 2.
