# Formats that can gain a field

## Problem

Field order was the format of every stored value, and a client decodes, changes and encodes a whole value. So a new field needed a converter,
and during a rolling upgrade an older client would have erased it. The id of the blob table was the number of public tables, and the checkpoint held an array of
that size. A server has tens of millions of records, so an upgrade cannot rewrite them.

## Encodings tried

`bench/value_codec`, added in ab0c443 and removed so that a build needs no protobuf compiler, encodes and decodes the five values of a publish, from and to the plain structs. The load average was about 60 on 32 vCPUs, and
the speed of a core varied by a factor of 1.8. Each cell has the best of 25 repetitions in each of four runs, and then the worst repetition of all.

| encoding | bytes | encode, ns | decode, ns |
|---|---|---|---|
| positional, as in format 2 | 843 | 1,010, 912, 1,103, 972; 1,448 | 1,249, 1,154, 1,609, 1,196; 1,928 |
| a 4-byte header for each field in the cereal archive | 924 | 926, 836, 934, 978; 2,164 | 1,183, 1,304, 1,344, 1,368; 2,075 |
| **protozero** | 669 | 1,214, 807, 843, 1,199; 1,467 | 1,925, 1,127, 1,153, 1,931; 2,230 |
| libprotobuf-lite | 664 | 1,307, 1,247, 1,950, 1,627; 2,649 | 1,592, 1,510, 2,517, 2,170; 3,474 |
| libprotobuf-lite, arena on the stack | 664 | 1,187, 1,982, 1,944, 1,226; 2,562 | 1,587, 2,640, 2,533, 1,748; 3,292 |

The archive and libprotobuf candidates keep no unknown fields, so their times are lower bounds. An arena gains nothing measurable on values this small.

The main job: `mendfs bench publish --clients 256 --threads 2 --size 4096 --count 30000` on one set, under `perf record -e cpu-clock --call-graph dwarf` (the machine has no
instruction counter). The commit before the change and the change ran at the same time, three times. Only these two were measured there.

| | positional | protozero |
|---|---|---|
| value codec with its allocations, share of the servers' samples | 2.5, 2.6, 2.8% | 4.2, 3.4, 3.8% |
| the same for the client | 1.5, 1.5, 1.6% | 1.7, 1.8, 1.8% |
| all samples of the servers, µs per publish | 224, 234, 233 | 232, 242, 236 |
| client CPU, µs per publish | 164, 164, 155 | 170, 170, 162 |
| publishes/s | 4,414, 3,969, 3,634 | 4,354, 3,566, 3,823 |

A publish costs about 3% more CPU, of which the codec explains under 1 point. The rest was not traced; each tagged structure is 16 bytes larger and no longer trivially copyable.
Wrong guess: the microbenchmark suggested no cost at all.

## Choice

protozero, because a library was preferred up to 5%. It is header-only and its values are the smallest, 21% below the positional ones. libprotobuf would probably have met the 5% too.
It needs a second definition of every structure and a conversion in each direction, so a field would take four edits, and every client would link 0.8 MB more.
The benchmark checks that both libraries write the same bytes.

- **Explicit numbers**, not the index of the member: a member in the middle of a struct would otherwise change the format silently. A `static_assert` counts the members.
- **Not every structure is tagged.** An older client splits and merges extents and lock ranges, and could not know what an unknown field of one means afterwards. Ids are
  16 random bytes, which tags only enlarge. These are packed into one field of their parent, and pages stay as they are. The replica's small rows stay positional too: only
  the server that wrote them reads them.
- **The first byte tells the encodings apart**, so no record is converted before its next change, and no row needs a flag.
- **One version can have two encodings**: a learner stores a disputed key as it has decoded it. `fsck` and the lease check for rewrites therefore compare decoded values if the bytes differ.
- **Limits.** A limit on the sum of the unknown bytes of a value would refuse a rename that brings a link's fields along, so each structure has its own. An invalid 4 MiB value of an earlier release
  can grow by 27% with tags, and must stay removable, so the limit of a value rose to 5.25 MiB. An empty message takes 2 bytes, so the decoder bounds lists.

Tags do not tell an older client that it must not ignore a field, such as a quota. That needs a version gate, which belongs to the rolling upgrade.

## Tables

| option | result |
|---|---|
| a tagged checkpoint row | Rejected. The earlier release reads the checkpoint before the replica format, would take the store for corrupt, and would rebuild it instead of refusing it. |
| a frozen header, and records for further tables and counters | Chosen. The bytes are unchanged until a new id is used. |

The store keeps every id below a fixed limit, named or not, so this release also opens a store with the tables of a later one. Releases of replica formats 1 and 2 would
take such a store for corrupt.
