# 200. An account that a bridge can trust

**Problem.** Tried as a bridge would use it, one hot key moved 1,813 BTC in one transfer, and nothing could freeze the rest. Paying an order once took six rules, and a wait of 4.2 hours after each restart. Nothing proved a credit.

**State: in the product,** with all three parts: policies with freezes and members' pauses of named accounts, order numbers with a price out of the amount, and proofs of credits. It added about 1,570 lines of production code. The example bridge went from 373 lines to 153. [Entry 245](245-a-second-reading-of-accounts.md) has its second reading, its tests and its speed.

## One signed format

A request may have `terms`: an order number, whether the price is in the amount, its signers, whether it asks for the quorum, and a control. With terms it has the tag `v3` and entry kind 3. Without, every byte is as before: signed, logged, in JSON and in a gateway's index.

- **The signers are signed.** Else anyone could take a signature off a quorum's request, and have its id refused as `not_allowed`. An entry is then checked with no state, as all others are, and the state only asks whether those keys are the account's.
- **A control is a request.** So it has ids, expiry, resending, 409s and proofs with no new code.
- **Terms are nested in JSON, and not flattened,** since flattening buffers every request's body, plain ones too.

## Where the design on paper was wrong

| It said | What goes wrong | What was built |
|---|---|---|
| A payment is routine if it fits the limit, and otherwise needs a quorum | That depends on the price, which is unknown during a pause, and on the moment. A quorum's payment that fits today is not announced, and may not fit when its id is due. | The request says which way it wants: `approved`. |
| A low mark and a window of order numbers | One burn that cannot be paid holds the mark for good, so the spender must be able to close numbers, and a thief then closes all of them. | Runs of used numbers, at most 16,384. A gap costs one run and blocks nothing. Closing takes the quorum. |
| Cancel an announced payment | If that only removes it, anyone replays it from the log, and it is announced and charged again. | A cancellation refuses it. That is the only decision on a future id, and a gateway from a later snapshot says `archived` for it. |
| Refuse as `not_allowed` | A refusal is free and is kept until its id expires, which could now be 60 days ahead. | With a future id it is the deferral `unannounced`. |
| Give no place in a queue to keys that are not present | The thief's key is present. Its refusals would sink the account's rank, and its requests fill the account's places, ahead of the freeze. | Queues and ranks go by the first signer. |
| A closed number is never paid | A closing may cover numbers that were paid. A lying gateway would show it for one of those, and the bridge would give the burn back too. | A closing is refused if its first or last number is used, and proves only those two. |

A payment over the limit has its own refusal, `over_daily_limit`, since a bridge should try that again later.

## Credits

A credit is one more line among a page's decisions, with a mark of time 0. So no encoding changes, and a proof of a request reads as before. The gateway gives the credit's fields beside the proof, and the client hashes them. A list of its own on the page would have changed every page's hash under rules that promise not to.

The six new reasons do change what a page can hold. The released `custody account` fails on such a page, so the changelog tells users to replace it.

## A price out of the amount

The price depends on the coins, and those on what the price leaves. So the request is weighed again with the amount less the price, until the price does not rise. Keeping the coins that were found for the whole amount would have been shorter, but parts carry their own amounts.

## What it does not do

- Whoever has the key of an account without a policy can give it one, and lock the owner out. A pause holds both.
- A thief with a quorum can only be held off: each side cancels the other's change.
- A thief with the spender can use up order numbers, or pay an order with most of its amount as a priority fee. Both count toward the limit.
- Nobody can sign with a hardware wallet yet.
- Nothing proves a policy. `account show` believes gateways that agree, and takes the used order numbers from one.
- P4's checker is unchanged, so it knows neither the fees of announcements and controls nor a price out of the amount. The tests keep guarded accounts out of its readings of balances, and judge those apart.

## Failures while it was built

- The state machine's own test of the reserve, and the harness's check of statements, did not know the fees of announcements and controls. Both now count them, and the second also demands a line for each.
- A test of the sponsor waited 180 s for an empty wallet. That was probably [bug 902](bugs/902-a-drain-left-an-overtaken-split.md).
