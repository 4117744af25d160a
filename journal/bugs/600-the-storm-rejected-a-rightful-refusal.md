# 600. The storm's judge rejected a rightful refusal of an opening

**Status:** fixed

**Found by:** an outside tester, in storms with `--small` or `--parts`.

**How it showed.** A payer ran out of money, its opening got `insufficient_balance`, and the check of A24 failed the run.

**Cause.** The check took every decided opening for an accepted one.

**Fix.** A refusal must be the log's, must be for lack of money, and must come while the payer has less than an opening can cost.

**Test.** On one record of `lab/outside/run --profile storm --seed 9101 --parts --leave`, the old check fails 15 answers and the new one none. The falsification `A24 refused` refuses a payer that has the money, and is noticed.

**Cost.** None to the system.
