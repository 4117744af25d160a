# 422. A false gateway hid a halt of any age

**Status:** fixed, from rules 4 on

**Found by:** a tester (TG2), in the release of rules 3.

**How it showed.** 45 s into a halt, `account deposit --genesis --max-age 15s` printed the address. Its only gateway denied the halt, and passed on true proofs. The client also repeated a false confirmation depth.

**Cause.** Members go on vouching during a halt, and a sheet did not show one. All terms came from the gateway.

**Fix.** A sheet that closes during a halt names no key. Members still vouch for it, so requests are still proven. The encoding is the same, and an old client refuses too. The depth comes from the genesis file, and the seasoning is at least that file's.

**Tests.** `a_proof_names_no_deposit_key_during_a_halt_and_still_shows_a_fate` and `only_a_later_proof_outweighs_word_of_a_halt_and_the_genesis_file_gives_the_depth`.

**Cost.** After a halt, the address is proven only once the next sheet is.

**Left.** Votes change `min_deposit` and the fees, and no sheet shows them. Among liars only, a client can be told too low a minimum. Such a deposit is held until custodians release it.
