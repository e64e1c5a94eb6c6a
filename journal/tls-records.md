# A record layer for TLS 1.3

**Problem.** Encryption, the default, took up to 30% of the rate, 42% of a mount's CPU with large frames, and 35% of the CPU of a small
publish. Large messages paid for the cipher, because Debian 12's OpenSSL 3.0 has no VAES code. Small ones paid for libssl's work on each record.

## Libraries

CPU µs for one message, in records of 16 KiB, in memory. Each figure is the best of five loops, on a busy Xeon with VAES and AVX-512. The two rows of a pair
come from two runs, and show the noise.

| | 300 B | 8 KiB | 64 KiB | 1 MiB |
|---|---|---|---|---|
| **encryption alone** | | | | |
| wolfSSL 5.5 of Debian 12 | 3.5 | 98 | 776 | 12,500 |
| GnuTLS 3.7 of Debian 12 | 0.15, 0.25 | 1.4, 2.4 | 11, 22 | 180, 318 |
| OpenSSL 3.0, EVP | 0.62 | 2.6 | 23 | 344 |
| OpenSSL 4.0.1, EVP | 0.16 | 0.75 | 5.4 | 87 |
| intel-ipsec-mb 1.3, one call | 0.05, 0.07 | 0.62, 0.72 | 4.8, 5.9 | 83, 97 |
| the same after a copy into the record | 0.06, 0.08 | 0.75, 0.96 | 6.9, 8.0 | 117, 136 |
| the same from fragments | 0.07, 0.12 | 0.63, 0.86 | 4.9, 6.5 | 80, 103 |
| **encryption and decryption** | | | | |
| libssl 3.0, through a BIO pair | 3.0 | 8.0 | 55 | 931 |
| libssl 4.0.1, the same | 1.1 | 2.7 | 19 | 305 |
| intel-ipsec-mb, from fragments | 0.12, 0.19 | 1.2, 1.6 | 9.7, 13 | 157, 206 |

No TLS library of Debian 12 uses VAES. OpenSSL 4 does, but the package would have to carry its own copy and its security updates. Its records would still cost
1.5 to 2 times as much for large messages, and 6 to 9 times for small ones. The test machine's kernel has no kTLS.

## Design

- libssl keeps the handshake. Its key log callback gives the two traffic secrets, and the `SSL` object is then freed. No record has been sent under them, so both
  sequence numbers start at 0: the greeting already uses `TlsStream`. The bytes on the wire are those of TLS 1.3.
- `Write` encrypts from the queue's fragments, so a header and its blob share a record. `Read` decrypts into the message.
- The ciphertext of a system call is on the stack. A connection keeps only an incomplete record, or what a full socket has refused.
- `Read` receives no more than fits the caller's buffer, which must hold a whole record. So no plaintext waits inside the stream.
- The two directions share one atomic flag, so the mutex between the loop and the flushing thread is gone.
- The build chooses intel-ipsec-mb on x86-64. It needs AES-NI, which QEMU's default processor lacks, so OpenSSL's cipher is always compiled too. The tests compare the two.

**Cost.** About 400 lines of security-critical code, and a library of 12 MB. Session tickets, and a KeyUpdate that spans records, are legal TLS that
`TlsStream` rejects. No mendfs program sends them. intel-ipsec-mb 1.3 uses VAES only with AVX-512.

## Results

`bench/compare.py` on an idle AMD EPYC virtual machine, three alternating runs of e99dd27 and of a5b54dd with disabled experiments. Every byte of every frame was verified.
An asterisk marks an outlier: the host took CPU time from the machine in that round.

| | libssl | record layer | no encryption | mount CPU ms for each, medians |
|---|---|---|---|---|
| `4k-x64`, frames/s | 3,897, 2,093*, 4,336 | 5,148, 4,988, 4,950 | 5,070, 5,057, 3,606* | 0.99; 0.78; 0.76 |
| `frames-x32`, frames/s | 63, 38*, 70 | 75, 74, 73 | 78, 74, 71 | 56; 49; 48 |
| `8m-x1`, frames/s | 20.5, 19.7, 22.9 | 24.4, 25.3, 25.3 | 35.4, 29.2, 32.6 | 46; 36; 21 |
| `read-sequential`, MB/s | 632, 612, 801 | 999, 895, 921 | 1,145, 1,108, 1,173 | 355; 220; 155 |

**The goal of 10% holds for small messages, and is missed for large ones,** at 22% and 20%. One stream waits for each pass of the cipher, and a written byte takes three
on the mount and one on a server. On the Xeon, the cipher is 19% of the mount's samples and 7 to 13% of a server's, at the library's own speed, and `memmove` under 2%.
The EPYC gained less for a MiB than the Xeon did. It may lack AVX-512, and so use no VAES; its flags were not recorded.

On the busy Xeon, the receiver's CPU µs in `transport_benchmark`, three alternating runs:

| | plain | libssl | record layer |
|---|---|---|---|
| 300 B, 64 connections | 7.7, 6.6, 6.3 | 9.5, 12.4, 13.7 | 7.1, 7.7, 7.5 |
| 8 KiB | 4.3, 4.1, 3.2 | 12.8, 15.4, 8.8 | 5.4, 6.1, 6.5 |
| 64 KiB | 12, 11, 9 | 54, 81, 87 | 26, 40, 33 |
| 1 MiB | 325, 334, 365 | 1,529, 1,414, 1,112 | 714, 541, 499 |

## Further attempts, each by itself, on the idle machine

| attempt | result |
|---|---|
| 16 records for a system call instead of 8 | **Kept.** The receiver of 1 MiB takes 511, 444 and 481 µs instead of 827, 659 and 553. The order of the variants was fixed, and 4 records took 518, 659 and 578, so the size of the gain is uncertain. The tables above precede it. |
| Two more threads encrypt and send, if several connections have 128 KiB to write | No gain: `8m-x1` 23.9, 23.7, 25.3; `read-sequential` 724, 916, 877. |
| Sockets registered once, edge-triggered with `EPOLLRDHUP`, in an epoll instance that Asio waits for | No gain: `4k-x64` 3,897, 5,076, 3,554; `frames-x32` 51, 68, 59. It saves one `epoll_ctl` for each read, which was 1.9% of the samples of `bench publish` on servers and clients, and adds two system calls to each turn. Asio offers no other way without its internals. |

Not built: a reused buffer in `SendQueue`, none of whose functions has 0.25% of those samples, and threads that receive large messages for a server. With 8 MiB writes,
decryption and the copy from the socket are 11% of a server's samples, and an earlier prototype of such threads cost 25% more CPU.

## Checksums stay under TLS

The checksum of a message's fields costs 0.05 µs, under 1% of the message. Those of the blobs cost 20 to 30 µs for a MiB, but they also cover the sender's memory:
a replica that skipped them would acknowledge bytes that no reader can verify.
