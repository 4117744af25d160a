# 61. An address in the configuration outlived its card, and an amendment stopped the log

**Status:** fixed

**Found by:** an independent tester of the operator's tools.

**How it showed.** Two replicas moved while the log stood still, so every node got their addresses in `follower.replicas` and `peers`, as the runbook says. Later both got new cards under the same names, as the guide says.
`motion check` passed, the vote was carried, and the log stopped with two of four voting. It stayed so until the operators edited their configurations.

**Cause.** An entry applied by name in every volume, so the nodes called the old processes for the new keys. `motion check` called the addresses on the cards.

**Fix.** An entry is for one card (`follower/src/moved.rs`): `NAME` means the first card with that name, and `NAME@VOLUME` its card in that volume. A later card is called at its own addresses, which are those that the check has called.
A node's log and `config check` name an entry that has lapsed. An entry can still be made ahead of its card, so `motion check` also calls a new replica where its own configuration would.

**Tests.** `an_address_in_the_configuration_does_not_outlive_the_card_that_it_was_for`. No test covers the further call of `motion check`.

**Cost.** A configuration that uses a bare name for that name's second card must now add the volume. The check cannot see an entry that another operator has made ahead of its card.

**What failed.** We thought of trying both addresses. A node would then leave the route that its operator chose whenever that is slow.

**Review.** A second tester reran the original case, and took two replicas through a move, new cards, a second move under `NAME@VOLUME` and four amendments, with nodes that lost their disks. The log always ran. `motion check` still calls a moved replica at its card's address, so with two moved it fails an amendment that keeps their cards.
We leave that as it is: what the check says is true, and those cards would give every node without the configured addresses a log that it cannot reach.
