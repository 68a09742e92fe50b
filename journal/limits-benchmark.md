# The event loop at each limit

`measure_limits` measures the longest iteration and the memory at each limit. It has found the bugs [4801](bug-4801-lookups-of-prefixes-are-not-counted.md) and [4802](bug-4802-concurrent-client-queries-stall-daemon.md).
