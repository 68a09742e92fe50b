# 504: `wait` succeeded while retired hosts were the ring

**Found by** an independent test of the operator's tools (a model), with the script `wait_accepts_retired_ring`.

**Symptom.** `wait` returned at the adoption of the new list. Switching the retired hosts off, which is the procedure's next step, then ended the generation.

**Cause.** `is_ring_complete` counted members that `hosts` does not list, and nothing looked at retired followers.

**Fix** (bbf4f68). Only listed members count. The status names the retired hosts that are still members or followers, and `wait` waits until there is none. That covers their payloads too, because a retired replica loses its role only after the new holders have confirmed their copies (see bug 106).

**Cost.** `wait` takes as long as the handover.

**Test.** `host_changes::ring_is_not_complete_while_retired_hosts_fill_it` in the simulator.
