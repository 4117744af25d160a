# 118. `account deposit` showed a liar's epoch, and the dashboard invited deposits during a halt

**Status:** fixed

**Found by:** an independent tester of the clients.

**How it showed.** A gateway that was named first said that the epoch was 77. `account deposit --json` printed that beside the true address, also with `--genesis`, although an honest gateway had contradicted it. No money was at risk.
And during a halt the dashboard still gave the address and its terms, while the command said "do not pay".

**Cause.** The command compared only addresses, and took the epoch from the first answer. The dashboard's panel did not look at `halted`.

**Fix.** `epoch` is `null` if the gateways differ on it. During a halt the panel says "Do not pay", and shows no address.

**Tests.** `no_liar_chooses_the_epoch_of_a_deposit_address`, and a check of the dashboard, which is now in `a_withdrawal_follows_a_deep_reorganisation` in `lab/gateway-checks/on_call.py`. Both failed before. The tester's case now finds no fault.

**Cost.** That field can be `null`.

**What failed.** We wanted to take the epoch from the proof, but a sheet holds only the key. To give no answer at all would let a gateway withhold a proven address over a number that no payment depends on.

**Review.** Another tester reran the case on real processes. No order of the gateways gave the false epoch, and during a real halt the dashboard showed no address.
