# What operators really type, save and run

## The problem

New operators were failed by seven kinds of ordinary input. Each had a script that showed it, and all seven scripts now pass. No real Bitcoin Core was run: a proxy imitates it.

| Kind | The rule now | What we left out, and why |
|---|---|---|
| An unfit ledger node passed `config check` | The check calls every method that the role uses, without parameters, so nothing is submitted. It also reads pruning, peers and relaying. | Comparing version numbers: the one call that needs Core 30 is tried instead. Refusing to start: a node that is behind or peerless mends itself. |
| One 503 ended an audit | Commands use a patient client, which repeats a call for two minutes. A node that was never reached fails at once. | Patience in signers and sponsors, whose own loops repeat, with fresher questions. |
| Credentials fitted only a URL | The last `@` ends the password, and `?cookie=` names a file that is read at each call. | A configuration key: four commands and two roles would each have needed an option. |
| Good files of balances were refused, and wrong ones taken | One reader for every table. What could be misread, such as `150,000` or a heading that says BTC, is refused with its line. | Plain hex in a real genesis file: half of its typos are keys too. A devnet still takes it. |
| The passphrase `a` passed | A typed one is refused unless ten of its characters are neither repeats nor parts of a familiar run. A script gets a warning, since released scripts must go on working. | `zxcvbn`, which knows real words and would judge better. It brought ten more crates, and unwiped copies of the passphrase, into the process that holds keys. So a long, well-known phrase still passes. |
| Invisible bytes locked a key | A file is sealed under a plain form of the text. Opening tries that, the given bytes, and the forms under which the last release may have sealed it. | Sealing under the given bytes: stray spaces cannot be guessed later. The cost is that a wrong passphrase takes two to five tries. |
| Errors blamed base58 or the network | One function names the cause, for commands and the API. | A payment URI with parameters is refused, since its amount would be ignored. |
