# 670. Released dust lost the number of its address

**Status:** fixed

**Found by:** a developer, by reading.

**How it showed.** Dust that was only counted was listed with its address's `number`, and after its release with 0.

**Cause.** The motion does not name the address, and the index replaced its record with the event's.

**Fix.** The index keeps the number that it has. The event still has 0, and so has a gateway that never saw the dust, or indexed the release before this fix.

**Test.** `released_dust_keeps_the_number_of_its_address`.

**Cost.** None.
