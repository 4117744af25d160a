# 103. Whose signatures a proof needs

A tester had a request paid twice with honest members' reports alone ([bug 420](bugs/420-a-former-threshold-proved-a-decision.md)). Votes had the same flaw ([bug 421](bugs/421-approvals-that-carried-nothing.md)). Honest people sign before the outcome is known, and sit in several committees. So a signature must count only toward the committee that was in charge of what it signs.

## Options

We built only the last, and measured none. The number of signature checks is unchanged.

| A sheet needs a threshold of | Verdict |
|---|---|
| the last committee that was voted for | It refuses true proofs during a ceremony and after an abort. A liar just leaves out the last votes. |
| every committee that was voted for | Members leave. |
| the committee that it names, with its predecessor's word for the activation | It would shut out aborted committees too. But rules 2 and 3 kept no such word, so either their federations' proofs fail, or a forger poses as one. |
| **the committee that it names** | True proofs already meet it. |

## Why it is enough

Among t members of the named committee, one is honest. So the header is true on that member's branch, and its state wanted it. From rules 3 on, a state wants a sheet only while one committee confirms, and that is the one in the header: an activation or a cut gives up the wanted sheet, and none is wanted until the old committee is relieved. So the t reports are a quorum's, and confirm the sheet. During a handover honest members name nothing, and there is nothing to collect. Rules 2 had no confirmation, and rested on the replicas.

## What no check can save

- **Liars who are a minority today, and a threshold of a former committee.** They write a header that names the former one, and leave out the later votes. A client that has seen nothing later, and hears no honest gateway, gets the same bytes as in a world where no handover took place. It must believe them there. That is [bug 26](bugs/26-old-keys-forge-proofs.md). We first wrote that into the bound on liars. That would have weakened the promise, so it is listed as an open bug.
- **A lying threshold of a committee whose vote carried, and whose ceremony runs or was aborted.** Its proof is just what it would be after an activation. It also deceives a client that remembers the active committee, until that has seen the abort, or hears an honest gateway that shows it. While the ceremony runs, an honest gateway helps only by contradicting the answer. Only the third option would close this. Had the ceremony ended well, the same liars would hold the coins.
- **Approvals of an amendment that fell short,** as bug 421 explains.
