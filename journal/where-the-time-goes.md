# Where the time goes

## The question

When 4,000 mounts publish frames on 240 servers, how far is the job from the limit of its hardware, and what fills the gap?
Does a directory with 8 or 16 shards still take the creates of the whole farm? One machine cannot tell: the answer depends on the fan-in of
4,000 clients at each server, and on a real round trip. A rehearsal on 9 machines checks the scripts first.
