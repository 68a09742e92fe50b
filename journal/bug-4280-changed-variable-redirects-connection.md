# 4280: a changed `ORDERCAST_SOCKET` redirected an existing connection

**Found by** the independent test of the changed libraries (a model), by reading.

**Symptom.** A program that set the variable for a second connection moved its first one to the other daemon, at the next attempt to connect.

**Cause.** The fix of 2714 selected the whole default path again at each attempt in Go, TypeScript, C and Rust's `with_default_socket`. Python had always done so. Java cannot change its environment.

**Fix.** A connection reads the environment at its creation. Each attempt only looks for `/run/ordercast`, unless the variable was set. A connection that has started with that directory also keeps its path while the directory is absent.

**Test.** `test_changed_variable_does_not_redirect_an_existing_connection` failed in Python, Go, TypeScript and C without the fix. C covers the Rust library, whose driver has no unsafe code to change its environment.
