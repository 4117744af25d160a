# Nonces belong to a link

## The problem

A payout should take one round trip, so the coordinator must hold nonces in advance. Then either side can restart, a
signer can run twice by mistake, and messages can be lost. Each of these can leave a coordinator naming a nonce that the
signer no longer has, or has under another meaning. That cannot leak a share, since a secret nonce is consumed by value.
But the answer is wrong, and an honest signer gets blamed for it.

## Options

We built only the last. The others were dropped on paper.

- **Stocks by identity, with a random boot id in every message.** It handles restarts. With two copies of one identity the
  boot id flips back and forth, and every flip empties the stock. Lost orders need timeouts of their own.
- **Name a nonce by its public value.** No state can get out of step, but each signer then needs a request of its own, with 32
  or more extra bytes for each input, and the coordinator still learns of a restart only by failing a session.
- **Stocks by connection.** TCP already tells both sides when they may have lost something. A link is dialled by the
  coordinator, never drops a message (a full queue closes it), and takes its nonces with it. Restarts, copies and losses are then
  one case, `Input::Closed`, and nonces can simply be counted from 0.

The price is four connections for each pair of signers, counting both lanes: 252 sockets in a member of 64. In the benchmark a
signer's peak was 137 to 142 MiB, of which the preliminary study gives 80 MB to the accounts.

## Why two connections and not a priority queue

An order for a sweep's nonces brings 26 kB. Once it is in the kernel's buffer, no queue of ours can move a payout ahead of it,
and one lost packet of it holds the payout for a retransmission. A second socket costs less code than a scheduler.

## Why Noise NN and a signature

Identity keys are BIP 340 keys, and Noise's static keys are X25519. A second key on every card would be one more thing to
prove and rotate. So the handshake is anonymous, and each side signs its hash, as the Noise specification describes under
channel binding. The bulletin's engine has authenticated links too, but they want its own key type and runtime, and offer one
connection for each identity, which is the first option above.
