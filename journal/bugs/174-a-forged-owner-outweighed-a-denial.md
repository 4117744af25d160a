# 174. A forged proof of an address's owner outweighed an honest gateway's denial

**Status:** fixed

**Found by:** a second reader of [entry 60](../60-books.md).

**How it showed.** A gateway with t identity keys of the founders proved that a thief's numbered address was the depositor's. An honest gateway said that it was the thief's, but had missed the one call for its committee.
A client that had not seen the founders replaced believed the forger, and remembered that. SECURITY.md promised that a gateway which can prove the truth is enough.

**Cause.** A true proof of a request or a key opposes a forged one. But a denial of an owner was only an error, which any proof outweighed.

**Fix.** No such proof is believed until each gateway that has denied it has shown its committee. A liar can thus leave a depositor without an address, as it could by claiming a halt.

**Test.** `no_gateway_changes_a_numbered_address_even_once_all_who_saw_it_opened_have_left` now has the forger, whose proof is also shown to work on a client that asks nobody else.
