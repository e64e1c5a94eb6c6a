# An edit log over immutable pages

**Problem.** Every accept carries the whole inode, so the inode must stay small for a 200 GB file with scattered writes.

**Options** (reasoned)

1. A copy-on-write B-tree. Each write reads and rewrites a path of pages.
2. A rope whose extents may point into older pages. A write reads nothing, but random overwrites make it deep.
3. A table of pages plus a short ordered list of edits, merged in the background.

**Choice: 3.** Writes and truncates read nothing. A merge replaces a prefix of the list, and writers only append to it,
so a merge never conflicts with a writer and cannot starve. A 4 KiB frame never has a page.

**One job for garbage and repair.** Both need the set of blobs that a version references. A replica that applies every
accept in sequence, with no overwrite, needs neither, so the main job never pays for it. Otherwise the file gets a row in
the audit table. A per-blob "missing" index would have made progress reports exact, but it costs a row per blob, and a
replica that skips versions would still have to read the pages to fill it.
