# Where the time goes on 400 separate hosts

**Question.** At 150,000 sends/s on 400 hosts, how long does each phase of a message take on the median host, on the 90th percentile and on the last one? What are those hosts doing meanwhile, and why are the last ones last?
Does the load hold through `torvane-faults.toml`? One machine cannot tell: its limit is the wake-ups of 400 processes. Fewer hosts cannot either, because a follower's batches depend on the number of its peers, and the tail on the number of hosts.
