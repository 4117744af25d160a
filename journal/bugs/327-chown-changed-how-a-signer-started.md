# 327. `chown -R` changed how a federation restarted

**Status:** fixed

**Found by:** an outside tester, by reading (L19, K16).

**How it showed.** Any change of a file's `ctime` broke a signer's seal. With 2t − n such signers, the log waited for a dead replica after a power cut, and nothing could end that wait.

**Fix.** [The seals are gone](../98-silence-is-no-answer.md), so files' times mean nothing, and every wait for a minority can be waived.

**Test.** `after_a_power_cut_an_operator_who_stays_away_is_named_and_can_be_waived`.

**Cost.** That wait now comes after every power cut that a node does not return from.
