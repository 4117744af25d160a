# Reviews and test runs

Each review, and each run of the fault tests that a decision or a claim rests on, has a row here, failures included. All of them are
the project's own work: nobody outside has audited this code. *Independent* means done by someone who did not write the code in question.

| Date | Commit | What was done | Result |
|---|---|---|---|
