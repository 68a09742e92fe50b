# 974: the client protocol's page lacked the frame BACKLOG

**Found by** an independent test of the fix of 921 (a model), on c6c57c5.

**Cause.** 9a080b5 added the frame and its capability, and the page followed only in a51697d.

**Test.** None, because the product was right.
