# 4802: concurrent `clients` queries stalled a daemon

**Found by** the [benchmark of the limits](limits-benchmark.md), and by reading.

**Symptom.** With 10,000 clients, 64 concurrent queries made an iteration of 167 ms. Any process that can open the socket can send them.

**Cause.** An iteration answered every query that had arrived, and one list takes about 20 ms at that size.

**Fix.** An iteration encodes at most one list, and the next one waits 5 µs for each client.

**Cost.** Such a daemon answers about 15 of these queries per second.

**Test.** `each_list_of_the_clients_takes_an_iteration_of_its_own`.
