//! A hostile ledger, for chaos and the simulator alike: what other people send to it, and what must hold all the same.

mod attacks;
mod judge;
mod sponsors;

pub use attacks::{BLOCK_VBYTES, PINNED_AMOUNT, dust, pin, pinner, risen};
pub use judge::{Breach, Guarantee, judge};
