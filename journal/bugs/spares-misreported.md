# Spares were counted and chosen wrongly

**Found by** two independent model-run tests, of membership and of the operator's tools.

| symptom | cause | fix |
|---|---|---|
| A spare with an old key or a small disk counted as free. | Only its state counted. | A spare that can replace no member reports that as an incident after 10 s, which `status` shows and does not count. |
| A monitor reported a moved server as unusable once it left its set. | It fell back to the address in the file that it had read at its start. | It keeps the latest address. |
| `server replace` chose a stalled spare, failed, and took effect later. | Only unreachable spares were skipped, and an operator's claim never expired. | Stalled and damaged spares are skipped. A claim that becomes durable after the command's timeout is cancelled, unless the spare has restarted. |

**Tests.** `tests/cluster/test_spare_reports.py`. **Cost.** None.
