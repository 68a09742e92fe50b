# What a batch and a byte cost on the test hosts

**Question.** The [host model](host-model.md) was fitted to whole runs, in which batches and bytes rise together. It cannot tell which of them fills a follower's network thread, and the two call for
opposite designs: longer intervals and fewer peers, or more followers and fewer copies. One machine has no such network, so this needs separate hosts. Ten suffice.
