# Key files expire, and their passphrase leaves the disk

**Problem.** Rotating did not heal a theft. Dealings are public for ever, and a member kept its encryption key from epoch to epoch, so
copies of four founders' key files, made at epoch 0, gave the signing key of epoch 2. A patient thief could collect a threshold over years.
The documented set-up also wrote each passphrase to a file beside its key, so that one copied disk was one stolen member.

| Option | Why not |
|---|---|
| a new encryption key at each rotation, which was already possible | nobody had to, and a threshold of old identity keys can still report a false deposit and withdraw it |
| signers renew their own keys | they outrun their backups, so a lost machine loses its share. A thief on the machine gets the new key too |
| keys that ratchet forward | the thief's copy ratchets as well |
| expired keys stop signing | a late operator would freeze coins |
| **a rotation may not use a key that was first activated `max_key_age_days` ago** | chosen |

These were weighed on paper. The default, 400 days, lets an operator renew once a year among quarterly rotations. The age is worked out from the
epochs that the state keeps anyway, so the rule adds no state. A key is known by its value, so another name, the other role or a spell outside the
committee does not make it young.

**Renewing takes a second signer,** because a signer has one identity, and the old one is needed until its epoch retires. A process with two identities
would have spared operators a port, but would have put a choice of identity into every duty, and kept the old key online for good. `custody keys renew` writes
the second signer's key file, configuration and draft card. The custodian's signature and the vote stay separate steps, since their point is that
another machine and other people are involved. It opens the old key file only to check that the card is that file's: with an older card, `may-leave` would
have been asked about the wrong signer, and said yes.

**The passphrase** now comes from a systemd credential that is sealed to the TPM. systemd grants such a file by an access list, which shows as access for a
group, so our check of a secret file's mode would have refused it. The credential is exempt. The unit passes `systemd-analyze`, and a test hands a signer such a
file, but we have had neither a running systemd nor a TPM to try it on.

## What stays

- The bound holds only if the custodians rotate. The alarm `keys_expiring` stays up until they do.
- Thefts within one lifetime still add up, and a spare card does not age until it is activated.
- Custodians' keys are cold and do not expire. Nor do replicas'.
- An old key file still opens its own epochs, and so any late deposit to their addresses.
