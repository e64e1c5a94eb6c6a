# Two members could end in one failure domain

**Found by** four independent model-run tests: of access rules, of membership, and two of the operator's tools.

| symptom | cause | fix |
|---|---|---|
| `store-01` and `Store-01.`, or `rack-1` and `Rack-1`, counted as two domains. | Raw strings were compared. | They are normalized like hosts. Control characters and an empty name are refused. |
| A spare without a domain took over beside its host's member. | Its default was the host's name, or none. | The default is the domain of the host's other servers. |
| `server replace --address` moved a former spare into a peer's domain. | Only the first members were compared. | The current peers' domains are compared, and `status` notes two members in one domain. |

**Tests.** `tests/cluster/test_failure_domains.py`. **Cost.** A file with two spellings of one domain in a set no longer loads.
