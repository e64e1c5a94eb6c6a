# The benchmarks of release 0.3.0

**Every goal for a rate or for CPU time is still missed.** [The earlier results](frames-and-publish-results.md) name the bottlenecks; these runs had no profiler.
Against 0.2.2, with ranges that do not overlap: frames in pieces +31%, sequential reads +29%, 64 small publishers +17%, one +20%, small reads +50% and `rm -r` +48%.
Worse: the racers (-5%, with a third more server CPU), the servers' CPU for a frame of 8 MiB (+51%), and the library without encryption and with a session for each publisher (-12 to -17% in each round). None of these is traced.

## Method

"New" is `77eba542` and "old" is `c68881f`, both built with `./dev build`. [The manual](../docs/performance.md#method) describes the machine. Each of three rounds had four parts: new and old, the peers, the options,
and the library with the unprivileged publisher and `fio`. Each system had its own call of `bench/compare.py --runs 1`. Old came first in round 2. No run was discarded.

| seconds for which the processors waited for the host | new and old | peers | options | library |
|---|---|---|---|---|
| round 1 | 0.6 | 3.9 | 0.8 | 0.3 |
| round 2 | 0.4 | 2.4 | **57** | 1.1 |
| round 3 | 0.8 | **519** | **477** | **222** |

A part took 70 to 120 s. The peers' third run is therefore no measure of the peers, and their median is the lower of their two other runs, which favors mendfs: by up to 23% for MooseFS, and by a factor of 2.4 for GlusterFS in `write-pieces`.
The options have only one undisturbed run.

## Every run

| workload | new | old | GlusterFS | MooseFS, durable |
|---|---|---|---|---|
| `frames-x32` | 99.2; 99.9; 95.3 | 75.7; 78.4; 75.6 | 167; 168; 51.5 | 253; 247; 38.8 |
| `frames-x32`, `buffered_writes` | 305; 276; 85.5 | 230; 228; 43.1 | | |
| `frames-x32`, `no_leases` | 79.0; 75.8; 23.3 | 70.4; 58.0; 17.1 | | |
| `write-pieces` | 0.72; 0.82; 0.77 | 0.66; 0.70; 0.68 | 3.96; 1.68; 1.12 | 3.71; 4.19; 0.93 |
| `write-pieces`, `buffered_writes` | 3.82; 3.48; 1.44 | 2.65; 2.51; 0.92 | | |
| `8m-x1` | 27.2; 28.8; 25.5 | 24.2; 26.2; 20.3 | 20.6; 21.3; 11.0 | 19.2; 18.3; 7.85 |
| `1m-x64` | 871; 815; 614 | 768; 778; 657 | 493; 528; 107 | 288; 315; 62.0 |
| `read-sequential` | 878; 1,008; 960 | 801; 745; 724 | 393; 431; 235 | 459; 565; 256 |
| `read-sequential`, `cached_reads` | 887; 737; 543 | | | |
| `read-pieces` | 7.72; 8.99; 8.75 | 8.73; 8.55; 7.94 | 27.4; 31.5; 14.9 | 39.5; 43.6; 19.1 |
| `read-pieces`, `cached_reads` | 35.4; 27.5; 23.4 | | | |
| `read-texture` | 5,798; 6,841; 6,224 | 6,442; 6,264; 6,536 | 16,589; 16,534; 6,495 | 17,763; 18,971; 4,231 |
| `read-texture`, `cached_reads` | 18,203; 16,039; 7,167 | | | |
| `4k-x64` | 4,496; 5,208; 4,871 | 4,169; 4,286; 4,145 | 880; 841; 98.7 | 511; 490; 184 |
| `4k-x64`, `no_leases` | 1,854; 1,502; 291 | 1,719; 1,305; 268 | | |
| `4k-x64-zipf` | 2,592; 2,801; 2,689 | 2,498; 2,468; 2,571 | 509; 491; 52.4 | 443; 506; 184 |
| `4k-x1` | 406; 444; 423 | 354; 381; 337 | 92.6; 86.7; 43.8 | 198; 207; 94.9 |
| `4k-x1`, `no_leases` | 146; 141; 32.8 | 119; 104; 42.1 | | |
| `race` | 749; 814; 798 | 835; 898; 843 | deadlock, three times | 407; 362; 113 |
| `read-small-files` | 1,058; 1,031; 1,121 | 701; 737; 705 | 1,002; 1,021; 547 | 857; 1,049; 371 |
| `read-small-files`, `no_leases` | 215; 231; 65.3 | 176; 169; 69.9 | | |
| `rm-r` | 1,114; 1,182; 1,223 | 811; 797; 744 | 504; 518; 165 | 1,356; 1,399; 570 |

The units are those of the manual. `fio` wrote 1,447, 1,330 and 1,058 MB/s in blocks of 1 MiB, and 14,200, 12,800 and 9,986 blocks of 8 KiB a second.

CPU ms for one frame or file, with polling, summed over the 12 servers or the 4 mounts:

| workload | servers: new | old | mounts: new | old |
|---|---|---|---|---|
| `frames-x32` | 98.8; 92.8; 92.4 | 118; 114; 116 | 32.7; 32.7; 32.6 | 49.1; 45.9; 48.9 |
| `frames-x32`, `buffered_writes` | 13.0; 13.8; 27.0 | 14.0; 12.6; 48.4 | 12.9; 14.0; 24.2 | 26.0; 26.4; 50.2 |
| `frames-x32`, `no_leases` | 111; 106; 136 | 131; 141; 184 | 37.4; 38.9; 59.5 | 52.0; 59.9; 81.6 |
| `write-pieces` | 4,280; 3,830; 3,940 | 3,470; 3,110; 3,120 | 1,330; 1,190; 1,240 | 1,520; 1,400; 1,450 |
| `write-pieces`, `buffered_writes` | 178; 190; 410 | 213; 207; 485 | 233; 258; 493 | 492; 512; 840 |
| `8m-x1` | 94.0; 86.6; 93.8 | 62.2; 61.7; 75.5 | 25.2; 25.9; 25.9 | 28.1; 27.5; 33.2 |
| `1m-x64` | 7.28; 7.05; 7.55 | 7.10; 6.88; 7.02 | 4.33; 4.22; 4.59 | 4.99; 4.72; 5.19 |
| `read-sequential` | 405; 370; 395 | 470; 445; 435 | 650; 500; 430 | 570; 525; 525 |
| `read-sequential`, `cached_reads` | 360; 425; 525 | | 275; 300; 365 |  |
| `read-pieces` | 64.2; 57.9; 57.9 | 50.0; 52.3; 56.7 | 126; 106; 109 | 113; 112; 122 |
| `read-pieces`, `cached_reads` | 24.4; 30.6; 31.9 | | 18.1; 25.0; 27.5 |  |
| `read-texture` | 1.25; 1.09; 1.14 | 0.99; 1.11; 0.87 | 10.9; 9.25; 10.1 | 9.55; 10.1; 9.45 |
| `read-texture`, `cached_reads` | 0.29; 0.33; 1.13 | | 0.61; 0.65; 1.27 |  |
| `4k-x64` | 2.43; 2.04; 2.22 | 2.54; 2.55; 2.62 | 0.84; 0.72; 0.76 | 0.93; 0.90; 0.93 |
| `4k-x64`, `no_leases` | 5.97; 7.33; 11.1 | 6.23; 8.05; 12.2 | 2.15; 2.52; 6.93 | 2.32; 2.97; 7.86 |
| `4k-x64-zipf` | 3.69; 3.42; 3.56 | 3.74; 3.89; 3.74 | 1.34; 1.27; 1.33 | 1.39; 1.40; 1.34 |
| `4k-x1` | 6.27; 5.42; 5.86 | 6.84; 6.42; 6.86 | 2.32; 2.19; 2.25 | 2.69; 2.55; 2.75 |
| `4k-x1`, `no_leases` | 20.2; 20.8; 45.8 | 22.6; 25.0; 38.9 | 6.41; 6.89; 15.6 | 8.21; 9.30; 15.8 |
| `race` | 10.5; 9.95; 10.1 | 7.54; 7.72; 8.29 | 4.59; 4.31; 4.39 | 4.30; 4.03; 4.21 |
| `read-small-files` | 2.12; 2.04; 2.07 | 2.78; 2.71; 2.84 | 0.91; 0.96; 0.90 | 1.60; 1.52; 1.73 |
| `read-small-files`, `no_leases` | 11.4; 9.68; 16.1 | 12.0; 13.3; 16.3 | 4.33; 4.03; 10.2 | 5.06; 5.55; 9.43 |
| `rm-r` | 2.58; 2.60; 2.54 | 3.44; 3.44; 3.58 | 1.24; 1.24; 1.18 | 1.36; 1.38; 1.50 |

The library on one set. The servers' time is that of the whole command, divided by the publishes.

| 256 publishers | publishes/s | servers, µs | client, µs |
|---|---|---|---|
| 256 sessions, without encryption, new | 5,342; 4,645; 1,925 | 728; 837; 1,637 | 2,495; 2,788; 1,793 |
| old | 6,070; 5,470; 2,326 | 643; 712; 1,388 | 2,306; 2,498; 1,738 |
| 256 sessions, encrypted, new | 4,854; 4,538; 2,143 | 794; 861; 1,589 | 2,703; 2,828; 1,899 |
| old | 3,870; 3,822; 1,930 | 1,015; 1,030; 1,777 | 3,285; 3,413; 2,072 |
| default sessions, encrypted, new | 11,072; 9,730; 5,937 | 341; 362; 525 | 843; 880; 654 |
| old | 11,445; 10,673; 5,585 | 339; 354; 559 | 834; 883; 625 |

`server-failure`: 64 publishers at 70% of the peak, while a server is killed and restarted.

| ms | p99 | healthy p99 | slowest publish |
|---|---|---|---|
| new | 17.1; 122; 62.0 | 13.8; 18.9; 91.2 | 33.1; 155; 101 |
| old | 23.5; 68.5; 134 | 17.8; 39.7; 84.3 | 42.1; 103; 194 |

## An unprivileged publisher

With [ACLs](acls.md), the kernel sends more requests for a caller that does not own the directories. Python processes of the user `nobody` published 4 KiB for 2 s into 16 directories of root at depth 3, with mode 0777,
through the 4 mounts, and every tenth file was verified. The ranges of new and old overlap in each row, so this user does not see the gain of `4k-x1` and `4k-x64`. The load differs from theirs, so the rates do not compare.

| publishes/s | new | old |
|---|---|---|
| one process | 333; 319; 155 | 333; 297; 140 |
| 64 processes | 3,007; 2,795; 571 | 2,858; 2,748; 570 |
| one process, `no_leases` | 116; 98; 76 | 98; 102; 69 |
| 64 processes, `no_leases` | 1,355; 1,257; 511 | 1,253; 1,243; 498 |

## The first version

`8e0d351`, encrypted, alternated with `77eba542` on a second machine of the same kind, whose processors waited 4.3, 1.6 and 0.8 s for the host. It has no mount options. No run failed.
Through mounts, every median rate is now higher, and most operations cost the servers more CPU time, which includes polling.

| workload | new | first | servers' CPU ms: new | first | mounts' CPU ms: new | first |
|---|---|---|---|---|---|---|
| `frames-x32` | 89.4; 94.7; 114 | 61.2; 70.8; 73.5 | 99.6; 100; 87.8 | 74.9; 68.4; 66.0 | 34.4; 34.1; 29.2 | 29.9; 28.0; 28.1 |
| `write-pieces` | 0.66; 0.63; 0.89 | 0.44; 0.54; 0.45 | 4,690; 4,740; 3,550 | 2,380; 1,750; 1,980 | 1,420; 1,450; 1,110 | 670; 620; 710 |
| `8m-x1` | 26.4; 23.2; 29.5 | 22.5; 23.6; 20.8 | 80.5; 85.1; 84.4 | 49.7; 47.5; 51.9 | 26.2; 28.9; 22.4 | 31.2; 28.9; 30.6 |
| `1m-x64` | 865; 807; 813 | 551; 600; 598 | 7.57; 7.31; 6.89 | 7.12; 6.60; 6.88 | 4.32; 4.27; 3.99 | 5.45; 5.17; 5.46 |
| `read-sequential` | 934; 932; 1,023 | 287; 265; 280 | 370; 385; 350 | 875; 965; 875 | 605; 620; 510 | 275; 290; 290 |
| `read-pieces` | 9.44; 6.28; 10.2 | 1.02; 0.92; 0.86 | 48.0; 73.0; 44.4 | 595; 640; 710 | 102; 152; 92.5 | 250; 275; 280 |
| `read-texture` | 5,849; 6,227; 7,020 | 915; 1,014; 867 | 1.19; 1.22; 0.87 | 56.6; 52.5; 59.8 | 10.7; 10.0; 9.11 | 42.1; 40.3; 42.8 |
| `4k-x64` | 3,822; 4,717; 5,195 | 3,410; 3,783; 3,870 | 2.68; 2.28; 2.08 | 1.78; 1.57; 1.53 | 0.94; 0.79; 0.72 | 1.08; 0.98; 0.98 |
| `4k-x64-zipf` | 2,567; 2,561; 2,822 | 1,945; 2,140; 2,196 | 3.64; 3.65; 3.38 | 2.70; 2.43; 2.36 | 1.37; 1.37; 1.26 | 1.49; 1.39; 1.35 |
| `4k-x1` | 348; 434; 438 | 197; 244; 245 | 6.72; 5.55; 5.40 | 4.83; 3.73; 3.83 | 2.62; 2.21; 2.21 | 2.06; 1.66; 1.68 |
| `race` | 724; 742; 817 | 496; 557; 551 | 11.1; 10.9; 10.1 | 6.75; 5.93; 5.95 | 4.58; 4.66; 4.26 | 3.29; 2.99; 3.11 |
| `read-small-files` | 1,028; 1,017; 1,184 | 733; 777; 740 | 2.12; 2.06; 1.98 | 0.81; 0.72; 0.79 | 0.91; 0.94; 0.81 | 0.50; 0.49; 0.52 |
| `rm-r` | 931; 1,049; 1,178 | 537; 683; 638 | 2.84; 2.86; 2.44 | 1.94; 1.30; 1.50 | 1.40; 1.40; 1.14 | 0.72; 0.62; 0.62 |

Through the library, only encryption with many sessions has gained, and **the client spends 2.7 to 4 times the CPU time**. That is not traced; 0.2.2 already did.

| 256 publishers | publishes/s | servers, µs | client, µs |
|---|---|---|---|
| 256 sessions, without encryption, new | 4,673; 4,920; 4,924 | 831; 783; 785 | 2,791; 2,687; 2,639 |
| first | 5,435; 5,030; 5,353 | 639; 688; 648 | 654; 703; 651 |
| 256 sessions, encrypted, new | 5,030; 5,003; 4,704 | 774; 777; 817 | 2,634; 2,679; 2,793 |
| first | 3,882; 3,779; 3,664 | 898; 924; 934 | 993; 1,081; 1,009 |
| default sessions, encrypted, new | 10,295; 11,559; 10,428 | 341; 325; 342 | 894; 815; 865 |
| first | 10,290; 11,750; 11,985 | 357; 313; 303 | 249; 221; 216 |
