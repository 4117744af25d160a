# 318. The check let a gateway deny an address that had just been opened

**Status:** fixed in the checker. A second reader found it stricter, by reading.

**How it showed.** In `disks`, seed 9404, and in `cut`, seed 9406, every promise held, but the falsification `A24 denied` went unnoticed. CI's run of `calm` could have failed so too.

**Cause.** A24 did not count the 200 of an opening among what clients had been shown. So a 404 straight after it passed, unless some other answer had shown that block.

**Fix.** A24 counts the 200s of openings and of addresses, which is stricter. The falsification takes the read that came soonest after its opening, where it took any. Both records hold, and the lie is noticed.
