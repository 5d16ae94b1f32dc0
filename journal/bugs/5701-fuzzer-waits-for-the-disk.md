# 5701. The fuzzer of damaged files lost a worker

Not reproduced. 2027-01-10. In CI, `FuzzChangedFilesCauseNoWrongPaymentAndNoSilentLoss` said that a process had hung or ended. Go keeps no word of which, and ends an input after ten seconds.

The input, 985a4b610ed02afc, passes in 0.2 s, and is now in the corpus. It and its neighbours also passed 708 times on 59 fresh stores, in 0.8 s at most.

The likeliest cause is the disk. The corpus took 3.2 s on it and 1.0 s in memory, and a minute later a sync took 15 ms on average. The target never crashes a process, so its syncs test nothing, and its files are now in memory where the system has `/dev/shm`.
The other suspect is the processor, since fuzzers run at a low priority. If it happens again, look there.
