# 1201. One failure of strace fails the independent check

Mended, though the failure was not reproduced. 2027-01-09. K146, from [runs r111 and r126](../promises.md).

**How it showed.** In the step that kills replicas in their calls, `strace` once ended with an error, and its replica still ran 200 ms later. That broke rule 10.

**Cause.** Its message was not kept. That step attaches to a process just after its start, and kills it. So `strace` may have failed at a starting process, or at one that was slow to die.
Of 495 tries at a small Go program that had just started, ten drew warnings about the state of a call, and none failed.

**Fix.** In that step alone, `strace` is started again while the process runs. Five failures still fail the run, as one does in any other step. Each failure is logged with its message.

**Test.** `TestATracerFailsTheRunOnlyIfItKeepsFailing`.

**Attack.** The first fix tried again in every step. A second reader showed that those could then pass with gaps in their faults, so it was narrowed.
