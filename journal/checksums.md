# Checksums in transit

**Problem.** Without encryption, only TCP's 16-bit checksum covered a message, and the server computed a blob's checksum from
whatever had arrived. A proxy that flipped one bit made 10 of 30 reads return wrong bytes, and `fsck` was clean.

## Options

| option | hashes of a written byte | verdict |
|---|---|---|
| Encrypt by default | AES-GCM at both ends of three connections, and the log's | 690 to 840 µs instead of 180 to 230 µs to receive 1 MiB ([measured earlier](transport-encryption.md)). It covers no server's memory. |
| One checksum per frame | 3 in the client, 2 in each server | Not built. Nothing covers the bytes between the frame's check and the log's, and the simulator has no frames. |
| A checksum in `BlobId` | 1 in the client, 2 in each server | Not built. It changes stored values, and a partial read cannot be verified without the whole blob. |
| **The log's chunk checksums, computed by the writer** | 1 in the client, 1 in each server | Chosen. |

The log already stores an XXH3 for each 16 KiB, seeded with the blob's key and the chunk's index. The writer knows the key, so it
can compute exactly those. The server's one pass moves from the log's thread to the event loop, where the bytes are still in the
cache, and the disk format is unchanged. A read costs one more pass, in the reader. The server still verifies what it reads, because
only it can erase a damaged blob and have it repaired.

The checksums travel in a table after the fields, with their seed. `OpenMessage` can therefore verify a whole message without knowing
its type, and no handler can forget to. Every mismatch closes the connection: the request id is not trustworthy, and callers
already retry or ask another replica after a reset. A status for "corrupt blob" would have been a second mechanism, and a reader must
never take it for "the replica lacks the blob", which lets a proposer supersede a value.

The frame header has its own checksum, because a larger length makes the receiver wait instead of fail.

## Partial reads

Returning whole chunks would turn a read of 128 one-byte extents into 2 MiB. The server instead computes a new checksum for each of
the at most two chunks that a range cuts.

**Wrong guess.** The first version hashed only the cut part. A unit test then showed that a bit that had flipped in the server's memory,
before the log was written, got a fresh and valid checksum. `Slice` now hashes the part first and verifies the whole chunk afterwards.

## Cost

`checksum_benchmark`, three runs, on an AMD EPYC virtual machine with a load average of 55:

| step | 4 KiB | 1 MiB |
|---|---|---|
| compute the checksums (the writer, once for three replicas; previously each server's log) | 0.10 to 0.11 µs | 18.3 to 18.7 µs |
| verify a message (each server, and a reader) | 0.21 to 0.26 µs | 20.5 to 20.8 µs |

300 bytes of fields take 12 ns. `mendfs bench publish` could not resolve the difference under that load. The CPU time of three servers
for one publish, in alternating runs of da8983d and of a build that also had that day's other changes, was 685, 619 and 807 µs against 719, 740 and
697 µs at 4 KiB, and 6.7, 7.5 and 9.6 ms against 7.7, 9.7 and 8.4 ms at 1 MiB.

## The simulator

Flips at uniform offsets, and in the last 8 bytes, detected the removal of the blob check in 1 of 2,000 seeds: file bytes are a small
part of its traffic. With a separate rate for them, and on all servers at once, it is about 1 in 25.
