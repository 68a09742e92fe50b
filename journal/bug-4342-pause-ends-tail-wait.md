# 4342: a pause during the wait for the cut ended that wait

See [4341](bug-4341-paused-survivor-lacks-tail.md).
