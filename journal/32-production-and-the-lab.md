# Production is parted from the lab, and has a binary of its own

## The problem

A custodian who audits this code must first know which of it holds coins. At `7ebe2eb` the tree did not say. `crates/` held the signer beside
the simulator, the benchmarks and the stand-in ledger, and more checks lay in `checks/` and `.ci/`.

There was also only one binary. So the program that held a share could start a devnet, run chaos or serve a fake ledger. Lying signers were
behind a feature, but two other test hooks were in every build: an environment variable that sets a node's clock wrong, and a constructor for entries
that nobody has signed. And production depended on the lab, since `operator` imported the stand-in ledger to write its configuration.

One thing had to stay. A newcomer runs `cargo build --release`, and must get one `custody` that has every command.

## Options

We built only the last, so the case against the others is an argument and not a measurement.

| Option | Against |
|---|---|
| One crate for the command line, with the lab's commands behind a feature | A crate in `crates/` would still name the lab, and an auditor would have to follow `cfg` attributes to see what is left out. |
| The lab in a Cargo workspace of its own | `cargo build` at the root would give no devnet, and two lock files could drift apart, so that the lab would test other libraries than production runs. |
| A second name for the lab's binary | Every script and guide would have to know which commands belong to which. |
| **Two crates that each build a `custody`, the lab's on top of production's** | Chosen. The two binaries need separate folders, and someone could deploy the wrong one. |

## The choice

**The top of the tree shows what holds coins** (`fbf9bb2`). `crates/` has production only, and [`lab/`](../docs/testing.md) all that tests and
measures it. `crates/cli` has the production commands, and `lab/custody` adds five to them. One command was lost: `config new ledger` gave way to an example file.

**`cargo production` builds a binary with no lab code and no test hook** (`3cf13dc`). The two hooks are now features that only the lab turns on. Cargo unites the
features of all that it builds at once, so the production binary is built alone, and under a profile of its own, which keeps it from taking the place of the lab's.

**CI checks that binary, and does not take our word** (`fbe0176`).

- None of its crates may come from `lab/`, and none of ours may have a feature on. Every feature of its libraries is a test hook, so a new hook is caught without a list.
- Its bytes may hold neither the prefix of the hooks' environment variables nor the name of the stand-in ledger's method for paying.
- `cargo deny` checks its dependencies' licences and sources, and bans a system OpenSSL.
- The tests that follow the operating guide run their nodes and commands with it. Only their ledger comes from the lab.

**The binary is built from 406 other crates, where the one binary had 430** (`cargo tree -p cli --edges normal`, counting each version once). Leaving the lab out saved only four. Most of
the rest went with the URL parser's Unicode tables, since host names are ASCII, and with a second version of `toml`. `age` brings 50 and `fjall` 16, and we kept both rather than write our own file encryption or storage.
`commonware` brings a benchmarking library and OpenTelemetry, which none of its features turns off.

## Does it still stand?

Yes, with these limits.

- Chaos and the benchmarks run the lab's binary. It has the same code for every node, but it is not the same file.
- Production is larger than we wanted. It had 26,077 lines before amendments, archives, transfers, the brake and proofs, against a target of 25,000, and has 29,682 with them.
- Test hooks still lie in production's sources, behind their features: `signer/src/misbehave` is the largest.
- Several dependencies come in two versions, mostly through `commonware` and `age`. We allow that, since they are not ours to remove.
