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

## Checksums stay under TLS

The checksum of a message's fields costs 0.05 µs, under 1% of the message. Those of the blobs cost 20 to 30 µs for a MiB, but they also cover the sender's memory:
a replica that skipped them would acknowledge bytes that no reader can verify.
