# 423. A stale gateway made the client report a halt that had ended

**Status:** fixed, from rules 4 on

**Found by:** a tester (TG3), in the release of rules 3.

**How it showed.** One of two honest gateways was cut off during a halt. After the resume, `account deposit --genesis` still said that the federation was halted, and named no gateway.

**Cause.** No proof could refute a halt ([bug 422](422-a-gateway-hid-a-halt.md)), so any gateway's word stood, however old.

**Fix.** That word is about a position. It falls to a believed proof that names a key at or after it, or to the same gateway's later word. The proof's reports must be under rules 4, since earlier sheets name the key during a halt too. Otherwise the client still refuses. It names the gateway, and says if that is not caught up.

To ignore every gateway that is not caught up would be wrong: if the log stands still during a halt, no honest one is.

**Test.** `only_a_later_proof_outweighs_word_of_a_halt_and_the_genesis_file_gives_the_depth`.

**Cost.** The client waits up to `--patience` for such a proof. A liar can still withhold an address, by claiming a halt at a position to come.
