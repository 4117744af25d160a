# Key generation: Pedersen's, with proofs of possession, on the log

## The problem

Up to 128 members need a key that none of them knows. Some will be down or lying, and the ceremony must go on without them
and say who they were. Anyone who replays the log must get the same key (P2), and a signer with an empty disk must get its
share back.

## Options

CPU time for each member at 43-of-64, from one run of `cargo run --release --manifest-path lab/peers/Cargo.toml`
(32 vCPUs, Xeon at 2.3 GHz, load average 19):

| | ms | Ours ÷ theirs | A bad share | Share recoverable from public data and one key |
|---|---|---|---|---|
| `frost-secp256k1-tr` 3.0.0 | 315 | 0.09 | its victim knows the dealer, but cannot prove it | no: shares go over private links |
| `schnorr_fun` 0.13.0, `encpedpop` | 90 | 0.32 | members see only a sum, so the ceremony fails | yes |
| ours | **28.5** | | anyone can judge it, and the dealer is left out | yes |

All three figures include every member's verification share. The first leaves out encrypting shares, and the second
spreads its coordinator's work over the members.

Speed did not decide this; the fourth column did. With either library, one liar can stop every ceremony without being
named in a way that others can check. We did not build the other two families. Gennaro and others' protocol adds a round to
remove the last dealer's bias on the key, which Schnorr signatures do not need. Publicly verifiable encryption would remove
the verdicts, but needs range proofs or class groups, far more unaudited cryptography than the rest together.

## Where the time goes

Single steps for member 45, best of 15 on a busy machine, so they add up to a little more than the mean above: dealing
3.7 ms, checking 64 dealings' proofs 5.7, inspecting 64 shares 9.2, the group key 9.8, the share 3.5. The last two columns
below are from the preliminary study's prototype, run again here.

| Choice | Taken | The other |
|---|---|---|
| Uncompressed commitments: reading 64 dealings | 0.3 ms, and 5.0 kB each | compressed: 12.3 ms, and 3.6 kB |
| Horner's rule for all verification shares | 3.9 ms | multi-scalar multiplication: 31 ms |
| Checking each dealer's share | 7.4 ms | only their sum: 0.1 ms, but [unsound here](complaints.md) |

Every follower pays for reading, at every replay, so we spend the bytes.

## A hole in the first design

The design had the key and shares as plain sums of the dealings. While deciding how to represent a verification share, we
asked whether one could be the point at infinity. By accident, no; on purpose, yes. A member that deals last
can decrypt its own shares of the other dealings, and choose a polynomial that makes their sum zero. Its dealing is
faultless, so nobody can complain, and yet its verification share is no public key. One corrupt member could have failed
every ceremony, with no culprit.

We could have let verification shares be infinite everywhere, or treated that member as faulty. Both put a special case
into every user of the key. Instead a hash of the whole transcript is added to the key and to each share. The dealer would
have to know that hash before choosing the dealing that goes into it. A public offset gives away nothing, just as the
taproot tweak does not. That tweak could not do the job itself: it depends only on the constant terms, so a dealer can fix
those first and then aim with another coefficient.

`a_last_dealer_that_makes_its_own_share_zero` runs the attack. We checked that it fails with the offset removed.
