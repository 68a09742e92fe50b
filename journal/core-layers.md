# Layers of the core

## Problem

39 of the core's 48 top-level modules, with 96% of its lines, formed one dependency cycle. No part could be read or changed alone, and the fixes of 0.2.0 caused 57 regressions.

## Options

| Option | Result |
| --- | --- |
| One crate for each layer | Rejected. The compiler would enforce the order, but most `pub(crate)` items would become public |
| Directories, and a test that reads the imports | Chosen. `tests/layers.rs` takes 0.1 s |
| Cut the cycles first, and then move | Rejected. Every fix in progress would have conflicted with the move. It was one mechanical commit, and the test began with a list of exceptions that could only shrink |

**Wrong guess.** A count of the imports between modules gave 30 that pointed upward. The test found 42 pairs of a file and a layer. It counts each file, and also resolves names such as `crate::TokenTable`, which the crate's root exports from a later layer.

Five of those were only links in comments. Most others were message types that were defined beside their handlers, and constants. They moved to `format`, with no change of an encoding: the fixtures stayed identical.
