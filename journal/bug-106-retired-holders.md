# 106: retired hosts stayed payload holders

**Found by** an independent test of the data path (a model), with the script `retired_followers`, and by one of the operator's tools with `retired_followers_stay_replicas`.

**Symptom.** Switching off 10 retired hosts of 36 under load removed 3 to 8 healthy daemons as `payload_lost`.

**Cause.** Only a promotion checked that a host is listed. Nothing demoted a follower that `hosts` had ceased to list.

**Fix** (8efb1d9). A retired host is not eligible as a holder, and hands its payloads over as in a [stop](bug-105-stop-loses-payloads.md).

**Cost.** `ordercast wait` lasts until the new holders have confirmed their copies.

**Test.** `replicas::handover::retired_holders_hand_their_payloads_over` in the simulator. Both scripts held in 3 of 3 runs on bf408e7 and again on b316056.
