# The API refuses what it does not understand

`GET /v1/deposits?account=X` returned everyone's deposits, since an unknown parameter was ignored. A bridge built on it would have credited
them all to X. The choices below were made by argument.

**Unknown parameters.** `deny_unknown_fields` on each query type misses the routes that have no query, and the next one that someone adds.
One layer checks every API route against the schema instead, so the schema cannot drift from what is taken. The dashboard's files and the
probes are left alone, as links and scrapers add parameters of their own.

**Events.** The gateway had its own shortened copy of three events, which the schema could not be derived from. The state machine's `Event`
now serialises that way itself, and the schema is derived from it. The JSON is unchanged. CI validates the schema with an outside validator,
and holds one event of each kind from a live rotation against it.

**CORS** is open to every origin, for reads only: all that they show is on the public log, and no call carries credentials.

**Accounts.** Half of all typos in a hex key are keys too, and a deposit to one is lost for good. Accounts are now shown in bech32m, which
catches any four wrong characters. Accepting hex as well would have left the hole open, so the two commands that direct money to an account
take it only as `hex:…`. Commands that only read take either form, as does the API, whose answers stay in hex.
