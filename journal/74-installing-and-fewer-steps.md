# 74. Installing, TLS, and fewer steps

Tried as newcomers would, founding 5-of-7 took 116 commands, and replacing an operator 36. Nothing said how to install the program, and the client refused the `https://` proxy that the documents advised.

## Fewer steps

| Commands | Before | With key files | With devices |
|---|---|---|---|
| founding 5-of-7, with seven replicas and gateways | 116, with no sponsor | 39, with two sponsors | 25 |
| replacing an operator and its replica | 36 | not counted | 12 |

For each founder, `init` replaces four commands, `join` seven, and the target three. `vote` replaces two with a key file, and four with a device.
The tests count the lines of the blocks that they run. **Neither the old nor the new figure counts preparing a machine,** which is now `deploy/install` and sealing the passphrase, and was up to six commands for each node.
Nor do they count copying files, paying from a wallet, or the device's own program: a replacement needs one `hwi getxpub` and six `hwi signmessage`.

| Question | Chosen | Lost |
|---|---|---|
| How does `join` know what `init` was told? | It reads the draft, and sees which key files are there. All ports follow from the signer's. | A manifest would be one more file that can disagree with the cards. |
| How does it check a node? | It runs `config check` as a child, which gets the passphrase in its environment. | A check can replace its process with an earlier release, which has no `join`. It would also ask for the passphrase three times. |
| What does a second `join` do? | It sets only the fields that it is given. | Never overwriting makes a mistyped ledger password a dead end. Writing anew loses the operator's edits. |
| What if our card is not in the genesis file? | It fails, unless `--newcomer` is given. | With a warning, a founder who was left out would start all the same. |
| Where do the files live under systemd? | All in `/etc/custody`, as the runbook's commands expect. A drop-in gives each node's user its own two files. | Copying into a folder for each role leaves two copies of each key. Changing the unit itself would break those who have such folders. |

The units were never run under systemd. The tests install them with `deploy/install`, and interpret their conditions, credentials and commands, all as one user.
By hand, a newcomer also joined a federation that began under rules 2 and had upgraded. No test does that.

## TLS

The plan was `rustls` with `aws-lc-rs`, which we already build. `reqwest` 0.12 offers only `ring`, or no provider at all, and then each of our thirty plain clients panics unless someone has installed one first.
Version 0.13 offers `aws-lc-rs`, but the consensus engine shares it and would get its features too. So we took `ring`, and eight new crates. `rustls` has deprecated that provider, since it has no post-quantum key exchange.
Only passwords are secret here. Move to `aws-lc-rs` together with `reqwest` 0.13.

- A status that no gateway gives is judged before its body is read. A 401 with a refusal's body would otherwise have counted as that refusal.
- Patient commands have many loops that retry. In place of a case in each, one probe runs beside the command, and ends it if every gateway bars us.
- `clap` quotes a bad argument, and `--help` prints the environment's values. Both showed the password.
- `https://name:12/34@host` parses, with `name` as its host. It is refused.
- A wrong guess: that an untrusted certificate gives `UnknownIssuer` or `BadSignature`. The test machine trusted another authority called `localhost`, with another kind of key, and the message was a list of bytes.

One run of `bench handover` went through nginx, with 4 signers and 100 requests a second. In the warm-up, nginx was killed for 2 s, and later answered 401 for 2 s, 1,212 times.
All 3,130 requests were accepted, and the checker found every promise kept. The example bridge needed no change: it read through nginx, and waited on a wrong password or certificate.

## Hardware keys

A custodian's ECDSA signature of the Bitcoin message `custody HEX` counts in place of a BIP 340 signature, since devices sign nothing barer. Four signatures made by `bitcoinjs-message` 2.2.0, under keys of both parities, are
checked in `operator/src/custodian.rs`. The tests of whole federations sign with `rust-bitcoin`, which our verifier uses too. **No real device was tried,** and neither was `hwi`.

## Releases

`.ci/release` maps the paths of the source and of Cargo's home to fixed ones, and fixes the time. It was run once: both builds had the same hash, after 59 minutes of processor time. That is too dear for every CI run.
Both were on one machine, so nothing shows that another machine gets the same bytes. A stand-in for the compiler showed that unequal builds release nothing.
The package's signature verified, and its installed binary founded 5-of-7, replaced an operator and paid withdrawals.
It was built before the message about certificates was mended, and failed the proxy's test at that message.

CI's step `installation` runs the same tests on the binary of `cargo install --git`. They run there alone, since two dozen more nodes would slow the other tests of real processes.
The step reuses the built dependencies. Its first version reused our own crates too, even stale ones, so it now cleans those out.
