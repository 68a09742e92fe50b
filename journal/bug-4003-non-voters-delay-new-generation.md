# 4003: a non-voter keeps a paused daemon in a replaced generation (open)

**Found by** an independent test of the core (a model), with real daemons.

**Symptom.** One daemon paused while all others restarted and formed a new generation. Its client got `no_quorum` 8.7 s after the pause, against 0.1 s with every daemon in `hosts`.

**Cause.** The daemon waits for an answer from every daemon of its old generation, but `replacement_survey.rs` neither asks a non-voter nor records its reply.

**Proposed fix,** not attempted. Ask the non-voters too, and keep their replies out of the majority's count.

**Test.** `tests/open_bugs/bug_4003_non_voters_delay_new_generation.py` is an expected failure.
