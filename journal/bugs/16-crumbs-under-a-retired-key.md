# 16. Crumbs of credited deposits are left under a retired key

**Status:** open

**How it showed.** A credited deposit of 40,000 sat was swept alone as fees rose to 150 sat/vB. What was left of it was written off in the next handover, at 450 sat/vB. In a few
random histories, moves and write-offs also overdrew the reserve, and `sweep_cost` was less than the handover took.

**Cause.** A crumb is joined to a larger coin only if the reserve has money to spare, so with a thin reserve fees can outgrow it.

**Fix.** With prices on, join crumbs at the priority of a handover. That may overdraw the reserve, so it belongs with the invariant of cover in [bug 10](10-rises-in-fees-overdraw-the-reserve.md),
which also has to count moves and write-offs.

**Still open.** With a thin reserve, the last few thousand satoshis of a credited deposit can be left under a retired key, at the reserve's expense:
`known_bug_16_no_crumb_of_a_credited_deposit_is_left_under_a_retired_key`.
