# 4341, 4342, 4322: a paused survivor's tail, and the chart's guard (open)

**Found by** independent tests of the tail's fixes and of the upgrade (models).

| Bug | Symptom | Cause | Proposed fix | Test |
| --- | --- | --- | --- | --- |
| 4341 | An active daemon paused from just before the loss of the ring until the next generation. Its client lacked a safe message that another had | By reading, it leaves its generation after 0.2 s, but asks the other survivors only after 1 s. A fetched tail can also end after its first page | Ask them before the notices, and read up to the cut | `tests/open_bugs/bug_4341_paused_survivor_lacks_tail.py` is an expected failure |
| 4342 | The same after a pause of 4 s during the wait for the cut | By reading, that wait counts the pause, and so ends before one round trip | Count only running time | None |
| 4322 | With three voters, the upgrade that reverted a defective setting never replaced the refused voter | The guard pod needs every voter to be ready, and is omitted only if the last voter's container waits | Omit it whenever only the last voter is unready | None |
