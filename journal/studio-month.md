# The studio's month in the simulator

`tests/month` runs one set and four spares at production timing. Every server reboots daily for 2 to 10 minutes, one failure domain at a time. Each week a disk returns errors, hangs,
or dies with its machine, half of the time within ten minutes of a reboot. One bit rots each day. Two clients with `outage_timeout=900` publish, verify and unlink a frame every 20 s each,
and five a second near each fault. One set thus sees the failures of the studio's 80.

- The rot was hourly at first. With a few hundred blobs and a scrub once a day, all copies of one blob would have rotted together in about one disk failure of five, by calculation.
- A spare has a failure domain of its own. In one of the members' three it could replace only a third of them.
- Frames are small, so the hours with two copies omit the copy of 25 TB.
- A simulated hour takes 3 to 8 s, nearly all of it for idle timers: digests, disk probes and the spares' polls.

## Runs

No full month has finished. Eight seeds on the first build with spares were stopped after 16 to 17 simulated days, and four with the blob stream after 11 to 12. Together they had 30 failed disks, and no call had failed and no frame
was wrong. Their `fsck` and their totals were not reached. A member that reported a dead disk was replaced after about 4 s. The default of `replace_after_seconds` has not been compared with others.
