# N73: a builder's task could die unseen

**Found by** a model reviewer of the design, by reading. With its redo's loader dead, a builder went on sending heartbeats.

**Fix.** The loader, survey, publisher, trials, cold reads, refusals and watchdog each run under one `Alarm`, which ends the process at a panic.

**Test.** `only_a_panic_raises_it_even_on_another_thread_and_before_anyone_listens`. No input is known that makes one of these tasks panic, so it tests the alarm alone. **Cost.** None.
