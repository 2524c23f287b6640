# N125: the shards' answers starved submissions

**Found by** a model developer. While a redo chased cold keys, unrelated sends waited for seconds.

**Cause.** The execution thread takes answers before the log's events and submissions, and answers filled all its 5 ms for inputs.

**Fix.** When that time runs out, the other inputs get as much again.

**Test.** `events_and_submissions_are_taken_while_answers_keep_coming`. **Cost.** Up to 5 ms more between steps, when inputs pile up.
