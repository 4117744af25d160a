//! Which coins a reshape spends, and how it cuts them. It is a function of its inputs.
//!
//! A payout ties up its whole coin until it settles, so coins must be small beside the vault. Each coin costs fees
//! to make, to spend and to sweep, so they must be few. Reshapes aim for a **piece**: one part in `pool_coins` of the vault.

use bitcoin::Amount;

use crate::{
    FeeRate, Params,
    coin::Coin,
    prices::PIECE_WORTH,
    transaction::{DUST, HOOK, Size},
};

/// No piece is smaller: it would cost more than it is worth.
const MIN_PIECE: Amount = Amount::from_sat(100_000);
/// A coin of more pieces than this is a giant. A split into two costs so much for each new coin that an owner who left
/// the vault in steps would cost the reserve more than it had paid.
const GIANT_PIECES: u64 = 3;
/// A coin is valuable if it is worth more than this many times its fee. Former members should not keep it for a week.
const VALUABLE_FEES: u64 = 1_000;

impl Params {
    /// The size of a piece in a vault of this value.
    pub(crate) fn piece_of(&self, vault: Amount) -> Amount {
        (vault / self.pool_coins).max(MIN_PIECE)
    }

    /// The least that a further output must hold, if it is made at this rate. No deposit has paid for smaller ones.
    pub(super) fn worth_making(&self, rate: FeeRate) -> Amount {
        rate.of(Size::CHANGE_VBYTES + Size::INPUT_VBYTES) * PIECE_WORTH + self.min_deposit
    }
}

/// What one reshape must keep to.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    pub(super) fee_rate: FeeRate,
    pub(super) piece: Amount,
    /// It has further outputs only if each holds this much.
    pub(super) least_output: Amount,
    pub(super) max_inputs: usize,
    pub(super) max_vbytes: u64,
    /// The most that its inputs may hold.
    pub(super) max_value: Amount,
    /// The most that its fee and its hook may take.
    pub(super) budget: Amount,
}

impl Bounds {
    /// The same, but the reserve keeps this much more.
    pub(super) fn leaving(self, kept: Amount) -> Self {
        Self { budget: self.budget.checked_sub(kept).unwrap_or_default(), ..self }
    }

    /// A larger coin is a giant: it holds several pieces that are worth making.
    pub(super) fn largest_in_shape(&self) -> Amount {
        self.piece.max(self.least_output) * GIANT_PIECES
    }

    pub(super) fn is_valuable(&self, coin: &Coin) -> bool {
        coin.amount > self.fee_rate.of(Size::INPUT_VBYTES) * VALUABLE_FEES
    }
}

/// A reshape's inputs and outputs. What they differ by is its fee and its hook.
pub(super) struct Cut {
    pub(super) inputs: Vec<Coin>,
    pub(super) outputs: Vec<Amount>,
}

impl Cut {
    /// Whether it leaves fewer coins. Every merge does, so merging ends.
    pub(super) fn is_merge(&self) -> bool {
        self.outputs.len() < self.inputs.len()
    }
}

/// Takes the first of `coins` for as long as they fit the bounds and pay for their input, and cuts them into equal
/// outputs of about a piece. Gives nothing if they would leave only dust.
pub(super) fn cut(coins: impl Iterator<Item = Coin>, bounds: Bounds) -> Option<Cut> {
    let Bounds { fee_rate, piece, least_output, max_inputs, max_vbytes, max_value, budget } = bounds;
    let cost = |inputs, outputs| fee_rate.of(Size::of(inputs, outputs).vbytes()) + HOOK;
    let pieces = |value: Amount| ((value + piece / 2).to_sat() / piece.to_sat()).max(1);
    let (mut inputs, mut value) = (Vec::new(), Amount::ZERO);
    for coin in coins.take_while(|coin| coin.amount > fee_rate.of(Size::INPUT_VBYTES)).take(max_inputs) {
        let (count, sum) = (inputs.len() + 1, value + coin.amount);
        // One coin may hold more pieces than fit. Its outputs are then cut again.
        let has_room = count == 1 || Size::of(count, pieces(sum)).vbytes() <= max_vbytes;
        if !has_room || sum > max_value || cost(count, 1) > budget {
            break;
        }
        inputs.push(coin);
        value = sum;
    }
    let least_cost = cost(inputs.len(), 1);
    let rest = value.checked_sub(least_cost).filter(|rest| *rest >= DUST)?;
    // Further outputs take half of what is left of the budget at most, since other coins may need the rest.
    let affordable = 1 + (budget - least_cost).to_sat() / 2 / fee_rate.of(Size::CHANGE_VBYTES).to_sat();
    let room = (max_vbytes - Size::of(inputs.len(), 0).vbytes()) / Size::CHANGE_VBYTES;
    let count = pieces(value).min(rest.to_sat() / least_output.to_sat()).min(affordable).min(room).max(1);
    let rest = value - cost(inputs.len(), count);
    let mut outputs = vec![rest / count; count as usize];
    outputs[0] += rest % count;
    Some(Cut { inputs, outputs })
}
